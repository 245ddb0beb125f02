package com.stagecast.relay.drill.hosts;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.hosts.HostMeter.Sample;
import com.stagecast.relay.drill.judge.HostSilences;
import com.stagecast.relay.drill.judge.HostSilences.Kind;
import com.stagecast.relay.drill.judge.HostSilences.Silence;
import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.judge.Report.Table;
import com.stagecast.relay.drill.programme.Programme;
import com.stagecast.relay.drill.record.Histograms;
import com.stagecast.relay.drill.record.HostRecord;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Where the time went: how long each phase took on each host, and why the last were last. None of it decides anything. */
final class TimeTables {
    /** A host is slow while this share of its cores is stolen, and short of cores while as many threads wait for one. */
    private static final double SLOW_SHARE = 0.25;

    private static final long LONG_GAP_NS = 250 * Timing.MS;

    private final Plan plan;
    private final Programme programme;
    private final Map<String, HostLog> logs;
    private final Map<String, HostRecord> records;
    private final Map<String, Node> nodes;
    private final Tally tally;
    private final List<Phase> phases;
    private final List<Heard> silences = new ArrayList<>();

    private record Heard(String host, Silence silence) {}

    TimeTables(Plan plan, Report report, Map<String, HostLog> logs, Map<String, HostRecord> records) {
        this.plan = plan;
        this.logs = logs;
        this.records = records;
        programme = new Programme(plan.scenario());
        nodes = plan.allNodes(_ -> Address.ipv4(0, 0)).stream().collect(Collectors.toMap(Node::name, node -> node));
        HostSilences all = new HostSilences(plan.scenario(), List.copyOf(records.values()));
        tally = all.tally();
        phases = Phase.of(report, tally, programme);
        records.forEach((host, record) -> all.of(record).forEach(silence -> silences.add(new Heard(host, silence))));
    }

    List<Table> tables() {
        CoreTable cores = new CoreTable(plan, logs, phases, programme.periodNs());
        return List.of(byHost(), singles(), cores.table(), longGaps(), cores.joins());
    }

    private Table byHost() {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("phase", "each host's longest", "half", "90%", "last", "the last, and why"));
        for (Phase phase : phases) {
            String title = "%s from %d s: %s"
                    .formatted(phase.name(), phase.from() * programme.periodNs() / Timing.SECOND, phase.what());
            for (Kind kind : Kind.values()) {
                List<Heard> worst = worstOfEachHost(phase, kind);
                if (!worst.isEmpty()) {
                    String measure = switch (kind) {
                        case JOIN -> "wait for a first frame";
                        case GAP -> "gap on a clean link";
                        case REJOIN -> "wait after its cell failed";
                    };
                    rows.add(List.of(
                            title,
                            measure,
                            at(worst, 50),
                            at(worst, 90),
                            at(worst, 100),
                            explain(worst.getLast(), phase)));
                    title = "";
                }
            }
        }
        return new Table("When the listeners' hosts had finished, ms", rows);
    }

    /** The shortest first. A fault's silence begins with a frame from just before the fault. */
    private List<Heard> worstOfEachHost(Phase phase, Kind kind) {
        Comparator<Heard> byLength = Comparator.comparingLong(heard -> heard.silence.lengthNs());
        Map<String, Heard> worst = new TreeMap<>();
        for (Heard heard : silences) {
            Silence silence = heard.silence;
            long atNs = Math.min(silence.toNs(), silence.fromNs() + (kind == Kind.JOIN ? 0 : Timing.MAX_AGE_NS));
            if (silence.kind() == kind && phase.has(programme.periodAt(atNs))) {
                worst.merge(heard.host, heard, BinaryOperator.maxBy(byLength));
            }
        }
        return worst.values().stream().sorted(byLength).toList();
    }

    private static String at(List<Heard> sorted, int percent) {
        return millis((double) sorted.get(Math.ceilDiv(percent * sorted.size(), 100) - 1)
                .silence
                .lengthNs());
    }

    private String explain(Heard last, Phase phase) {
        Silence silence = last.silence;
        List<String> causes = new ArrayList<>();
        Node server = nodes.get(silence.who().server());
        if (server != null) {
            if (phase.victims().contains(server.name())) {
                causes.add("the fault hit its server");
            }
            addTroubles(causes, server.machine(), silence);
        }
        addTroubles(causes, last.host, silence);
        long lagNs = periodsOf(silence)
                .mapToLong(period -> Objects.requireNonNull(records.get(last.host))
                        .tally()
                        .lagNs
                        .getOrDefault(period, 0L))
                .max()
                .orElse(0);
        if (lagNs >= StallWatch.STALL_NS) {
            causes.add("its clients ran " + millis((double) lagNs) + " ms behind");
        }
        return "%s %s: %s"
                .formatted(
                        last.host,
                        server == null ? "with no seat" : "on " + server.name(),
                        causes.isEmpty() ? "neither host was slow" : String.join("; ", causes));
    }

    private void addTroubles(List<String> causes, String host, Silence silence) {
        double stolen = most(host, silence, sample -> coresOf(sample.cores().stolenMs()));
        double waiting = most(
                host,
                silence,
                sample -> coresOf(sample.threads().values().stream()
                        .mapToLong(ThreadMeter.Use::waitMs)
                        .sum()));
        double lateNs = most(host, silence, Sample::lateNs);
        if (isMuch(stolen, host)) {
            causes.add("%s had %.1f cores stolen".formatted(host, stolen));
        } else if (isMuch(waiting, host)) {
            causes.add("%s had %.1f threads waiting for a core".formatted(host, waiting));
        }
        if (lateNs >= StallWatch.STALL_NS) {
            causes.add("%s stalled for %s ms".formatted(host, millis(lateNs)));
        }
    }

    private Table singles() {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("", "typical", "slowest 1%", "of"));
        Map<String, Histogram> latencies = new TreeMap<>();
        nodes.values().stream()
                .filter(node -> tally.cells.containsKey(node.cell()) && node.has(Role.VOICE))
                .collect(Collectors.toMap(Node::cell, Node::region, (first, _) -> first))
                .forEach((cell, region) -> Stream.of("capture to play", "capture to play in " + region)
                        .forEach(name -> latencies
                                .computeIfAbsent(name, _ -> Histograms.withDigits(2))
                                .add(tally.cell(cell).latency)));
        latencies.forEach((name, times) -> addSingle(rows, name, times));
        tally.singleWaits.forEach((name, times) -> addSingle(rows, name, times));
        addSingle(rows, "a call to the registry", tally.controlCalls);
        return new Table("Single frames, joins and calls, ms", rows);
    }

    private static void addSingle(List<List<String>> rows, String name, Histogram times) {
        if (times.getTotalCount() > 0) {
            rows.add(List.of(
                    name,
                    millis((double) times.getValueAtPercentile(50)),
                    millis((double) times.getValueAtPercentile(99)),
                    Long.toString(times.getTotalCount())));
        }
    }

    private Table longGaps() {
        List<Silence> gaps = silences.stream()
                .map(Heard::silence)
                .filter(gap -> gap.kind() == Kind.GAP && gap.lengthNs() > LONG_GAP_NS)
                .toList();
        long onSlow = gaps.stream()
                .filter(gap -> {
                    Node server = nodes.get(gap.who().server());
                    return server != null
                            && isMuch(
                                    most(
                                            server.machine(),
                                            gap,
                                            sample -> coresOf(sample.cores().stolenMs())),
                                    server.machine());
                })
                .count();
        List<Boolean> areSlow = plan.hosts().taking(HostList.Duty.VOICE).stream()
                .flatMap(host -> samplesOf(host.name()).stream()
                        .map(sample -> isMuch(coresOf(sample.cores().stolenMs()), host.name())))
                .toList();
        return new Table(
                "Voice hosts with a quarter of their cores stolen",
                List.of(
                        List.of("", "on such a host", "of"),
                        List.of(
                                "gaps over 250 ms, the longest of each host, cell and period",
                                "" + onSlow,
                                "" + gaps.size()),
                        List.of(
                                "periods of the voice hosts",
                                "" + Collections.frequency(areSlow, true),
                                "" + areSlow.size())));
    }

    private double most(String host, Silence silence, ToDoubleFunction<Sample> value) {
        List<Sample> samples = samplesOf(host);
        return periodsOf(silence)
                .filter(period -> period < samples.size())
                .mapToDouble(period -> value.applyAsDouble(samples.get(period)))
                .max()
                .orElse(0);
    }

    private List<Sample> samplesOf(String host) {
        HostLog log = logs.get(host);
        return log == null ? List.of() : log.periods();
    }

    private IntStream periodsOf(Silence silence) {
        return IntStream.rangeClosed(programme.periodAt(silence.fromNs()), programme.periodAt(silence.toNs()));
    }

    private boolean isMuch(double cores, String host) {
        return cores >= SLOW_SHARE * plan.hosts().host(host).cores();
    }

    private double coresOf(long msInAPeriod) {
        return (double) (msInAPeriod * Timing.MS) / programme.periodNs();
    }

    private static String millis(double ns) {
        return Long.toString(Math.round(ns / 1e6));
    }
}
