package com.stagecast.relay.protocol.secure;

import java.util.Random;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** An Ed25519 key. Each signature names its purpose, so that one made for one use is worthless for another. */
public final class SigningKey {
    public static final int KEY_BYTES = 32;
    public static final int SIGNATURE_BYTES = 64;

    private final byte[] secret;
    private final byte[] publicKey = new byte[KEY_BYTES];

    public SigningKey(byte[] secret) {
        this.secret = secret.clone();
        Ed25519.generatePublicKey(secret, 0, publicKey, 0);
    }

    public static SigningKey generate(Random random) {
        return new SigningKey(Keys.random(random, KEY_BYTES));
    }

    public byte[] secret() {
        return secret.clone();
    }

    public byte[] publicKey() {
        return publicKey.clone();
    }

    public byte[] sign(String purpose, byte[] message) {
        return Curves.inUse().sign(secret, publicKey, Keys.labelled(purpose, message));
    }

    public static boolean verify(byte[] publicKey, String purpose, byte[] message, byte[] signature) {
        byte[] signed = Keys.labelled(purpose, message);
        return publicKey.length == KEY_BYTES
                && signature.length == SIGNATURE_BYTES
                && Curves.inUse().verify(publicKey, signed, signature);
    }
}
