package com.stagecast.relay.edge.dtls;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.stagecast.relay.edge.rtp.SrtpKey;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.ref.Reference;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.stream.Collectors;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * A fresh self-signed certificate, and the settings of the handshakes that use it. WebRTC peers trust it for its
 * fingerprint in the answer, and for nothing else. Any thread may use it.
 */
public final class DtlsIdentity {
    private static final Duration VALIDITY = Duration.ofDays(3650);

    /** {@link RecordKey} knows only these. */
    private static final String CIPHERS = "ECDHE-ECDSA-AES128-GCM-SHA256:ECDHE-RSA-AES128-GCM-SHA256";

    /** In our order, not the peer's: P-384 costs twenty times what X25519 does. A peer's certificate must be on one too. */
    private static final String GROUPS = "X25519:P-256:P-384:P-521";

    // From OpenSSL's headers.
    private static final int EVP_PKEY_RSA = 6;
    private static final int EVP_PKEY_EC = 408;
    private static final int SSL_CTRL_MODE = 33;
    private static final int SSL_CTRL_SET_SESS_CACHE_MODE = 44;
    private static final int SSL_CTRL_SET_GROUPS_LIST = 92;
    private static final int SSL_CTRL_SET_MIN_PROTO_VERSION = 123;
    private static final int SSL_CTRL_SET_MAX_PROTO_VERSION = 124;
    private static final int SSL_MODE_NO_AUTO_CHAIN = 0x8;
    private static final int SSL_OP_NO_QUERY_MTU = 0x1000;
    private static final int SSL_OP_NO_TICKET = 0x4000;
    private static final int SSL_OP_CIPHER_SERVER_PREFERENCE = 0x400000;
    private static final int SSL_SESS_CACHE_OFF = 0;
    private static final int SSL_VERIFY_PEER = 1;
    private static final int SSL_VERIFY_FAIL_IF_NO_PEER_CERT = 2;

    private final long context;
    private final byte[] fingerprint;

    /** Throws {@link java.io.UncheckedIOException} if this host has no OpenSSL 3. */
    public DtlsIdentity() {
        this(newKeys());
    }

    /** A peer may have an RSA key, so tests need one too. */
    DtlsIdentity(KeyPair keys) {
        OpenSsl.load();
        long made = OpenSsl.SSL_CTX_new.create(OpenSsl.DTLS_method.call());
        OpenSsl.CLEANER.register(this, () -> OpenSsl.SSL_CTX_free.call(made));
        context = made;
        boolean isRsa = keys.getPublic().getAlgorithm().equals("RSA");
        try (Arena arena = Arena.ofConfined()) {
            byte[] certificate = selfSign(keys, isRsa ? "SHA256withRSA" : "SHA256withECDSA");
            byte[] key = keys.getPrivate().getEncoded();
            fingerprint = MessageDigest.getInstance("SHA-256").digest(certificate);
            OpenSsl.SSL_CTX_use_certificate_ASN1.require(
                    context,
                    certificate.length,
                    arena.allocateFrom(JAVA_BYTE, certificate).address());
            OpenSsl.SSL_CTX_use_PrivateKey_ASN1.require(
                    isRsa ? EVP_PKEY_RSA : EVP_PKEY_EC,
                    context,
                    arena.allocateFrom(JAVA_BYTE, key).address(),
                    key.length);
            configure(arena);
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("cannot make a DTLS certificate", e);
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    public byte[] fingerprint() {
        return fingerprint;
    }

    /** An {@code SSL}, which the caller must free. */
    long newConnection() {
        try {
            return OpenSsl.SSL_new.create(context);
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    private void configure(Arena arena) {
        OpenSsl.SSL_CTX_ctrl.require(context, SSL_CTRL_SET_MIN_PROTO_VERSION, DtlsRecord.DTLS_1_2);
        OpenSsl.SSL_CTX_ctrl.require(context, SSL_CTRL_SET_MAX_PROTO_VERSION, DtlsRecord.DTLS_1_2);
        OpenSsl.SSL_CTX_ctrl.call(context, SSL_CTRL_MODE, SSL_MODE_NO_AUTO_CHAIN);
        OpenSsl.SSL_CTX_ctrl.call(context, SSL_CTRL_SET_SESS_CACHE_MODE, SSL_SESS_CACHE_OFF);
        OpenSsl.SSL_CTX_set_options.call(
                context, SSL_OP_NO_QUERY_MTU | SSL_OP_NO_TICKET | SSL_OP_CIPHER_SERVER_PREFERENCE);
        OpenSsl.SSL_CTX_ctrl.require(
                context, SSL_CTRL_SET_GROUPS_LIST, 0, arena.allocateFrom(GROUPS).address());
        OpenSsl.SSL_CTX_set_cipher_list.require(
                context, arena.allocateFrom(CIPHERS).address());
        OpenSsl.SSL_CTX_set_verify.call(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT);
        OpenSsl.SSL_CTX_set_cert_verify_callback.call(context, Handshake.CHECK_CERTIFICATE);

        String profiles = Arrays.stream(SrtpKey.Profile.values())
                .map(profile -> switch (profile) {
                    case AES_128_GCM -> "SRTP_AEAD_AES_128_GCM";
                    case AES_128_CM_SHA1_80 -> "SRTP_AES128_CM_SHA1_80";
                })
                .collect(Collectors.joining(":"));
        long names = arena.allocateFrom(profiles).address();
        if ((int) OpenSsl.SSL_CTX_set_tlsext_use_srtp.call(context, names) != 0) { // 0 means success here
            throw new IllegalStateException("this OpenSSL lacks one of " + profiles);
        }
    }

    private static KeyPair newKeys() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has P-256", e);
        }
    }

    private static byte[] selfSign(KeyPair keys, String algorithm) throws IOException, OperatorCreationException {
        X500Name name = new X500Name("CN=stagecast");
        Instant now = Instant.now();

        return new JcaX509v3CertificateBuilder(
                        name,
                        BigInteger.valueOf(now.toEpochMilli()),
                        Date.from(now.minus(VALIDITY)),
                        Date.from(now.plus(VALIDITY)),
                        name,
                        keys.getPublic())
                .build(new JcaContentSignerBuilder(algorithm).build(keys.getPrivate()))
                .getEncoded();
    }
}
