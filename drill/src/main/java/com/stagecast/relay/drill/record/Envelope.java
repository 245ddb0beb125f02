package com.stagecast.relay.drill.record;

import com.stagecast.relay.protocol.wire.Frame;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * What goes before each {@link Stamp} in a drill with WHEP players: the first byte of a 20 ms frame of Opus, so that
 * servers pack it as they would speech, and the grant, which RTP does not carry. The stamp's check covers that grant.
 */
public final class Envelope {
    public static final int BYTES = 1 + Integer.BYTES;

    private static final byte OPUS_TOC = 0x78;

    private Envelope() {}

    public static byte[] wrap(long grant, byte[] stamp) {
        return ByteBuffer.allocate(BYTES + stamp.length)
                .put(OPUS_TOC)
                .putInt((int) grant)
                .put(stamp)
                .array();
    }

    /** The frame with its bare stamp, which is empty if this is no envelope. A frame with no grant gets the envelope's. */
    public static Frame open(Frame frame) {
        return open(frame, frame.grant() == 0);
    }

    /** The same for a voice's frame, whose envelope has the number of its turn. */
    public static Frame openTurn(Frame frame) {
        return open(frame, true);
    }

    private static Frame open(Frame frame, boolean takesGrant) {
        byte[] bytes = frame.payload();
        boolean intact = bytes.length >= BYTES && bytes[0] == OPUS_TOC;
        long grant = intact && takesGrant ? ByteBuffer.wrap(bytes).getInt(1) : frame.grant();
        return new Frame(
                grant,
                frame.sequence(),
                frame.startsTake(),
                frame.mediaUs(),
                frame.durationUs(),
                frame.captureNs(),
                frame.lifeUs(),
                frame.lane(),
                frame.brokerEpoch(),
                intact ? Arrays.copyOfRange(bytes, BYTES, bytes.length) : new byte[0]);
    }
}
