package com.stagecast.relay.server.browser;

import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Goes from one WebRTC connection to the next without repeating, as web/src/changeover.ts does with two jitter buffers. Each
 * connection's statuses say how its timestamps stand to the speaker's clock.
 */
final class Changeover {
    /** A frame's life. */
    private static final int KEPT = 20;

    private static final long LIFE_TICKS = Opus.ticksOf(Timing.MAX_AGE_NS / 1000);

    /** Half a frame, since two servers may place the start of a take a little apart. */
    private static final long MARGIN_TICKS = Opus.ticksOf(10_000);

    private final Deque<Arrival> unheard = new ArrayDeque<>();
    private @Nullable Arrival heard;

    /** The last frame of the former connection, until the present one has passed it. */
    private @Nullable Arrival stop;

    /** A frame, its timestamp on its own connection, that connection's latest offset, and when its packet reached this host. */
    @SuppressWarnings("ArrayRecordComponent")
    record Arrival(byte[] payload, int timestamp, Supplier<OptionalInt> offset, long atNs) {
        /** Empty if an offset is lacking, or the two go by different speakers' clocks. */
        OptionalInt ticksAfter(Arrival other) {
            OptionalInt own = offset.get();
            OptionalInt others = other.offset.get();
            int ticks = timestamp - own.orElse(0) - (other.timestamp - others.orElse(0));
            return own.isPresent() && others.isPresent() && Math.abs((long) ticks) < LIFE_TICKS
                    ? OptionalInt.of(ticks)
                    : OptionalInt.empty();
        }
    }

    /** Takes a frame of the connection that is heard, and says whether to play it. One that might be a repeat is not played. */
    boolean onHeard(Arrival frame) {
        if (stop != null) {
            OptionalInt ticks = frame.ticksAfter(stop);
            if (ticks.isPresent() ? ticks.getAsInt() < MARGIN_TICKS : frame.atNs - stop.atNs < Timing.MAX_AGE_NS) {
                return false;
            }
        }
        stop = null;
        heard = frame;
        return true;
    }

    /** Takes a frame of the next connection, while the former one is heard. */
    void onUnheard(Arrival frame) {
        if (unheard.size() == KEPT) {
            unheard.removeFirst();
        }
        unheard.addLast(frame);
    }

    /** Whether the next connection has brought a frame that was played, and so lacks none after it. */
    boolean isLevel() {
        return heard != null
                && !unheard.isEmpty()
                && unheard.getFirst().ticksAfter(heard).orElse(Integer.MAX_VALUE) < MARGIN_TICKS;
    }

    /** The next connection is heard from now on. Returns its frames so far, or none if it never came level: those have played unheard. */
    List<Arrival> finish() {
        List<Arrival> rest = isLevel() ? List.copyOf(unheard) : List.of();
        stop = heard;
        unheard.clear();
        return rest;
    }
}
