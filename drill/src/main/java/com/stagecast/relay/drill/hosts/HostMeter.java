package com.stagecast.relay.drill.hosts;

import com.stagecast.relay.drill.access.AccessNetwork;
import com.stagecast.relay.drill.access.AccessNetwork.Traffic;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.host.Loop;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** What the rig and the nodes cost on one host, and how well it runs, in each period of the scenario. It is the director's. */
final class HostMeter {
    static final List<String> JOIN_COUNTERS = List.of(
            "joins_total",
            "join_wait_us_total:queue",
            "join_wait_us_total:token",
            "join_wait_us_total:directory",
            "locates_total",
            "dropped_total:busy",
            "admission_ms_total:slow",
            "covers_total");

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final List<Swarm> swarms;
    private final @Nullable AccessNetwork access;
    private final StallWatch stalls;
    private final long[] clientThreads;
    private final long[] trunkThreads;
    private final HostRig rig;
    private final List<CompletableFuture<Sample>> samples = new ArrayList<>();

    // Reading every thread takes milliseconds, for which a fault must not wait.
    private final Executor reader = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("meter").daemon().factory());
    private final ThreadMeter threadMeter;
    private CoreTimes coresBefore = CoreTimes.read();

    /**
     * The times in nanoseconds of threads, and the counts, are totals so far. The rest are for the period that ends here.
     *
     * @param busy the share of the host's cores
     * @param datagrams that simulated clients received
     * @param lateNs the latest that a thread of the {@link StallWatch} woke
     * @param sent frames, by the voice servers here
     * @param joinCounts their {@link #JOIN_COUNTERS}
     */
    record Sample(
            double busy,
            long clientsNs,
            long trunksNs,
            long datagrams,
            Traffic traffic,
            long trunkDelayNs,
            long lateNs,
            long sent,
            long sentByStandbys,
            Map<String, Long> joinCounts,
            CoreTimes cores,
            Map<String, ThreadMeter.Use> threads) {}

    HostMeter(HostRig rig, List<Swarm> swarms, @Nullable AccessNetwork access, StallWatch stalls) throws IOException {
        this.rig = rig;
        threadMeter = new ThreadMeter(rig::nodes);
        this.swarms = swarms;
        this.access = access;
        this.stalls = stalls;
        clientThreads = idsOf(swarms);
        trunkThreads = idsOf(access == null ? List.of() : access.threads());
    }

    /** One for the scenario's start, and one for the end of each period. */
    List<Sample> samples() {
        return samples.stream().map(CompletableFuture::join).toList();
    }

    void sample() {
        long sent = rig.total("voice.deliveries_total");
        long sentByStandbys = rig.total("voice.standby_deliveries_total");
        Map<String, Long> joinCounts = new TreeMap<>();
        JOIN_COUNTERS.forEach(name -> joinCounts.put(name, rig.total("voice." + name)));
        samples.add(CompletableFuture.supplyAsync(
                () -> new Sample(
                        Math.round(100 * system.getCpuLoad()) / 100.0,
                        cpuNs(clientThreads),
                        cpuNs(trunkThreads),
                        swarms.stream().mapToLong(Swarm::received).sum(),
                        access == null ? Traffic.NONE : access.traffic(),
                        access == null ? 0 : access.takeWorstDelayNs(),
                        stalls.takeWorstNs(),
                        sent,
                        sentByStandbys,
                        joinCounts,
                        takeCoreTimes(),
                        threadMeter.take()),
                reader));
    }

    private CoreTimes takeCoreTimes() {
        try {
            CoreTimes earlier = coresBefore;
            coresBefore = CoreTimes.read();
            return coresBefore.since(earlier);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long cpuNs(long[] ids) {
        return Arrays.stream(ids).map(threads::getThreadCpuTime).sum();
    }

    private static long[] idsOf(List<? extends Loop> loops) {
        return loops.stream().mapToLong(Loop::threadId).toArray();
    }
}
