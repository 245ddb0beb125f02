package com.stagecast.relay.clib.standin;

import com.stagecast.relay.clib.bridge.Primitives;
import com.stagecast.relay.protocol.wire.Writer;

/** Gathers a message, since no memory of C's may belong to an object that the collector frees. */
public final class Sha256 {
    private static final int BYTES = 32;

    private final Writer message = new Writer();

    public void update(byte[] bytes, int at, int length) {
        int to = message.reserve(length);
        System.arraycopy(bytes, at, message.array(), to, length);
    }

    public void finish(byte[] hash) {
        Primitives.sha256(message.array(), message.length(), hash);
        message.clear();
    }

    public static byte[] of(byte[] message) {
        byte[] hash = new byte[BYTES];
        Primitives.sha256(message, message.length, hash);
        return hash;
    }

    public static byte[] hmac(byte[] key, byte[] message) {
        return Primitives.hmac(key, message);
    }
}
