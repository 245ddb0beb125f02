package com.stagecast.relay.edge.dtls;

import com.stagecast.relay.edge.rtp.SrtpKey;
import com.stagecast.relay.edge.rtp.SrtpKey.Profile;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Hashtable;
import java.util.List;
import java.util.Objects;
import org.bouncycastle.tls.AlertDescription;
import org.bouncycastle.tls.Certificate;
import org.bouncycastle.tls.CertificateRequest;
import org.bouncycastle.tls.CipherSuite;
import org.bouncycastle.tls.ClientCertificateType;
import org.bouncycastle.tls.DTLSClientProtocol;
import org.bouncycastle.tls.DTLSServerProtocol;
import org.bouncycastle.tls.DTLSTransport;
import org.bouncycastle.tls.DatagramTransport;
import org.bouncycastle.tls.DefaultTlsClient;
import org.bouncycastle.tls.DefaultTlsServer;
import org.bouncycastle.tls.ExporterLabel;
import org.bouncycastle.tls.ProtocolVersion;
import org.bouncycastle.tls.SecurityParameters;
import org.bouncycastle.tls.TlsAuthentication;
import org.bouncycastle.tls.TlsContext;
import org.bouncycastle.tls.TlsCredentials;
import org.bouncycastle.tls.TlsFatalAlert;
import org.bouncycastle.tls.TlsSRTPUtils;
import org.bouncycastle.tls.TlsServerCertificate;
import org.bouncycastle.tls.TlsUtils;
import org.bouncycastle.tls.UseSRTPData;
import org.jspecify.annotations.Nullable;

/**
 * One DTLS 1.2 handshake with the SRTP extension (RFC 5764), in either role. It blocks its thread until it is done or
 * interrupted. The library's client and server are separate classes to extend, so each only forwards to the logic here.
 */
@SuppressWarnings({"rawtypes", "JdkObsolete"}) // Bouncy Castle passes extensions in raw Hashtables.
final class Negotiation {
    private static final int FIRST_RESEND_MS = 250;

    private final DtlsIdentity identity;
    private final byte[] peerFingerprint;
    private Profile profile = Profile.AES_128_GCM;
    private @Nullable TlsContext clientsContext;
    private @Nullable SrtpKeys keys;
    private byte[] peersKeyAndSalt = {};

    Negotiation(DtlsIdentity identity, byte[] peerFingerprint) {
        this.identity = identity;
        this.peerFingerprint = peerFingerprint;
    }

    DTLSTransport run(boolean asClient, DatagramTransport transport) throws IOException {
        return asClient
                ? new DTLSClientProtocol().connect(new Client(), transport)
                : new DTLSServerProtocol().accept(new Server(), transport);
    }

    /** Valid once {@link #run} has returned. */
    SrtpKeys keys() {
        return Objects.requireNonNull(keys);
    }

    /** What the peer seals its DTLS records with. Valid once {@link #run} has returned. */
    byte[] peersKeyAndSalt() {
        return peersKeyAndSalt;
    }

    /**
     * A client knows the keys once it has written its last flight, as in RFC 7918. The server has signed its share of
     * them by then, so a packet that opens under them does for its last word. Null before that, and for a server.
     */
    @Nullable
    SrtpKeys keysSoFar() {
        SecurityParameters agreed = clientsContext == null ? null : clientsContext.getSecurityParametersHandshake();
        if (agreed == null || agreed.getMasterSecret() == null) {
            return null;
        }
        byte[] randoms = new Writer()
                .raw(agreed.getClientRandom())
                .raw(agreed.getServerRandom())
                .toBytes();
        return split(
                TlsUtils.PRF(agreed, agreed.getMasterSecret(), ExporterLabel.dtls_srtp, randoms, materialBytes())
                        .extract(),
                false);
    }

    private void checkPeer(@Nullable Certificate chain) throws IOException {
        if (chain == null
                || chain.isEmpty()
                || !MessageDigest.isEqual(DtlsIdentity.fingerprintOf(chain), peerFingerprint)) {
            throw new TlsFatalAlert(AlertDescription.bad_certificate, "not the certificate of the offer");
        }
    }

    private void chooseProfile(Hashtable peerExtensions) throws IOException {
        UseSRTPData offered = TlsSRTPUtils.getUseSRTPExtension(peerExtensions);
        int[] ids = offered == null ? new int[0] : offered.getProtectionProfiles();
        profile = Arrays.stream(Profile.values())
                .filter(each -> Arrays.stream(ids).anyMatch(id -> id == each.dtlsId))
                .findFirst()
                .orElseThrow(() -> new TlsFatalAlert(AlertDescription.handshake_failure, "no SRTP profile in common"));
    }

    private static Hashtable withProfiles(Hashtable extensions, List<Profile> profiles) throws IOException {
        int[] ids = profiles.stream().mapToInt(each -> each.dtlsId).toArray();
        TlsSRTPUtils.addUseSRTPExtension(extensions, new UseSRTPData(ids, new byte[0]));
        return extensions;
    }

    /** The library forgets the master secret as soon as the handshake's last callback returns. */
    private void exportKeys(TlsContext context) {
        keys = split(context.exportKeyingMaterial(ExporterLabel.dtls_srtp, null, materialBytes()), context.isServer());
        SecurityParameters agreed = context.getSecurityParametersConnection();
        byte[] randoms = new Writer()
                .raw(agreed.getServerRandom())
                .raw(agreed.getClientRandom())
                .toBytes();
        int key = Aftermath.KEY_BYTES;
        int salt = Aftermath.SALT_BYTES;
        // RFC 5246, 6.3: the client's key, the server's key, and then their salts.
        byte[] block = TlsUtils.PRF(
                        agreed, agreed.getMasterSecret(), ExporterLabel.key_expansion, randoms, 2 * (key + salt))
                .extract();
        int peer = context.isServer() ? 0 : 1;
        peersKeyAndSalt = new Writer()
                .raw(block, peer * key, key)
                .raw(block, 2 * key + peer * salt, salt)
                .toBytes();
    }

    private int materialBytes() {
        return 2 * (SrtpKey.KEY_BYTES + profile.saltBytes);
    }

    private SrtpKeys split(byte[] exported, boolean isServer) {
        Reader material = new Reader(exported);
        byte[] clientKey = material.raw(SrtpKey.KEY_BYTES);
        byte[] serverKey = material.raw(SrtpKey.KEY_BYTES);
        SrtpKey client = new SrtpKey(profile, clientKey, material.raw(profile.saltBytes));
        SrtpKey server = new SrtpKey(profile, serverKey, material.raw(profile.saltBytes));
        return isServer ? new SrtpKeys(server, client) : new SrtpKeys(client, server);
    }

    private final class Server extends DefaultTlsServer {
        Server() {
            super(identity.crypto());
        }

        @Override
        protected ProtocolVersion[] getSupportedVersions() {
            return ProtocolVersion.DTLSv12.only();
        }

        @Override
        protected int[] getSupportedCipherSuites() {
            return new int[] {CipherSuite.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256};
        }

        @Override
        public int getHandshakeResendTimeMillis() {
            return FIRST_RESEND_MS;
        }

        @Override
        public void processClientExtensions(Hashtable extensions) throws IOException {
            super.processClientExtensions(extensions);
            chooseProfile(extensions);
        }

        @Override
        public Hashtable getServerExtensions() throws IOException {
            return withProfiles(super.getServerExtensions(), List.of(profile));
        }

        @Override
        public TlsCredentials getCredentials() {
            return identity.signer(context);
        }

        @Override
        public CertificateRequest getCertificateRequest() {
            return new CertificateRequest(
                    new short[] {ClientCertificateType.ecdsa_sign, ClientCertificateType.rsa_sign},
                    TlsUtils.getDefaultSupportedSignatureAlgorithms(context),
                    null);
        }

        @Override
        public void notifyClientCertificate(Certificate chain) throws IOException {
            checkPeer(chain);
        }

        @Override
        public void notifyHandshakeComplete() {
            exportKeys(context);
        }
    }

    private final class Client extends DefaultTlsClient implements TlsAuthentication {
        Client() {
            super(identity.crypto());
        }

        @Override
        protected ProtocolVersion[] getSupportedVersions() {
            return ProtocolVersion.DTLSv12.only();
        }

        @Override
        protected int[] getSupportedCipherSuites() {
            return new int[] {
                CipherSuite.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, CipherSuite.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256
            };
        }

        @Override
        public int getHandshakeResendTimeMillis() {
            return FIRST_RESEND_MS;
        }

        @Override
        public Hashtable getClientExtensions() throws IOException {
            return withProfiles(super.getClientExtensions(), List.of(Profile.values()));
        }

        @Override
        public void processServerExtensions(Hashtable extensions) throws IOException {
            super.processServerExtensions(extensions);
            chooseProfile(extensions);
        }

        @Override
        public TlsAuthentication getAuthentication() {
            return this;
        }

        @Override
        public void notifyServerCertificate(TlsServerCertificate certificate) throws IOException {
            checkPeer(certificate.getCertificate());
            clientsContext = context;
        }

        @Override
        public TlsCredentials getClientCredentials(CertificateRequest request) {
            return identity.signer(context);
        }

        @Override
        public void notifyHandshakeComplete() {
            exportKeys(context);
        }
    }
}
