package com.stagecast.relay.drill.judge;

import com.stagecast.relay.drill.programme.Programme;
import com.stagecast.relay.drill.record.Finding;
import com.stagecast.relay.drill.record.HostRecord;
import com.stagecast.relay.drill.record.Incident;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The records of all hosts as one. Each part of the judge adds what it works out to the tally. */
final class Evidence {
    private static final long AFTERMATH_NS = Timing.SECOND;

    final Scenario scenario;
    final Programme programme;
    final Tally tally = new Tally();
    final List<Incident> incidents;
    final SortedMap<String, Long> counters = new TreeMap<>();
    final SortedMap<String, Long> cpuNsByNode = new TreeMap<>();
    final List<String> troubles = new ArrayList<>();
    final List<String> crashes = new ArrayList<>();

    /** The most by which any two hosts' clocks may differ. It is counted against the relay. */
    final long clockErrorNs;

    final int hosts;
    Finding lag = Finding.of(0);
    long listenersAcrossAHop;

    private final Map<Integer, List<Tally.OffAir>> offAirByRoom = new HashMap<>();

    Evidence(Scenario scenario, List<HostRecord> records, long clockErrorNs) {
        this.scenario = scenario;
        this.clockErrorNs = clockErrorNs;
        programme = new Programme(scenario);
        hosts = records.size();
        Map<String, Incident> byId = new LinkedHashMap<>();
        for (HostRecord record : records) {
            add(record);
            record.incidents().forEach(incident -> byId.merge(incident.id(), incident, Evidence::together));
        }
        incidents = byId.values().stream()
                .sorted(Comparator.comparingLong(Incident::startNs))
                .toList();
        tally.offAir.forEach(off ->
                offAirByRoom.computeIfAbsent(off.room(), _ -> new ArrayList<>()).add(off));
    }

    /** The latest fault or event that was on, or just over, at some moment of this stretch. */
    Optional<Incident> near(long fromNs, long toNs) {
        return incidents.reversed().stream()
                .filter(incident -> incident.overlaps(fromNs - AFTERMATH_NS, toNs))
                .findFirst();
    }

    /** Whether both faults of a second loss near this stretch found a victim in the cell. */
    boolean lostTwice(String cell, long fromNs, long toNs) {
        return programme
                .secondLosses(fromNs, toNs)
                .anyMatch(loss -> hit(loss.first(), cell) && hit(loss.second(), cell));
    }

    private boolean hit(int fault, String cell) {
        return incidents.stream()
                .filter(incident -> incident.id().equals(Incident.idOfFault(fault)))
                .flatMap(incident -> incident.victims().stream())
                .anyMatch(node -> node.startsWith(cell + "-"));
    }

    /** The incident that had put a cell out of service during this stretch. */
    Optional<Incident> failureOf(String cell, long fromNs, long toNs) {
        return incidents.reversed().stream()
                .filter(incident -> incident.failedCells().contains(cell) && incident.overlaps(fromNs, toNs))
                .findFirst();
    }

    /** How much of a stretch was speech that the room owed its listeners. */
    long owedNs(int room, long fromNs, long toNs) {
        long owedNs = programme.room(room).script().speechNs(fromNs, toNs);
        for (Tally.OffAir off : offAirByRoom.getOrDefault(room, List.of())) {
            owedNs -=
                    programme.room(room).script().speechNs(Math.max(fromNs, off.fromNs()), Math.min(toNs, off.toNs()));
        }
        return owedNs;
    }

    /** Whether a room's speaker kept the floor, and could speak, throughout a stretch. */
    boolean isOnAir(int room, long fromNs, long toNs) {
        return offAirByRoom.getOrDefault(room, List.of()).stream()
                .noneMatch(off -> off.fromNs() <= toNs && off.toNs() > fromNs);
    }

    /** Who, when and near what, for a person. */
    String describe(Finding finding) {
        if (finding.what().isEmpty()) {
            return "";
        }
        String near = near(finding.atNs(), finding.atNs())
                .map(incident -> ", %.3f s after %s".formatted((finding.atNs() - incident.startNs()) / 1e9, incident))
                .orElse("");
        return "%s (at %.3f s%s)".formatted(finding.what(), finding.atNs() / 1e9, near);
    }

    private void add(HostRecord record) {
        if (!record.play().equals(HostRecord.playOf(scenario))) {
            throw new IllegalArgumentException(
                    "a record is of " + record.play() + ", not of " + HostRecord.playOf(scenario));
        }
        tally.add(record.tally());
        troubles.addAll(record.troubles());
        crashes.addAll(record.crashes());
        record.counters().forEach((name, value) -> counters.merge(name, value, Long::sum));
        cpuNsByNode.putAll(record.cpuNsByNode());
        lag = record.lag().value() > lag.value() ? record.lag() : lag;
        record.tally().listenersByServer.forEach((server, listeners) -> {
            listenersAcrossAHop += record.cpuNsByNode().containsKey(server) ? 0 : listeners;
        });
    }

    /** Some picks are made on the victim's own host, so the others know only that the fault was due. */
    private static Incident together(Incident one, Incident other) {
        return new Incident(
                one.id(),
                one.description(),
                Math.min(one.startNs(), other.startNs()),
                Math.max(one.endNs(), other.endNs()),
                union(one.victims(), other.victims()),
                union(one.failedCells(), other.failedCells()),
                one.noControl() || other.noControl(),
                one.rollingRestart(),
                one.rejoinLimitNs());
    }

    private static List<String> union(List<String> one, List<String> other) {
        return Stream.concat(one.stream(), other.stream()).distinct().toList();
    }
}
