package com.stagecast.relay.player.sound;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;

/**
 * Dates a capture device's samples by its timestamps, each of which says when one sample was captured. A device does not count
 * what it loses while its buffer is full. So a sample is dated from a timestamp before it, which can only make it older.
 */
public final class CaptureTimes {
    private static final int RATE = 48_000;

    /** A reader is never this many blocks behind its device's buffer. */
    private static final int MOST_AHEAD = 64;

    private final Queue<Stamp> ahead = new ArrayDeque<>();
    private OptionalLong originNs = OptionalLong.empty();
    private long newest;

    private record Stamp(long sample, long captureNs) {}

    /** The device says that it captured the sample of this number at this time. One that is no further on says nothing new. */
    public void onTimestamp(long sample, long captureNs) {
        if (sample > newest && ahead.size() < MOST_AHEAD) {
            newest = sample;
            ahead.add(new Stamp(sample, captureNs));
        }
    }

    /** The earliest that the sample of this number can have been captured. The numbers must not fall from call to call. */
    public OptionalLong captureNs(long sample) {
        // A timestamp is of the sample that comes next, which a full buffer may not have taken until much later.
        while (!ahead.isEmpty() && ahead.element().sample < sample) {
            Stamp stamp = ahead.remove();
            originNs = OptionalLong.of(stamp.captureNs - lengthNs(stamp.sample));
        }
        return originNs.isPresent() ? OptionalLong.of(originNs.getAsLong() + lengthNs(sample)) : originNs;
    }

    private static long lengthNs(long samples) {
        return samples / RATE * Timing.SECOND + samples % RATE * Timing.SECOND / RATE;
    }
}
