package com.stagecast.relay.server.node;

import com.stagecast.relay.protocol.secure.Curves;
import com.stagecast.relay.protocol.wire.Writer;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Signature;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import javax.crypto.KeyAgreement;
import org.conscrypt.Conscrypt;
import org.conscrypt.OpenSSLX25519PrivateKey;
import org.conscrypt.OpenSSLX25519PublicKey;
import org.jspecify.annotations.Nullable;

/** BoringSSL's curves, through Conscrypt, or another library's signatures. They take half of the time, and need no compiler to get there. */
final class NativeCurves extends Curves {
    private static final byte[] BASE_POINT = Arrays.copyOf(new byte[] {9}, 32);

    /** What RFC 8410 puts before the 32 bytes of an Ed25519 key. */
    private static final String SECRET_PREFIX = "302e020100300506032b657004220420";

    private static final String PUBLIC_PREFIX = "302a300506032b6570032100";

    private final ThreadLocal<Engines> engines;

    /** An Ed25519 key in the form that any provider takes. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record EncodedKey(String format, String prefix, byte[] key) implements PrivateKey, PublicKey {
        private static final long serialVersionUID = 1;

        @Override
        public String getAlgorithm() {
            return "EdDSA";
        }

        @Override
        public String getFormat() {
            return format;
        }

        @Override
        public byte[] getEncoded() {
            return new Writer().raw(HexFormat.of().parseHex(prefix)).raw(key).toBytes();
        }
    }

    /** One thread's. They keep their last keys, since a node signs with one, and most tokens are checked with one. */
    private static final class Engines {
        final KeyAgreement agreement;
        final Signature signer;
        final Signature verifier;
        byte[] signersKey = {};
        byte[] verifiersKey = {};

        Engines(Provider provider, Provider ofSignatures) {
            try {
                agreement = KeyAgreement.getInstance("XDH", provider);
                signer = Signature.getInstance("Ed25519", ofSignatures);
                verifier = Signature.getInstance("Ed25519", ofSignatures);
            } catch (GeneralSecurityException e) {
                throw new AssertionError("the providers have X25519 and Ed25519", e);
            }
        }
    }

    /** @param ofSignatures provides Ed25519 */
    NativeCurves(Provider ofSignatures) {
        Provider provider = Conscrypt.newProvider();
        engines = ThreadLocal.withInitial(() -> new Engines(provider, ofSignatures));
    }

    @Override
    public byte[] exchangeKey(byte[] secret) {
        return Objects.requireNonNull(agree(secret, BASE_POINT));
    }

    @Override
    public byte @Nullable [] agree(byte[] secret, byte[] othersKey) {
        KeyAgreement agreement = engines.get().agreement;
        try {
            agreement.init(new OpenSSLX25519PrivateKey(secret));
            agreement.doPhase(new OpenSSLX25519PublicKey(othersKey), true);
            return agreement.generateSecret();
        } catch (InvalidKeyException degenerate) {
            return null;
        }
    }

    @Override
    public byte[] sign(byte[] secret, byte[] publicKey, byte[] message) {
        Engines own = engines.get();
        try {
            if (!Arrays.equals(own.signersKey, publicKey)) {
                own.signer.initSign(new EncodedKey("PKCS#8", SECRET_PREFIX, secret));
                own.signersKey = publicKey;
            }
            own.signer.update(message);
            return own.signer.sign();
        } catch (GeneralSecurityException e) {
            throw new AssertionError("any 32 bytes are an Ed25519 secret", e);
        }
    }

    @Override
    public boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
        Engines own = engines.get();
        try {
            if (!Arrays.equals(own.verifiersKey, publicKey)) {
                own.verifier.initVerify(new EncodedKey("X.509", PUBLIC_PREFIX, publicKey));
                own.verifiersKey = publicKey.clone();
            }
            own.verifier.update(message);
            return own.verifier.verify(signature);
        } catch (GeneralSecurityException e) {
            engines.remove(); // It may still hold this message.
            return false;
        }
    }
}
