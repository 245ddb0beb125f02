package com.stagecast.relay.edge.socket;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A server's WebSocket messages of under 64 KiB, as RFC 6455 frames them. */
final class Framing {
    static final int MOST_HEADER_BYTES = 4;

    private static final int FINAL_TEXT = 0x81;
    private static final int FINAL_BINARY = 0x82;
    private static final int TWO_BYTE_LENGTH = 126;

    private Framing() {}

    static void startBinary(int length, ByteBuffer out) {
        start(FINAL_BINARY, length, out);
    }

    static byte[] text(String message) {
        byte[] utf8 = message.getBytes(StandardCharsets.UTF_8);
        ByteBuffer out = ByteBuffer.allocate(MOST_HEADER_BYTES + utf8.length);
        start(FINAL_TEXT, utf8.length, out);
        return Arrays.copyOf(out.put(utf8).array(), out.position());
    }

    private static void start(int kind, int length, ByteBuffer out) {
        out.put((byte) kind).put((byte) Math.min(length, TWO_BYTE_LENGTH));
        if (length >= TWO_BYTE_LENGTH) {
            out.putShort((short) length);
        }
    }
}
