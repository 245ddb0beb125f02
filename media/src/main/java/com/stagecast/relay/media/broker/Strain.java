package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/**
 * Measures how well this broker keeps up, for the registry. What it sheds shows that only under load. A spare has none, so it
 * shows its machine's speed by how often its timers are late.
 */
final class Strain {
    private static final long SLICE_NS = 200 * Timing.MS;
    private static final int SLICES = 8;

    /** Far more than a sound machine takes to wake a thread. */
    private static final long LATE_NS = Timing.MS;

    private final Counter admitted;
    private final LongAdder shed = new LongAdder();
    private final Slice[] slices = new Slice[SLICES];
    private int nextSlice;
    private long sliceEndsNs;
    private long admittedBefore;
    private long dueNs = Long.MAX_VALUE;
    private int timers;
    private int lateTimers;
    private FenceMessage.Strain report = new FenceMessage.Strain(false, 0);

    /** @param excess above 0 if over a third of the audio was shed */
    private record Slice(long excess, int timers, int lateTimers) {}

    Strain(Env env) {
        admitted = env.counters().get("frames_admitted_total");
        Arrays.fill(slices, new Slice(0, 0, 0));
    }

    FenceMessage.Strain report() {
        return report;
    }

    /** For any thread. Only audio that would have been admitted counts. */
    void onShed(Flow flow) {
        if (flow.patienceNs > Triage.WITHOUT_FLOOR_NS) {
            shed.increment();
        }
    }

    void onTick(long nowNs) {
        if (nowNs >= dueNs) {
            timers++;
            lateTimers += nowNs - dueNs > LATE_NS ? 1 : 0;
        }
        if (nowNs >= sliceEndsNs) {
            sliceEndsNs = nowNs + SLICE_NS;
            endSlice();
        }
    }

    /** Takes the time for which the next tick is asked. */
    void awaitTick(long nextNs, long nowNs) {
        dueNs = nextNs > nowNs ? nextNs : Long.MAX_VALUE;
    }

    /** The worst slice is left out, since one pause of any length sheds its backlog at once, and says nothing of what comes next. */
    private void endSlice() {
        long admittedNow = admitted.value();
        slices[nextSlice] = new Slice(2 * shed.sumThenReset() - (admittedNow - admittedBefore), timers, lateTimers);
        nextSlice = (nextSlice + 1) % SLICES;
        admittedBefore = admittedNow;
        timers = 0;
        lateTimers = 0;
        long excess = Arrays.stream(slices)
                .mapToLong(Slice::excess)
                .sorted()
                .limit(SLICES - 1)
                .sum();
        int late = Arrays.stream(slices).mapToInt(Slice::lateTimers).sum();
        int all = Arrays.stream(slices).mapToInt(Slice::timers).sum();
        report = new FenceMessage.Strain(excess > 0, 100 * late / Math.max(1, all));
    }
}
