package com.stagecast.relay.raft.net;

import com.stagecast.relay.protocol.secure.Certificate;
import com.stagecast.relay.protocol.secure.Identity;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.EdECPrivateKeySpec;
import java.security.spec.NamedParameterSpec;
import java.util.Arrays;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslProvider;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.ASN1UTCTime;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.Extensions;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x509.V3TBSCertificateGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Mutual TLS 1.3 between the members of one group, on the keys that nodes have anyway. The handshake proves that the
 * peer holds a node key. Its X.509 certificate is only an envelope, whose own dates and signature mean nothing: what
 * counts is the cluster's {@link Certificate} inside it, which must be for that key and for this group's role and cell.
 */
public final class GroupTls {
    private static final String NODE_CERTIFICATE_OID = "2.25.1937006951";
    private static final AlgorithmIdentifier ED25519 = new AlgorithmIdentifier(new ASN1ObjectIdentifier("1.3.101.112"));

    private GroupTls() {}

    public static GrpcTlsConfig of(Identity identity, Group group) {
        try {
            PrivateKey key = KeyFactory.getInstance("Ed25519")
                    .generatePrivate(new EdECPrivateKeySpec(
                            NamedParameterSpec.ED25519, identity.key().secret()));
            return GrpcTlsConfig.newBuilder()
                    .setMutualTls(true)
                    .setSslProvider(SslProvider.JDK)
                    .setProtocols("TLSv1.3")
                    .setKeyManager(new OneKey(key, envelope(identity.certificate())))
                    .setTrustManager(new MembersOnly(identity.trust(), group))
                    .build();
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("this Java runtime cannot do TLS with Ed25519", e);
        }
    }

    private static X509Certificate envelope(Certificate certificate) throws IOException, CertificateException {
        Writer contents = new Writer();
        certificate.write(contents);
        X500Name name = new X500Name("CN=stagecast");
        V3TBSCertificateGenerator body = new V3TBSCertificateGenerator();
        body.setSerialNumber(new ASN1Integer(1));
        body.setIssuer(name);
        body.setSubject(name);
        body.setStartDate(new ASN1UTCTime("000101000000Z"));
        body.setEndDate(new ASN1UTCTime("491231235959Z"));
        body.setSignature(ED25519);
        body.setSubjectPublicKeyInfo(new SubjectPublicKeyInfo(ED25519, certificate.publicKey()));
        body.setExtensions(new Extensions(
                new Extension(new ASN1ObjectIdentifier(NODE_CERTIFICATE_OID), false, contents.toBytes())));
        ASN1Encodable[] parts = {
            body.generateTBSCertificate(), ED25519, new DERBitString(new byte[SigningKey.SIGNATURE_BYTES])
        };
        return (X509Certificate) CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(new DERSequence(parts).getEncoded()));
    }

    private static final class MembersOnly extends X509ExtendedTrustManager {
        private final Trust trust;
        private final Group group;

        MembersOnly(Trust trust, Group group) {
            this.trust = trust;
            this.group = group;
        }

        private void check(X509Certificate envelope) throws CertificateException {
            byte[] extension = envelope.getExtensionValue(NODE_CERTIFICATE_OID);
            if (extension == null) {
                throw new CertificateException("the peer shows no node certificate");
            }
            try {
                Certificate node = Certificate.read(
                        new Reader(ASN1OctetString.getInstance(extension).getOctets()));
                byte[] certifiedKey = new SubjectPublicKeyInfo(ED25519, node.publicKey()).getEncoded();
                if (!Arrays.equals(certifiedKey, envelope.getPublicKey().getEncoded()) || !trust.accepts(node)) {
                    throw new CertificateException("the peer is not a node of this cluster");
                }
                if (!group.admits(node.roles(), node.cell())) {
                    throw new CertificateException(node.node() + " is not a member of " + group.name());
                }
            } catch (MalformedException | IOException e) {
                throw new CertificateException("the peer's node certificate is malformed", e);
            }
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
            check(chain[0]);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type, Socket via) throws CertificateException {
            check(chain[0]);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine via)
                throws CertificateException {
            check(chain[0]);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
            check(chain[0]);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type, Socket via) throws CertificateException {
            check(chain[0]);
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine via)
                throws CertificateException {
            check(chain[0]);
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }
    }

    private static final class OneKey extends X509ExtendedKeyManager {
        private static final String ALIAS = "node";

        private final PrivateKey key;
        private final X509Certificate envelope;

        OneKey(PrivateKey key, X509Certificate envelope) {
            this.key = key;
            this.envelope = envelope;
        }

        @Override
        public String chooseEngineClientAlias(String[] types, Principal[] issuers, SSLEngine via) {
            return ALIAS;
        }

        @Override
        public @Nullable String chooseEngineServerAlias(String type, Principal[] issuers, SSLEngine via) {
            return type.equals(key.getAlgorithm()) ? ALIAS : null;
        }

        @Override
        public String chooseClientAlias(String[] types, Principal[] issuers, Socket via) {
            return ALIAS;
        }

        @Override
        public String chooseServerAlias(String type, Principal[] issuers, Socket via) {
            return ALIAS;
        }

        @Override
        public String[] getClientAliases(String type, Principal[] issuers) {
            return new String[] {ALIAS};
        }

        @Override
        public String[] getServerAliases(String type, Principal[] issuers) {
            return new String[] {ALIAS};
        }

        @Override
        public X509Certificate[] getCertificateChain(String alias) {
            return new X509Certificate[] {envelope};
        }

        @Override
        public PrivateKey getPrivateKey(String alias) {
            return key;
        }
    }
}
