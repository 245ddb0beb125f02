package com.stagecast.relay.media.voice.load;

import com.stagecast.relay.protocol.wire.FrameHead;
import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/**
 * How a listener on a slow link is sent its audio: one datagram for every {@link #CYCLE} frames, with the newest of them.
 *
 * @param kept how many frames of each cycle are sent, from 1 to all
 * @param phase where its cycles end. Listeners differ in it, so that a link which they share gets no bursts
 * @param inCrowd see {@link Links#isCrowdSlow}
 */
public record Thinning(int kept, int phase, boolean inCrowd) {
    public static final int CYCLE = Steps.MOST_FRAMES;

    /** Undoes {@link #code}. Null for 0. */
    public static @Nullable Thinning of(int code) {
        return code == 0 ? null : new Thinning(code / 2 / CYCLE, code / 2 % CYCLE, code % 2 == 1);
    }

    /** A small number above 0, by which listeners are sorted into waves. */
    public int code() {
        return (kept * CYCLE + phase) * 2 + (inCrowd ? 1 : 0);
    }

    public boolean leavesOutAny() {
        return kept < CYCLE;
    }

    /**
     * How much longer than usual its listener is to wait before it asks anybody for help. More than a frame's life tells it that no
     * request would help. The less it is sent, the longer its queue takes to drain.
     */
    public long patienceNs() {
        return inCrowd ? Math.max(1, CYCLE - kept) * Timing.MAX_AGE_NS : 0;
    }

    public boolean keeps(FrameHead frame) {
        long place = Long.divideUnsigned(frame.sequence(), Pace.framesAsOne(frame.durationUs())) + phase;
        return Long.remainderUnsigned(place, CYCLE) >= CYCLE - kept;
    }

    public boolean endsBundle(FrameHead frame, int bundle) {
        long place = frame.sequence() + 1 + (long) phase * Pace.framesAsOne(frame.durationUs());
        return Long.remainderUnsigned(place, bundle) == 0;
    }
}
