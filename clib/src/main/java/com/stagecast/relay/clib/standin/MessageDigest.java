package com.stagecast.relay.clib.standin;

import com.stagecast.relay.clib.bridge.Primitives;
import java.security.NoSuchAlgorithmException;

/** For the WebSocket handshake. */
public final class MessageDigest {
    private MessageDigest() {}

    public static MessageDigest getInstance(String algorithm) throws NoSuchAlgorithmException {
        if (!algorithm.equals("SHA-1")) {
            throw new NoSuchAlgorithmException(algorithm);
        }
        return new MessageDigest();
    }

    public static boolean isEqual(byte[] one, byte[] other) {
        return org.bouncycastle.util.Arrays.constantTimeAreEqual(one, other);
    }

    public byte[] digest(byte[] message) {
        return Primitives.sha1(message);
    }
}
