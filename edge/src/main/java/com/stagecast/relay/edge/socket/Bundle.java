package com.stagecast.relay.edge.socket;

import com.stagecast.relay.protocol.listen.TwinProgress;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Some frames as WebSocket messages, back to back. A server's messages are not masked, so the same bytes serve a whole
 * wave: they are framed here once, and only encrypted for each listener.
 */
public final class Bundle {
    public static final int HEADER_BYTES = 28;

    /** In the word of the duration: the frame's place on its twins' timeline follows the header. */
    private static final int HAS_PLACE = 1 << 31;

    private final List<Frame> frames;
    private final boolean withPlaces;
    private byte[] bytes = {};
    private long expiresNs = Long.MIN_VALUE;

    /** It takes the list for its own. */
    Bundle(List<Frame> frames, boolean withPlaces) {
        this.frames = frames;
        this.withPlaces = withPlaces;
    }

    /** The messages of the frames that have not expired. */
    byte[] bytes(long nowNs) {
        if (nowNs >= expiresNs) {
            frames.removeIf(frame -> frame.hasExpired(nowNs));
            pack();
        }
        return bytes;
    }

    /** How many frames {@link #bytes} last gave. */
    int size() {
        return frames.size();
    }

    private void pack() {
        int most = 0;
        expiresNs = Long.MAX_VALUE;
        for (Frame frame : frames) {
            most += Framing.MOST_HEADER_BYTES + HEADER_BYTES + Long.BYTES + frame.payload().length;
            expiresNs = Math.min(expiresNs, frame.expiresNs());
        }
        ByteBuffer out = ByteBuffer.allocate(most);
        frames.forEach(frame -> write(frame, withPlaces && TwinProgress.isOfTwins(frame), out));
        bytes = Arrays.copyOf(out.array(), out.position());
    }

    private static void write(Frame frame, boolean hasPlace, ByteBuffer out) {
        Framing.startBinary(HEADER_BYTES + (hasPlace ? Long.BYTES : 0) + frame.payload().length, out);
        writeMessage(frame, hasPlace, out);
    }

    /** One frame's message, without the WebSocket's own framing. */
    public static byte[] message(Frame frame) {
        ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + frame.payload().length);
        writeMessage(frame, false, out);
        return out.array();
    }

    private static void writeMessage(Frame frame, boolean hasPlace, ByteBuffer out) {
        // A browser knows only the rule of 400 ms, so a shorter life and the servers' skew go into the date.
        long datedNs = frame.expiresNs() - Timing.MAX_AGE_NS - Timing.WALL_SKEW_NS;
        out.putLong(frame.grant()).putLong(frame.sequence()).putLong(datedNs / 1000);
        out.putInt(frame.durationUs() | (hasPlace ? HAS_PLACE : 0));
        if (hasPlace) {
            out.putLong(frame.mediaUs());
        }
        out.put(frame.payload());
    }
}
