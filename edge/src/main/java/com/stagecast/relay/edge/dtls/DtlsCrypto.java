package com.stagecast.relay.edge.dtls;

import com.stagecast.relay.protocol.secure.Curves;
import com.stagecast.relay.protocol.secure.Keys;
import java.io.IOException;
import java.security.SecureRandom;
import org.bouncycastle.crypto.BlockCipher;
import org.bouncycastle.crypto.modes.AEADBlockCipher;
import org.bouncycastle.crypto.modes.GCMBlockCipher;
import org.bouncycastle.crypto.modes.gcm.BasicGCMMultiplier;
import org.bouncycastle.tls.AlertDescription;
import org.bouncycastle.tls.DigitallySigned;
import org.bouncycastle.tls.NamedGroup;
import org.bouncycastle.tls.SignatureAlgorithm;
import org.bouncycastle.tls.TlsFatalAlert;
import org.bouncycastle.tls.crypto.TlsAgreement;
import org.bouncycastle.tls.crypto.TlsCertificate;
import org.bouncycastle.tls.crypto.TlsECConfig;
import org.bouncycastle.tls.crypto.TlsECDomain;
import org.bouncycastle.tls.crypto.TlsNonceGenerator;
import org.bouncycastle.tls.crypto.TlsSecret;
import org.bouncycastle.tls.crypto.TlsStreamVerifier;
import org.bouncycastle.tls.crypto.TlsVerifier;
import org.bouncycastle.tls.crypto.impl.bc.BcTlsCertificate;
import org.bouncycastle.tls.crypto.impl.bc.BcTlsCrypto;
import org.jspecify.annotations.Nullable;

/**
 * The library's cryptography, with the curves done by BoringSSL where a server has that. In Java they are half of a handshake,
 * and many times that until they are compiled, which is when a rush comes.
 */
final class DtlsCrypto extends BcTlsCrypto {
    private static final int X25519_BYTES = 32;

    DtlsCrypto() {
        super(new SecureRandom());
    }

    /** A session seals two or three records. The library's tables for GCM would take 20 KB. */
    @Override
    protected AEADBlockCipher createGCMMode(BlockCipher engine) {
        return GCMBlockCipher.newInstance(engine, new BasicGCMMultiplier());
    }

    /** The library would seed a generator for each handshake, which draws one number from it. */
    @Override
    public TlsNonceGenerator createNonceGenerator(byte[] moreSeed) {
        return bytes -> Keys.random(getSecureRandom(), bytes);
    }

    @Override
    public TlsECDomain createECDomain(TlsECConfig config) {
        return config.getNamedGroup() == NamedGroup.x25519 ? Exchange::new : super.createECDomain(config);
    }

    /** No other type than X.509 is negotiated. */
    @Override
    public TlsCertificate createCertificate(short type, byte[] encoding) throws IOException {
        return new X509(this, encoding);
    }

    private static final class X509 extends BcTlsCertificate implements TlsVerifier {
        private final byte[] encoding;

        X509(BcTlsCrypto crypto, byte[] encoding) throws IOException {
            super(crypto, encoding);
            this.encoding = encoding;
        }

        @Override
        public byte[] getEncoded() {
            return encoding;
        }

        @Override
        public TlsVerifier createVerifier(short algorithm) throws IOException {
            return algorithm == SignatureAlgorithm.ecdsa ? this : super.createVerifier(algorithm);
        }

        @Override
        public @Nullable TlsStreamVerifier getStreamVerifier(DigitallySigned signed) {
            return null;
        }

        @Override
        public boolean verifyRawSignature(DigitallySigned signed, byte[] hash) throws IOException {
            return Ecdsa.verify(keyInfo.getEncoded(), hash, signed.getSignature());
        }
    }

    private final class Exchange implements TlsAgreement {
        private final byte[] secret = Keys.random(getSecureRandom(), X25519_BYTES);
        private byte[] peersKey = {};

        @Override
        public byte[] generateEphemeral() {
            return Curves.inUse().exchangeKey(secret);
        }

        @Override
        public void receivePeerValue(byte[] key) {
            peersKey = key;
        }

        @Override
        public TlsSecret calculateSecret() throws IOException {
            byte[] shared = peersKey.length == X25519_BYTES ? Curves.inUse().agree(secret, peersKey) : null;
            if (shared == null) {
                throw new TlsFatalAlert(AlertDescription.illegal_parameter, "not a usable X25519 key");
            }
            return createSecret(shared);
        }
    }
}
