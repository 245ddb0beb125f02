package com.stagecast.relay.drill.record;

import com.stagecast.relay.drill.rig.Span;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.function.Supplier;

/**
 * When the host that plays a thread's listeners stood still. To each of them that is a freeze of its own device, so the
 * time is taken off what is timed, and off nothing else. Only the host's watchdog says when that was.
 */
public final class OwnHost {
    private static final long LOOK_EVERY_NS = Timing.MS;

    private final Supplier<List<Span>> watchdog;
    private final long zeroNs;
    private List<Span> seen = List.of();
    private Outages stalls = new Outages();
    private long lastEndNs = Long.MIN_VALUE;
    private long lookedNs = Long.MIN_VALUE;

    /** The watchdog gives the stalls so far, in order. The scenario starts at {@code zeroNs} on its clock. */
    public OwnHost(Supplier<List<Span>> watchdog, long zeroNs) {
        this.watchdog = watchdog;
        this.zeroNs = zeroNs;
    }

    /** How long it stood still between two times, neither of which is in the future. */
    public long stalledNs(long fromNs, long toNs) {
        return measure(fromNs, toNs, (startNs, endNs) -> endNs - startNs);
    }

    /** The whole of each stall that touches a stretch of time. */
    public List<Reigns.Span> stalls(long fromNs, long toNs) {
        return !hasStalledSince(fromNs, toNs)
                ? List.of()
                : seen.stream()
                        .map(stall -> new Reigns.Span(stall.fromNs() - zeroNs, stall.toNs() - zeroNs))
                        .filter(stall -> stall.toNs() > fromNs)
                        .toList();
    }

    /** Measures each stall between two times, and gives the sum. */
    long measure(long fromNs, long toNs, LongBinaryOperator measure) {
        return hasStalledSince(fromNs, toNs) ? stalls.sumNs(fromNs, toNs, measure) : 0;
    }

    /** Adds the stalls between two times to a link's outages, so that a moment which both cover counts once. */
    void addTo(OwnLink link, long fromNs, long toNs) {
        if (hasStalledSince(fromNs, toNs)) {
            seen.stream()
                    .filter(stall -> stall.toNs() - zeroNs > fromNs)
                    .forEach(stall -> link.onBurst(stall.fromNs() - zeroNs, stall.toNs() - zeroNs));
        }
    }

    /** It runs for every frame, so it asks the watchdog only now and then. A thread that has itself stalled always asks. */
    private boolean hasStalledSince(long fromNs, long nowNs) {
        if (nowNs >= lookedNs + LOOK_EVERY_NS) {
            lookedNs = nowNs;
            List<Span> latest = watchdog.get();
            if (!latest.equals(seen)) {
                seen = latest;
                stalls = new Outages();
                seen.forEach(stall -> stalls.add(stall.fromNs() - zeroNs, stall.toNs() - zeroNs));
                lastEndNs = seen.getLast().toNs() - zeroNs;
            }
        }
        return lastEndNs > fromNs;
    }
}
