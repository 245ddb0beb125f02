package com.stagecast.relay.protocol.secure;

import com.stagecast.relay.protocol.wire.Writer;
import java.util.Random;

/** Makes keys, and derives one from another. */
public final class Keys {
    public static final int BYTES = 32;

    private Keys() {}

    public static byte[] random(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    /** HMAC-SHA-256 of the purpose and the context: a key for that purpose, or a tag that only the key can make. */
    public static byte[] derive(byte[] key, String purpose, byte[] context) {
        return hmac(key, labelled(purpose, context));
    }

    static byte[] hmac(byte[] key, byte[] message) {
        return Sha256.hmac(key, message);
    }

    static byte[] labelled(String purpose, byte[] message) {
        return new Writer().text("stagecast " + purpose).raw(message).toBytes();
    }
}
