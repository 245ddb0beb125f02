package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * An adaptive playout schedule: says when each frame should start to sound, so that frames which arrive unevenly are
 * heard evenly. The application keeps a frame until then. One thread at a time may use it.
 *
 * <p>A frame that comes after its turn is not thrown away: the wait is concealed once, and the schedule slips, which is
 * how the buffer grows. It shrinks again in the speaker's pauses, and by playing up to 2% fast. No frame is ever due
 * once it has expired, which is 400 ms after its capture at the latest.
 */
public final class Playout {
    /** Returned for a frame that can no longer start in time. */
    public static final long MISSED = -1;

    /** What a failover on a near link holds a frame up by, so that with this in hand it cannot be heard. */
    private static final long DEFAULT_RESERVE_NS = 60 * Timing.MS;

    /** What is kept in hand beyond the slowest recent frame. */
    private static final long MARGIN_NS = 10 * Timing.MS;

    /** The quickest and slowest frames are remembered for at least one such period and at most two. */
    private static final long MEMORY_NS = 4 * Timing.SECOND;

    /** How far the datings of one timeline's frames may differ. */
    private static final long SAME_TIMELINE_NS = 30 * Timing.MS;

    private static final int SPEED_UP_DIVISOR = 50;

    private final long reserveNs;
    private long grant;
    private long sequence;
    private long mediaEndNs;
    private long soundEndNs;
    private long originNs; // when the take's timeline began
    private long offsetNs; // from the take's timeline to the local clock
    private long quickestNs;
    private long quickestBeforeNs;
    private long slowestNs;
    private long slowestBeforeNs;
    private long forgetAtNs;
    private long concealedNs;
    private long waitedNs;
    private long frames;

    public Playout() {
        this(DEFAULT_RESERVE_NS);
    }

    /** Makes even the quickest frames wait this long, however steady the link is. */
    public Playout(long reserveNs) {
        this.reserveNs = reserveNs;
    }

    /**
     * Takes each played frame in turn, and returns when it should start, or {@link #MISSED}. Both times are on the clock
     * of {@link Frame#captureNs()}, which for a {@code Listener}'s frames is {@link System#nanoTime()}.
     */
    public long schedule(Frame frame, long nowNs) {
        long mediaNs = frame.mediaUs() * 1000;
        long durationNs = frame.durationUs() * 1000L;
        long transitNs = nowNs - mediaNs;
        // A voice of a stage starts a take whenever it is again one of the loudest. What is known of its link still
        // holds.
        boolean resumes = frame.startsTake()
                && Track.is(frame.grant())
                && Math.abs(frame.captureNs() - mediaNs - originNs) < SAME_TIMELINE_NS;
        if (frames == 0
                || frame.grant() != grant
                || (frame.startsTake() && !resumes)
                || mediaNs < mediaEndNs - durationNs) {
            startTake(transitNs, nowNs);
        } else {
            remember(transitNs, nowNs);
            long skippedNs = Math.max(0, mediaNs - mediaEndNs);
            long lostNs = resumes ? 0 : Math.min(skippedNs, (frame.sequence() - sequence - 1) * durationNs);
            long pauseNs = skippedNs - lostNs;
            long surplusNs = offsetNs - wantedOffsetNs();
            long stepNs = pauseNs / 2 + durationNs / SPEED_UP_DIVISOR;
            offsetNs -= Math.max(-stepNs, Math.min(stepNs, surplusNs));
            concealedNs += lostNs + Math.max(0, transitNs - offsetNs);
            offsetNs = Math.max(offsetNs, transitNs);
        }
        grant = frame.grant();
        sequence = frame.sequence();
        mediaEndNs = mediaNs + durationNs;
        originNs = frame.captureNs() - mediaNs;
        frames++;
        offsetNs = Math.min(offsetNs, frame.captureNs() + Timing.MAX_AGE_NS - Timing.MS - mediaNs);
        long dueNs = mediaNs + offsetNs;
        if (dueNs < nowNs) {
            concealedNs += durationNs;
            return MISSED;
        } else if (frame.hasExpired(dueNs)) {
            return MISSED; // its speaker's turn is over, so there is nothing to conceal
        }
        soundEndNs = dueNs + durationNs;
        waitedNs += dueNs - nowNs;
        return dueNs;
    }

    /** For how long speech was not there when it was due: lost frames, and waits for slow ones. */
    public long concealedNs() {
        return concealedNs;
    }

    /** How long frames have waited for their turn, on average. */
    public long delayNs() {
        return frames == 0 ? 0 : waitedNs / frames;
    }

    /** Each take has its own timeline, so the delay that earlier ones built up is not carried over. */
    private void startTake(long transitNs, long nowNs) {
        quickestNs = transitNs;
        slowestNs = transitNs;
        forgetAtNs = nowNs;
        remember(transitNs, nowNs);
        offsetNs = Math.max(wantedOffsetNs(), transitNs + soundEndNs - nowNs);
    }

    private void remember(long transitNs, long nowNs) {
        if (nowNs >= forgetAtNs) {
            quickestBeforeNs = quickestNs;
            slowestBeforeNs = slowestNs;
            quickestNs = transitNs;
            slowestNs = transitNs;
            forgetAtNs = nowNs + MEMORY_NS;
        }
        quickestNs = Math.min(quickestNs, transitNs);
        slowestNs = Math.max(slowestNs, transitNs);
    }

    private long wantedOffsetNs() {
        return Math.max(
                Math.min(quickestNs, quickestBeforeNs) + reserveNs, Math.max(slowestNs, slowestBeforeNs) + MARGIN_NS);
    }
}
