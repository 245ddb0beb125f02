package com.stagecast.relay.player.sound;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Dates the sound of a live source by the least delay that any has come with, so that what waited in a device or a pipe keeps its
 * age. Sound that is far behind is a backlog or follows a pause, and is held until that shows: a backlog shrinks or grows, and a source
 * that has paused keeps to real time. One thread at a time may use it.
 */
public final class LiveClock<T> {
    /** A source is late once it has given only sound that cannot be sent for this long. */
    public static final long LATE_NS = Timing.SECOND;

    private static final long NONE = Long.MIN_VALUE;
    private static final long JITTER_NS = 20 * Timing.MS;

    /** Sound that is no further behind is not held, and at worst counts as this much older than it is. */
    private static final long NEAR_NS = 100 * Timing.MS;

    /** A source that gets this far ahead of real time was still working off a backlog. */
    private static final long RUSH_NS = 3 * JITTER_NS;

    /** A backlog may come in fits and starts, so an uneven source must keep to real time for this long. */
    private static final long STEADY_NS = 200 * Timing.MS;

    /** A source's crystal may be off by one part in this many with no effect. */
    private static final int SLOW_BY = 500;

    private static final int FAST_BY = 50;

    /** A source that still outruns the fastest crystal is seen to gain within this time. */
    private static final long STEADY_AFTER_RUSH_NS = JITTER_NS / 2 * FAST_BY;

    private final Deque<Held<T>> held = new ArrayDeque<>();

    /** The delay of sound that has not waited, on the present timeline. */
    private long originNs = NONE;

    /** The same if the source has never paused, by which no sound is dated later than it was captured. */
    private long firstOriginNs = NONE;

    /** Follows the origin down no faster than a crystal could. */
    private long pacedOriginNs;

    private @Nullable Lag lag;
    private long lastStartNs;
    private long lastReadNs;
    private boolean wasFar;
    private boolean hasWaited;

    /** When sound was last due, or came after a pause. */
    private long flowedNs;

    public record Dated<T>(T sound, long captureNs) {}

    private record Held<T>(T sound, long startNs, long delayNs) {}

    /** How a source has fared since it fell behind. */
    private static final class Lag {
        final long firstNs;
        final boolean followsRush;
        final DelayTrend trend = new DelayTrend();
        long lastNs;
        long leastNs;
        long mostNs;

        // The last sound that gained on real time, when it came, and how often the reader has had to wait since.
        Held<?> gainer;
        long gainedNs;
        int waits;

        /** How long the reader last had to wait. */
        long waitNs;

        Lag(Held<?> first, boolean followsRush, long nowNs) {
            this.followsRush = followsRush;
            firstNs = first.delayNs;
            lastNs = firstNs;
            leastNs = firstNs;
            mostNs = firstNs;
            gainer = first;
            gainedNs = nowNs;
        }

        void add(Held<?> next, long waitedNs, long nowNs) {
            if (waitedNs > 0) {
                waitNs = waitedNs;
                trend.add(nowNs - waitedNs, lastNs); // the end of a burst has the least delay
            }
            lastNs = next.delayNs;
            leastNs = Math.min(leastNs, next.delayNs);
            mostNs = Math.max(mostNs, next.delayNs);
            if (next.delayNs < gainer.delayNs - JITTER_NS / 2) {
                gainer = next;
                gainedNs = nowNs;
                waits = 0;
            } else if (waitedNs > 0) {
                waits++;
            }
        }

        /** For how long it must gain nothing. The less even it has been, the more of a backlog could hide in that. */
        long proofNs(boolean isFar) {
            if (followsRush) {
                return STEADY_AFTER_RUSH_NS;
            }
            return isFar ? STEADY_NS * Math.min(mostNs - leastNs, JITTER_NS) / JITTER_NS : STEADY_NS;
        }

        boolean showsBacklogOver(long lengthNs) {
            return followsRush || firstNs - leastNs > lengthNs;
        }
    }

    /**
     * Takes the sound that starts here on the source's timeline, and was read just now. Returns what is to be sent, in order.
     *
     * @param mayHavePaused false if the source never pauses, or its reader has stood still. What it had ready is then of any age
     */
    public List<Dated<T>> onRead(T sound, long startNs, long nowNs, boolean mayHavePaused) {
        Held<T> next = new Held<>(sound, startNs, nowNs - startNs);
        long stepNs = Math.max(0, Math.min(startNs - lastStartNs, Timing.MAX_AGE_NS));
        long waitedNs = nowNs - lastReadNs >= Math.min(stepNs, JITTER_NS) / 2 ? nowNs - lastReadNs : 0;
        lastStartNs = startNs;
        lastReadNs = nowNs;
        hasWaited = waitedNs > 0;
        flowedNs = waitedNs >= Timing.MAX_AGE_NS ? nowNs : flowedNs;
        boolean rushes = originNs != NONE && follow(next.delayNs, stepNs);
        boolean isFar = !isWithin(NEAR_NS, next);
        if (isWithin(JITTER_NS, next)) {
            lag = null;
        } else if (lag == null || rushes || (isFar && !wasFar && next.delayNs - lag.mostNs > JITTER_NS)) {
            lag = new Lag(next, rushes, nowNs);
        } else {
            lag.add(next, waitedNs, nowNs);
        }
        wasFar = isFar;
        held.removeIf(each -> startNs - each.startNs >= Timing.MAX_AGE_NS);
        held.add(next);
        if (lag != null && lag.waits >= 2 && nowNs - lag.gainedNs >= lag.proofNs(isFar) && !lag.trend.isGrowing()) {
            long lastOldNs = lag.showsBacklogOver(NEAR_NS) ? lag.gainer.startNs - 1 : NONE;
            return startTimeline(lag, mayHavePaused ? lastOldNs : lag.gainer.startNs, nowNs);
        }
        List<Dated<T>> due = new ArrayList<>();
        if (lag != null && lag.leastNs <= originNs + lag.waitNs) {
            takeUpTo(startNs, due, nowNs); // waiting for the next burst would age it more than the old timeline does
        } else if (lag != null && !mayHavePaused) {
            takeUpTo(lag.gainer.startNs, due, nowNs); // no new timeline would date it
        }
        return release(due, nowNs);
    }

    /** Whether the last sound came later than its timeline says. */
    public boolean isBehind() {
        return lag != null;
    }

    /**
     * Whether to send, in place of the last sound, a packet of silence that is {@link #LATE_NS} old. Nobody hears that, but without it the
     * relay would take the source for muted, and keep its backup waiting. Of a burst, only the first sound calls for one.
     */
    public boolean isLate() {
        return hasWaited && lastReadNs - flowedNs >= LATE_NS;
    }

    /** For a caller that knows that the source is behind by its own choice, and has given all that it has. */
    public List<Dated<T>> onPause(long nowNs) {
        return lag == null || lag.showsBacklogOver(Timing.MAX_AGE_NS) ? List.of() : startTimeline(lag, NONE, nowNs);
    }

    /** Keeps to the source's crystal. Says whether the source has rushed ahead, which shows that its timeline was wrong. */
    private boolean follow(long delayNs, long stepNs) {
        // A backlog says nothing of the crystal. A timeline that slipped all through a long one would be outrun at its
        // end.
        long slipNs = lag != null && lag.showsBacklogOver(Timing.MAX_AGE_NS) ? 0 : stepNs / SLOW_BY;
        originNs = Math.min(originNs + slipNs, delayNs);
        firstOriginNs = Math.min(firstOriginNs + slipNs, delayNs);
        pacedOriginNs = Math.max(pacedOriginNs - stepNs / FAST_BY, originNs);
        boolean rushes = pacedOriginNs - originNs > RUSH_NS;
        if (rushes) {
            firstOriginNs = firstOriginNs < delayNs ? firstOriginNs : NONE;
            originNs = firstOriginNs;
            pacedOriginNs = originNs;
        }
        return rushes;
    }

    /** The sound up to {@code lastOldNs} may be from before the break, so the old timeline dates it. */
    private List<Dated<T>> startTimeline(Lag past, long lastOldNs, long nowNs) {
        List<Dated<T>> due = new ArrayList<>();
        takeUpTo(lastOldNs, due, nowNs);
        originNs = past.leastNs;
        pacedOriginNs = originNs;
        firstOriginNs = firstOriginNs == NONE ? originNs : firstOriginNs;
        lag = null;
        return release(due, nowNs);
    }

    /** Sound that is near the timeline shows that all before it belongs there too. */
    private List<Dated<T>> release(List<Dated<T>> due, long nowNs) {
        long lastNearNs = NONE;
        for (Held<T> each : held) {
            lastNearNs = isWithin(NEAR_NS, each) ? each.startNs : lastNearNs;
        }
        takeUpTo(lastNearNs, due, nowNs);
        return due;
    }

    private void takeUpTo(long startNs, List<Dated<T>> due, long nowNs) {
        while (!held.isEmpty() && held.element().startNs <= startNs) {
            Held<T> next = held.remove();
            long captureNs = Math.min(originNs, next.delayNs) + next.startNs;
            if (originNs != NONE && nowNs - captureNs < Timing.MAX_AGE_NS) {
                due.add(new Dated<>(next.sound, captureNs));
                flowedNs = nowNs;
            }
        }
    }

    private boolean isWithin(long behindNs, Held<T> sound) {
        return originNs != NONE && sound.delayNs - originNs <= behindNs;
    }
}
