package com.stagecast.relay.drill.hosts;

import com.stagecast.relay.drill.hosts.HostList.Duty;
import com.stagecast.relay.drill.hosts.HostList.Host;
import com.stagecast.relay.drill.hosts.HostMeter.Sample;
import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the cores of each kind of host did in each phase, from the hosts' own measurements. */
final class CoreTable {
    /** A kind of thread that never uses this share of its hosts' cores gets no row of its own. */
    private static final double LEAST_SHARE = 0.003;

    private static final double LEAST_CORES = 0.05;

    private final Plan plan;
    private final Map<String, HostLog> logs;
    private final List<Phase> phases;
    private final long periodNs;
    private final List<List<String>> rows = new ArrayList<>();

    CoreTable(Plan plan, Map<String, HostLog> logs, List<Phase> phases, long periodNs) {
        this.plan = plan;
        this.logs = logs;
        this.phases = phases;
        this.periodNs = periodNs;
    }

    Report.Table table() {
        rows.add(Stream.concat(Stream.of(""), phases.stream().map(Phase::name)).toList());
        Map<String, List<Host>> kinds = plan.hosts().hosts().stream()
                .filter(host -> logs.containsKey(host.name()))
                .collect(Collectors.groupingBy(CoreTable::kindOf, TreeMap::new, Collectors.toList()));
        new TreeMap<>(kinds).descendingMap().forEach(this::addHosts);
        add(
                "percent of frames sent by standbys",
                phase -> 100.0 * rise(phase, Sample::sentByStandbys) / Math.max(1, rise(phase, Sample::sent)));
        return new Report.Table("Cores in each phase", rows);
    }

    Report.Table joins() {
        List<List<String>> counts = new ArrayList<>();
        counts.add(
                Stream.concat(Stream.of(""), phases.stream().map(Phase::name)).toList());
        for (String name : HostMeter.JOIN_COUNTERS) {
            List<String> row = new ArrayList<>(List.of(name));
            phases.forEach(phase -> row.add(Long.toString(
                    (long) rise(phase, sample -> sample.joinCounts().getOrDefault(name, 0L)))));
            counts.add(row);
        }
        return new Report.Table("Joins at the voice servers in each phase", counts);
    }

    private static String kindOf(Host host) {
        return host.takes(Duty.VOICE)
                ? "voice"
                : host.takes(Duty.LISTENERS) ? "listeners'" : "control, core and speakers'";
    }

    private void addHosts(String kind, List<Host> hosts) {
        int cores = hosts.stream().mapToInt(Host::cores).sum();
        add("%s hosts (%d)".formatted(kind, hosts.size()), _ -> cores);
        addCores("stolen", hosts, sample -> sample.cores().stolenMs());
        addCores("idle", hosts, sample -> sample.cores().idleMs());
        addCores("idle, waiting for a disk", hosts, sample -> sample.cores().diskMs());
        SortedSet<String> names = new TreeSet<>();
        hosts.forEach(host -> logOf(host)
                .periods()
                .forEach(sample -> names.addAll(sample.threads().keySet())));
        names.stream()
                .collect(Collectors.groupingBy(
                        name -> name.substring(0, name.indexOf(':')), TreeMap::new, Collectors.toList()))
                .forEach((owner, threads) ->
                        addOwner(owner, threads, hosts, Math.max(LEAST_CORES, LEAST_SHARE * cores)));
        add(
                "  other programs and interrupts",
                phase -> Math.max(
                        0,
                        cores
                                - cores(phase, hosts, sample -> {
                                    CoreTimes times = sample.cores();
                                    return times.stolenMs()
                                            + times.idleMs()
                                            + times.diskMs()
                                            + sum(sample, names, ThreadMeter.Use::runMs);
                                })));
    }

    private void addOwner(String owner, List<String> threads, List<Host> hosts, double leastCores) {
        addCores(owner, hosts, sample -> sum(sample, threads, ThreadMeter.Use::runMs));
        addCores("  in the kernel", hosts, sample -> sum(sample, threads, ThreadMeter.Use::kernelMs));
        for (String thread : threads) {
            ToLongFunction<Sample> computing =
                    sample -> sum(sample, List.of(thread), use -> use.runMs() - use.kernelMs());
            if (phases.stream().anyMatch(phase -> cores(phase, hosts, computing) >= leastCores)) {
                addCores("  computing" + thread.substring(owner.length()), hosts, computing);
            }
        }
        addCores("  and threads waiting for a core", hosts, sample -> sum(sample, threads, ThreadMeter.Use::waitMs));
    }

    private static long sum(Sample sample, Collection<String> threads, ToLongFunction<ThreadMeter.Use> ms) {
        return threads.stream()
                .mapToLong(thread -> ms.applyAsLong(sample.threads().getOrDefault(thread, ThreadMeter.Use.NONE)))
                .sum();
    }

    private void addCores(String name, List<Host> hosts, ToLongFunction<Sample> ms) {
        add("  " + name, phase -> cores(phase, hosts, ms));
    }

    private double cores(Phase phase, List<Host> hosts, ToLongFunction<Sample> ms) {
        long totalMs = hosts.stream()
                .flatMap(
                        host -> logOf(host).periods().stream().limit(phase.to()).skip(phase.from()))
                .mapToLong(ms)
                .sum();
        return Math.max(0.0, (double) totalMs * Timing.MS / (double) ((phase.to() - phase.from()) * periodNs));
    }

    private double rise(Phase phase, ToLongFunction<Sample> total) {
        return logs.values().stream()
                .map(HostLog::samples)
                .filter(samples -> samples.size() > phase.from())
                .mapToDouble(samples -> total.applyAsLong(samples.get(Math.min(phase.to(), samples.size() - 1)))
                        - total.applyAsLong(samples.get(phase.from())))
                .sum();
    }

    private void add(String name, ToDoubleFunction<Phase> value) {
        rows.add(Stream.concat(
                        Stream.of(name),
                        phases.stream().map(phase -> String.format(Locale.ROOT, "%.1f", value.applyAsDouble(phase))))
                .toList());
    }

    private HostLog logOf(Host host) {
        return Objects.requireNonNull(logs.get(host.name()));
    }
}
