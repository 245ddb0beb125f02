package com.stagecast.relay.protocol.secure;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Random;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.bouncycastle.crypto.params.X25519PrivateKeyParameters;
import org.jspecify.annotations.Nullable;

/** Key agreement by HPKE (RFC 9180) in base mode: X25519, HKDF-SHA-256, export only. */
final class Exchange {
    static final int KEY_BYTES = 32;
    static final String KEY_PURPOSE = "exchange key";

    private static final byte[] INFO = "stagecast session".getBytes(US_ASCII);
    // An HPKE object keeps a digest's state between calls.
    private static final ThreadLocal<HPKE> SUITE = ThreadLocal.withInitial(
            () -> new HPKE(HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_EXPORT_ONLY));

    private final AsymmetricCipherKeyPair keys;

    /** A secret, and the share from which the other end recovers it. */
    record Agreement(byte[] share, byte[] secret) {}

    Exchange(Random random) {
        X25519PrivateKeyParameters secret = new X25519PrivateKeyParameters(Keys.random(random, KEY_BYTES));
        keys = new AsymmetricCipherKeyPair(secret.generatePublicKey(), secret);
    }

    byte[] publicKey() {
        return SUITE.get().serializePublicKey(keys.getPublic());
    }

    /** The dialer's side, with this as its one-time key. Null if the acceptor's key is degenerate. */
    @Nullable
    Agreement agreeWith(byte[] acceptorKey) {
        HPKE suite = SUITE.get();
        try {
            HPKEContextWithEncapsulation context =
                    suite.setupBaseS(suite.deserializePublicKey(acceptorKey), INFO, keys);
            return new Agreement(context.getEncapsulation(), context.export(new byte[0], Keys.BYTES));
        } catch (IllegalStateException e) {
            return null;
        }
    }

    /** The acceptor's side. Null if the share is degenerate. */
    byte @Nullable [] recover(byte[] share) {
        if (share.length != KEY_BYTES) {
            return null;
        }
        try {
            return SUITE.get().setupBaseR(share, keys, INFO).export(new byte[0], Keys.BYTES);
        } catch (IllegalStateException e) {
            return null;
        }
    }
}
