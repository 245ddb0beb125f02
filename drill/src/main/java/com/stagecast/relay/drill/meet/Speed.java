package com.stagecast.relay.drill.meet;

import com.stagecast.relay.drill.hosts.CoreTimes;
import com.stagecast.relay.drill.isolation.Cpus;
import com.stagecast.relay.drill.scenario.Seeds;
import com.stagecast.relay.host.linux.Affinity;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * How well a machine runs while all of its cores are busy.
 *
 * @param meanRounds how much work a core got done
 * @param leastRounds the same for the slowest core
 * @param stallMs the longest that a core stood still
 * @param stolen the share of the time that it has wanted since it came, earlier shows included, which a hypervisor took
 */
record Speed(int cores, long meanRounds, long leastRounds, long stallMs, double stolen) {
    private static final long TEST_NS = 2 * Timing.SECOND;
    private static final int STEPS_A_ROUND = 20_000;

    /** A stall this long halves a machine's score. */
    private static final double HALVING_STALL_MS = 300;

    /** Keeps the compiler from removing the work. */
    @SuppressWarnings("UnusedVariable")
    private static volatile long sink;

    private record Spin(long rounds, long stallNs) {}

    static Speed measure(CoreTimes atArrival) throws IOException {
        List<Integer> cores = Cpus.allowed().numbers();
        List<CompletableFuture<Spin>> spinning = cores.stream()
                .map(core -> CompletableFuture.supplyAsync(() -> spin(core), Thread.ofPlatform()::start))
                .toList();
        List<Spin> spins = spinning.stream().map(CompletableFuture::join).toList();
        CoreTimes spent = CoreTimes.read().since(atArrival);
        return new Speed(
                cores.size(),
                spins.stream().mapToLong(Spin::rounds).sum() / cores.size(),
                spins.stream().mapToLong(Spin::rounds).min().orElseThrow(),
                spins.stream().mapToLong(Spin::stallNs).max().orElseThrow() / Timing.MS,
                (double) spent.stolenMs() / Math.max(1, spent.stolenMs() + spent.busyMs()));
    }

    /** Higher is faster and steadier. */
    double score() {
        return (meanRounds + leastRounds) * (1 - stolen) / (1 + stallMs / HALVING_STALL_MS);
    }

    private static Spin spin(int core) {
        Affinity.keepTo(List.of(core));
        long lastNs = System.nanoTime();
        long endNs = lastNs + TEST_NS;
        long rounds = 0;
        long stallNs = 0;
        for (; lastNs < endNs; rounds++) {
            sink = round(rounds);
            long nowNs = System.nanoTime();
            stallNs = Math.max(stallNs, nowNs - lastNs);
            lastNs = nowNs;
        }
        return new Spin(rounds, stallNs);
    }

    private static long round(long seed) {
        long sum = 0;
        for (int step = 0; step < STEPS_A_ROUND; step++) {
            sum += Seeds.mix(seed + step);
        }
        return sum;
    }
}
