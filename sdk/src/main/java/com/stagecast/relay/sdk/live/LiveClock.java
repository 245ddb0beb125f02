package com.stagecast.relay.sdk.live;

import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.live.DelayTrend.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Dates a live source's sound, so that what has waited in a device, a pipe or a network keeps its age. Sound that is far behind
 * is held until its {@link Timeline} shows whether it follows a pause. One thread at a time may use it.
 */
public final class LiveClock<T> {
    /** A source is late once it has given only sound that cannot be sent for this long. */
    public static final long LATE_NS = Timing.SECOND;

    private final Timeline timeline;
    private final Route route;
    private final Deque<Held<T>> held = new ArrayDeque<>();
    private long lastDelayNs;
    private long lastReadNs;

    /** Whether the source gives bursts that are further apart than it is behind. */
    private boolean isBetweenBursts;

    /** When sound was last due, or came after a pause. */
    private long flowedNs;

    public record Dated<T>(T sound, long captureNs) {}

    private record Held<T>(T sound, long startNs, long delayNs) {}

    /** For a source on this host. Its first sound may have waited too, so that is held. */
    public LiveClock() {
        timeline = new Timeline(false);
        route = Route.NONE;
    }

    /** For a source across a network. Its first sound counts as fresh. */
    public LiveClock(Route route) {
        timeline = new Timeline(true);
        this.route = route;
    }

    /**
     * Takes the sound that has this timestamp, and was read just now. Returns what is to be sent, in order.
     *
     * @param mayHavePaused false if the source never pauses, or its reader has stood still. What it had ready is then of any age
     */
    public List<Dated<T>> onRead(T sound, long stampNs, long durationNs, long nowNs, boolean mayHavePaused) {
        long lastLagNs = lagNs();
        Timeline.Finding found = hold(sound, stampNs, durationNs, nowNs);
        DelayTrend.Burst first = found.first();
        long waitNs = timeline.waitNs();
        if (waitNs > 0) {
            isBetweenBursts = lastLagNs > Timeline.IN_STEP_NS && lastLagNs <= waitNs && lagNs() - lastLagNs < waitNs;
        }
        List<Dated<T>> due = new ArrayList<>();
        if (found.verdict().isLevel()) {
            // What was ready at once may be from before the pause, so the old origin dates it.
            if (!mayHavePaused) {
                takeUpTo(first.startNs, due, nowNs);
            } else if (timeline.isBacklog(first) || (found.verdict() == Verdict.LEVEL && first.stepNs == 0)) {
                takeUpTo(first.startNs - 1, due, nowNs);
            }
            timeline.riseTo(found.originNs());
        } else if (!mayHavePaused && found.verdict() == Verdict.UNSURE) {
            takeUpTo(first.startNs, due, nowNs);
        }
        boolean waitingHelps = (found.verdict() == Verdict.UNSURE || timeline.hasJustStepped()) && !isBetweenBursts;
        if (lagNs() < (waitingHelps ? Timeline.NEAR_NS + 1 : Timing.MAX_AGE_NS)) {
            takeUpTo(timeline.startNs(), due, nowNs);
        }
        return due;
    }

    /** The same for sound whose device says when it was captured. */
    public List<Dated<T>> onCaptured(T sound, long stampNs, long durationNs, long nowNs, long captureNs) {
        List<Dated<T>> due = new ArrayList<>();
        takeUpTo(timeline.startNs(), due, nowNs);
        hold(sound, stampNs, durationNs, nowNs);
        timeline.onCaptured(captureNs);
        takeUpTo(timeline.startNs(), due, nowNs);
        return due;
    }

    /** For a caller that knows that the source is behind by its own choice, and has given all that it has. */
    public List<Dated<T>> onPause(long nowNs) {
        List<Dated<T>> due = new ArrayList<>();
        if (isBehind() && timeline.burstNs() <= Timing.MAX_AGE_NS) {
            timeline.riseTo(lastDelayNs);
            takeUpTo(timeline.startNs(), due, nowNs);
        }
        return due;
    }

    /** How old the last sound was when it was read, as far as is known by now. */
    public long lagNs() {
        return timeline.originNs() == Timeline.UNKNOWN ? Long.MAX_VALUE : lastDelayNs - timeline.originNs();
    }

    /** Whether the last sound came later than its timeline says. */
    public boolean isBehind() {
        return lagNs() > Timeline.IN_STEP_NS;
    }

    /**
     * Whether to send, in place of the last sound, a packet of silence that is {@link #LATE_NS} old. Nobody hears that, but without it the
     * relay would take the source for muted, and keep its backup waiting. Of a burst, only the first sound calls for one.
     */
    public boolean isLate() {
        return timeline.waitNs() > 0 && lastReadNs - flowedNs >= LATE_NS;
    }

    private Timeline.Finding hold(T sound, long stampNs, long durationNs, long nowNs) {
        boolean isFirst = !timeline.hasBegun();
        Timeline.Finding found = timeline.add(stampNs, durationNs, nowNs, route);
        long startNs = timeline.startNs();
        lastDelayNs = nowNs - startNs;
        lastReadNs = nowNs;
        flowedNs = isFirst || timeline.waitNs() >= Timing.MAX_AGE_NS ? nowNs : flowedNs;
        held.removeIf(each -> startNs - each.startNs >= Timing.MAX_AGE_NS);
        held.add(new Held<>(sound, startNs, lastDelayNs));
        return found;
    }

    private void takeUpTo(long startNs, List<Dated<T>> due, long nowNs) {
        long originNs = timeline.originNs();
        while (!held.isEmpty() && held.element().startNs <= startNs) {
            Held<T> next = held.remove();
            long captureNs = Math.min(originNs, next.delayNs) + next.startNs;
            if (originNs != Timeline.UNKNOWN && nowNs - captureNs < Timing.MAX_AGE_NS) {
                due.add(new Dated<>(next.sound, captureNs));
                flowedNs = nowNs;
            }
        }
    }
}
