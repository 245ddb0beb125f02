package com.stagecast.relay.drill.hosts;

import com.stagecast.relay.drill.fault.Fault;
import com.stagecast.relay.drill.hosts.HostList.Host;
import com.stagecast.relay.drill.judge.Judge;
import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.play.Player;
import com.stagecast.relay.drill.programme.Programme;
import com.stagecast.relay.drill.record.HostRecord;
import com.stagecast.relay.drill.record.Incident;
import com.stagecast.relay.drill.rig.Span;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.TimedFault;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gathers the hosts' records for the judge, and checks that together they are one whole run of the plan. */
public final class Merger {
    /** The limits of time. Order, fencing and records are not among them, since no stall excuses those. */
    private static final List<Key> TIMED = List.of(
            Key.GAP_MS,
            Key.LATENCY_P99_MS,
            Key.DELIVERED,
            Key.DELIVERED_WORST_LISTENER,
            Key.REJOIN_S,
            Key.PLAYED_LATE,
            Key.MESSAGES_MISSED,
            Key.MESSAGE_LATENCY_P99_MS,
            Key.CAPTION_ERROR_MS,
            Key.RETAINED_WAIT_MS);

    /** Of a file that holds one host's files. */
    public static final String ARCHIVE_SUFFIX = ".zip";

    private final Plan plan;
    private final Map<String, HostLog> logs = new LinkedHashMap<>();
    private final Map<String, HostRecord> records = new LinkedHashMap<>();
    private final List<String> troubles = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();

    /** Reads the records anywhere under these folders. */
    public Merger(Plan plan, List<Path> folders) throws IOException {
        this.plan = plan;
        for (Path folder : folders) {
            readAll(folder);
        }
        if (records.isEmpty()) {
            throw new IllegalArgumentException("there is no host's record in " + folders);
        }
        for (Host host : plan.hosts().hosts()) {
            HostLog log = logs.get(host.name());
            if ((log == null || !log.played()) && !plan.hosts().outside().containsValue(host.name())) {
                troubles.add("there is no record from " + host.name());
            }
        }
        for (int number = 1; number <= plan.scenario().faults().size(); number++) {
            check(number, plan.scenario().faults().get(number - 1));
        }
        logs.values().forEach(this::noteStalls);
        records.forEach(this::noteLag);
    }

    /**
     * The verdict rests on every host, whose listeners have had its stalls taken off. If some stalled, the limits of time are given once more, as the listeners of the
     * other hosts saw them. A stall of a server's host is a fault like any other, and is never left out.
     */
    public Report report() {
        Report all = Judge.judge(plan.scenario(), records(), clockErrorNs());
        Map<String, Double> details = new LinkedHashMap<>(all.details());
        details.putAll(RigFigures.of(logs.values()));
        // The speakers' host has the record of who held the floor, without which nothing can be judged.
        String director = plan.allotment().director().name();
        List<HostRecord> steady = logs.values().stream()
                .filter(log ->
                        log.played() && (log.stalls().isEmpty() || log.host().equals(director)))
                .map(log -> records.get(log.host()))
                .toList();
        details.put("hosts_stalled", (double)
                logs.values().stream().filter(log -> !log.stalls().isEmpty()).count());
        if (steady.size() < records.size() && !steady.isEmpty()) {
            Report rest = Judge.judge(plan.scenario(), steady, clockErrorNs());
            Stream.concat(Stream.of(Key.LISTENERS_PEAK), TIMED.stream())
                    .filter(rest.values()::containsKey)
                    .forEach(key -> details.put(key.word() + Report.ON_STEADY_HOSTS, rest.value(key)));
            details.put("client_lag_ms" + Report.ON_STEADY_HOSTS, rest.details().getOrDefault("client_lag_ms", 0.0));
        }
        return all.withHosts(details, new TimeTables(plan, all, logs, records).tables(), slowness());
    }

    private Map<String, List<Report.Slowness>> slowness() {
        Map<String, List<Report.Slowness>> byHost = new TreeMap<>();
        long periodNs = new Programme(plan.scenario()).periodNs();
        logs.forEach((host, log) -> {
            List<Report.Slowness> periods = new ArrayList<>();
            for (HostMeter.Sample period : log.periods()) {
                long fromNs = Player.leadNs(plan.scenario()) + periods.size() * periodNs;
                boolean stalled = log.stalls().stream()
                        .anyMatch(stall -> stall.toNs() > fromNs && stall.fromNs() < fromNs + periodNs);
                periods.add(new Report.Slowness(period.cores().stolenShare(), stalled));
            }
            byHost.put(host, periods);
        });
        return byHost;
    }

    private void noteLag(String host, HostRecord record) {
        if (record.lag().value() >= StallWatch.STALL_NS) {
            notes.add("%s: its clients fell %.0f ms behind before %.0f s"
                    .formatted(host, record.lag().value() / 1e6, record.lag().atNs() / 1e9));
        }
    }

    private void noteStalls(HostLog log) {
        long leadNs = Player.leadNs(plan.scenario());
        log.stalls().stream()
                .max(Comparator.comparingLong(stall -> stall.toNs() - stall.fromNs()))
                .ifPresent(longest -> notes.add("%s: stalls %d, the longest %.0f ms from %.1f s"
                        .formatted(
                                log.host(),
                                log.stalls().size(),
                                (longest.toNs() - longest.fromNs()) / 1e6,
                                (longest.fromNs() - leadNs) / 1e9)));
    }

    /** The first of them carries whatever was wrong with the run as a whole, which makes it void. */
    public List<HostRecord> records() {
        List<HostRecord> all = new ArrayList<>(records.values());
        all.set(0, all.getFirst().withTroubles(troubles));
        return all;
    }

    /** The most by which the clocks of two hosts that played clients can have differed. */
    public long clockErrorNs() {
        Set<String> listening = plan.listeners().keySet();
        return logs.values().stream()
                .filter(log -> listening.contains(log.host()))
                .map(HostLog::clockErrorNs)
                .sorted(Comparator.reverseOrder())
                .limit(2)
                .reduce(0L, Long::sum);
    }

    /** When the operator's faults really happened, and which hosts stalled or fell behind. */
    public List<String> notes() {
        return notes;
    }

    private void readAll(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.sorted().toList()) {
                if (file.toString().endsWith(HostLog.SUFFIX)) {
                    read(file);
                } else if (file.toString().endsWith(ARCHIVE_SUFFIX)) {
                    try (FileSystem archive = FileSystems.newFileSystem(file)) {
                        readAll(archive.getPath("/"));
                    }
                }
            }
        }
    }

    private void read(Path file) throws IOException {
        HostLog log = HostLog.read(file);
        if (log.runId() != plan.runId(log.startMs())
                || logs.values().stream().anyMatch(other -> other.startMs() != log.startMs())) {
            throw new IllegalArgumentException(file + " is from another plan or another run");
        }
        if (logs.put(log.host(), log) != null) {
            throw new IllegalArgumentException("there are two records from " + log.host());
        }
        if (log.played()) {
            records.put(log.host(), HostRecord.read(file.resolveSibling(log.host() + HostLog.RECORD_SUFFIX)));
        }
    }

    private void check(int number, TimedFault timed) {
        String name = "fault " + number;
        String victim = plan.hosts().outside().get(number);
        if (victim != null) {
            checkOutside(name, timed, victim);
        } else if (timed.fault().target() != Fault.Target.SPEAKER) {
            Set<List<String>> picks = records.values().stream()
                    .flatMap(record -> record.incidents().stream())
                    .filter(incident ->
                            incident.id().equals(name) && !incident.victims().isEmpty())
                    .map(Incident::victims)
                    .collect(Collectors.toSet());
            if (picks.size() != 1) {
                troubles.add("%s (%s) %s"
                        .formatted(name, timed.describe(), picks.isEmpty() ? "hit nothing" : "hit each of " + picks));
            }
        }
    }

    /** The host's own clock questions went unanswered while it was cut off or stopped, which is the evidence. */
    private void checkOutside(String name, TimedFault timed, String victim) {
        long leadNs = Player.leadNs(plan.scenario());
        long fromNs = leadNs + timed.atNs();
        HostLog log = logs.get(victim);
        if (log == null) {
            notes.add(name + ": " + victim + " left no record, so the time of its loss is not known");
            if (timed.fault().kind() != Fault.Kind.DESTROY) {
                troubles.add("there is no record from " + victim);
            }
            return;
        }
        List<Span> seen = log.silences().stream()
                .filter(span -> span.toNs() > fromNs && span.fromNs() < fromNs + timed.lastsNs())
                .toList();
        if (seen.isEmpty()) {
            troubles.add(name + " was left to the operator, but " + victim + " was never out of reach in its time");
        }
        for (Span span : seen) {
            String from = log.played() ? " from %.1f s".formatted((span.fromNs() - leadNs) / 1e9) : "";
            notes.add("%s: %s was out of reach%s until %.1f s"
                    .formatted(name, victim, from, (span.toNs() - leadNs) / 1e9));
        }
    }
}
