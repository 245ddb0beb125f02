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
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509ExtendedTrustManager;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.OpenSsl;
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

/**
 * Mutual TLS 1.3 between the members of one group, on the keys that nodes have anyway. A member makes a TLS key as it
 * starts. Its X.509 certificate is only an envelope, whose own dates and signature mean nothing. What counts is inside:
 * the cluster's {@link Certificate} for a node of this group, and that node's signature on the TLS key.
 */
public final class GroupTls {
    private static final String NODE_CERTIFICATE_OID = "2.25.1937006951";
    private static final String PURPOSE = "replication tls key";
    private static final AlgorithmIdentifier ECDSA_SHA256 =
            new AlgorithmIdentifier(new ASN1ObjectIdentifier("1.2.840.10045.4.3.2"));

    private GroupTls() {}

    public static GrpcTlsConfig of(Identity identity, Group group) {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(256);
            KeyPair key = generator.generateKeyPair();
            return GrpcTlsConfig.newBuilder()
                    .setMutualTls(true)
                    // The JDK's ciphers are fast only under the optimising compiler, which small nodes do without.
                    .setSslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
                    .setProtocols("TLSv1.3")
                    .setKeyManager(new OneKey(
                            key.getPrivate(), envelope(identity, key.getPublic().getEncoded())))
                    .setTrustManager(new MembersOnly(identity.trust(), group))
                    .build();
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("this Java runtime cannot do TLS with P-256", e);
        }
    }

    /** Checks the caller again at each call, since a node may be removed while its connection is open. */
    public static ServerInterceptor recheck(Trust trust, Group group) {
        MembersOnly members = new MembersOnly(trust, group);
        return new ServerInterceptor() {
            @Override
            public <Q, A> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
                try {
                    SSLSession session =
                            Objects.requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
                    members.check((X509Certificate) session.getPeerCertificates()[0]);
                    return next.startCall(call, headers);
                } catch (CertificateException | SSLPeerUnverifiedException e) {
                    call.close(Status.UNAUTHENTICATED.withDescription(e.getMessage()), new Metadata());
                    return new ServerCall.Listener<>() {};
                }
            }
        };
    }

    private static X509Certificate envelope(Identity identity, byte[] tlsKey) throws IOException, CertificateException {
        Writer contents = new Writer();
        identity.certificate().write(contents);
        contents.bytes(identity.key().sign(PURPOSE, tlsKey));
        X500Name name = new X500Name("CN=stagecast");
        V3TBSCertificateGenerator body = new V3TBSCertificateGenerator();
        body.setSerialNumber(new ASN1Integer(1));
        body.setIssuer(name);
        body.setSubject(name);
        body.setStartDate(new ASN1UTCTime("000101000000Z"));
        body.setEndDate(new ASN1UTCTime("491231235959Z"));
        body.setSignature(ECDSA_SHA256);
        body.setSubjectPublicKeyInfo(SubjectPublicKeyInfo.getInstance(tlsKey));
        body.setExtensions(new Extensions(
                new Extension(new ASN1ObjectIdentifier(NODE_CERTIFICATE_OID), false, contents.toBytes())));
        ASN1Encodable[] parts = {
            body.generateTBSCertificate(), ECDSA_SHA256, new DERBitString(new byte[SigningKey.SIGNATURE_BYTES])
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
                Reader contents =
                        new Reader(ASN1OctetString.getInstance(extension).getOctets());
                Certificate node = Certificate.read(contents);
                if (!trust.accepts(node, PURPOSE, envelope.getPublicKey().getEncoded(), contents.bytes())) {
                    throw new CertificateException("the peer is not a node of this cluster");
                }
                if (!group.admits(node.roles(), node.cell())) {
                    throw new CertificateException(node.node() + " is not a member of " + group.name());
                }
            } catch (MalformedException e) {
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
}
