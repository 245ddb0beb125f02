package com.stagecast.relay.bench;

import java.nio.ByteBuffer;

/**
 * A frame's 80 bytes: its room and number, the time at which it was due, and filler that depends on all three. It starts
 * as one 20 ms frame of Opus does, so that WHEP packs it.
 */
public final class Payload {
    static final int BYTES = 80;

    private static final int FILLER = 16;
    private static final int OPUS_TOC = 0x78 << 24;

    private Payload() {}

    public static byte[] of(int room, int number, long dueNs) {
        ByteBuffer bytes = ByteBuffer.allocate(BYTES)
                .putInt(OPUS_TOC | room)
                .putInt(number)
                .putLong(dueNs);
        for (int at = FILLER; at < BYTES; at += Long.BYTES) {
            bytes.putLong(filler(bytes, at));
        }
        return bytes.array();
    }

    public static boolean isIntact(ByteBuffer bytes, int room) {
        boolean intact = bytes.capacity() == BYTES && bytes.getInt(0) == (OPUS_TOC | room);
        for (int at = FILLER; intact && at < BYTES; at += Long.BYTES) {
            intact = bytes.getLong(at) == filler(bytes, at);
        }
        return intact;
    }

    public static int number(ByteBuffer bytes) {
        return bytes.getInt(4);
    }

    public static long dueNs(ByteBuffer bytes) {
        return bytes.getLong(8);
    }

    private static long filler(ByteBuffer bytes, int at) {
        return (bytes.getLong(0) * 31 + bytes.getLong(8) + at) * 0x9E3779B97F4A7C15L;
    }
}
