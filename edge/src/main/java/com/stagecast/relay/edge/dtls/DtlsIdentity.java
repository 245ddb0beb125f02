package com.stagecast.relay.edge.dtls;

import java.io.IOException;
import java.math.BigInteger;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.cert.bc.BcX509v3CertificateBuilder;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.BlockCipher;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.ECKeyPairGenerator;
import org.bouncycastle.crypto.modes.AEADBlockCipher;
import org.bouncycastle.crypto.modes.GCMBlockCipher;
import org.bouncycastle.crypto.modes.gcm.BasicGCMMultiplier;
import org.bouncycastle.crypto.params.ECKeyGenerationParameters;
import org.bouncycastle.crypto.params.ECNamedDomainParameters;
import org.bouncycastle.operator.DefaultDigestAlgorithmIdentifierFinder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.bc.BcECContentSignerBuilder;
import org.bouncycastle.tls.Certificate;
import org.bouncycastle.tls.HashAlgorithm;
import org.bouncycastle.tls.SignatureAlgorithm;
import org.bouncycastle.tls.SignatureAndHashAlgorithm;
import org.bouncycastle.tls.TlsContext;
import org.bouncycastle.tls.TlsCredentials;
import org.bouncycastle.tls.crypto.TlsCertificate;
import org.bouncycastle.tls.crypto.TlsCryptoParameters;
import org.bouncycastle.tls.crypto.impl.bc.BcDefaultTlsCredentialedSigner;
import org.bouncycastle.tls.crypto.impl.bc.BcTlsCrypto;

/** A fresh self-signed certificate. WebRTC peers trust it for its fingerprint in the answer, and for nothing else. */
public final class DtlsIdentity {
    private static final Duration VALIDITY = Duration.ofDays(3650);

    private final BcTlsCrypto crypto = new LeanCrypto();
    private final AsymmetricCipherKeyPair keys;
    private final Certificate chain;
    private final byte[] fingerprint;

    /** A session seals two or three records. The library's tables for GCM would be half of its memory, 20 KB. */
    private static final class LeanCrypto extends BcTlsCrypto {
        LeanCrypto() {
            super(new SecureRandom());
        }

        @Override
        protected AEADBlockCipher createGCMMode(BlockCipher engine) {
            return GCMBlockCipher.newInstance(engine, new BasicGCMMultiplier());
        }
    }

    public DtlsIdentity() {
        ECKeyPairGenerator generator = new ECKeyPairGenerator();
        generator.init(new ECKeyGenerationParameters(
                ECNamedDomainParameters.lookup(SECObjectIdentifiers.secp256r1), crypto.getSecureRandom()));
        keys = generator.generateKeyPair();
        try {
            chain = new Certificate(new TlsCertificate[] {crypto.createCertificate(selfSign(keys))});
            fingerprint = fingerprintOf(chain);
        } catch (IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot make a DTLS certificate", e);
        }
    }

    public byte[] fingerprint() {
        return fingerprint;
    }

    BcTlsCrypto crypto() {
        return crypto;
    }

    TlsCredentials signer(TlsContext context) {
        return new BcDefaultTlsCredentialedSigner(
                new TlsCryptoParameters(context),
                crypto,
                keys.getPrivate(),
                chain,
                SignatureAndHashAlgorithm.getInstance(HashAlgorithm.sha256, SignatureAlgorithm.ecdsa));
    }

    static byte[] fingerprintOf(Certificate chain) throws IOException {
        byte[] encoded = chain.getCertificateAt(0).getEncoded();
        SHA256Digest digest = new SHA256Digest();
        byte[] hash = new byte[digest.getDigestSize()];
        digest.update(encoded, 0, encoded.length);
        digest.doFinal(hash, 0);
        return hash;
    }

    private static byte[] selfSign(AsymmetricCipherKeyPair keys) throws IOException, OperatorCreationException {
        X500Name name = new X500Name("CN=stagecast");
        Instant now = Instant.now();
        AlgorithmIdentifier ecdsa = new AlgorithmIdentifier(X9ObjectIdentifiers.ecdsa_with_SHA256);
        return new BcX509v3CertificateBuilder(
                        name,
                        BigInteger.valueOf(now.toEpochMilli()),
                        Date.from(now.minus(VALIDITY)),
                        Date.from(now.plus(VALIDITY)),
                        name,
                        keys.getPublic())
                .build(new BcECContentSignerBuilder(ecdsa, new DefaultDigestAlgorithmIdentifierFinder().find(ecdsa))
                        .build(keys.getPrivate()))
                .getEncoded();
    }
}
