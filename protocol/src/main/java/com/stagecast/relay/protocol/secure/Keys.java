package com.stagecast.relay.protocol.secure;

import com.stagecast.relay.protocol.wire.Writer;
import java.security.GeneralSecurityException;
import java.util.Random;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Makes keys, and derives one from another. */
public final class Keys {
    public static final int BYTES = 32;

    private static final String HMAC = "HmacSHA256";
    private static final ThreadLocal<Mac> MAC = ThreadLocal.withInitial(Keys::newMac);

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
        Mac mac = MAC.get();
        try {
            mac.init(new SecretKeySpec(key, HMAC));
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("not a key for " + HMAC, e);
        }
        return mac.doFinal(message);
    }

    static byte[] labelled(String purpose, byte[] message) {
        return new Writer().text("stagecast " + purpose).raw(message).toBytes();
    }

    private static Mac newMac() {
        try {
            return Mac.getInstance(HMAC);
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every Java platform has " + HMAC, e);
        }
    }
}
