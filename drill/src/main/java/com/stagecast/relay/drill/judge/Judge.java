package com.stagecast.relay.drill.judge;

import com.stagecast.relay.drill.record.CellTally;
import com.stagecast.relay.drill.record.Finding;
import com.stagecast.relay.drill.record.HostRecord;
import com.stagecast.relay.drill.record.Incident;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.record.Tally.Sum;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.Scenario;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Turns the records of a run, from one host or many, real or simulated, into its report. */
public final class Judge {
    private final Evidence evidence;
    private final Tally tally;
    private final Silences silences;
    private final Fencing fencing;
    private final Map<String, Double> messageFigures = new LinkedHashMap<>();

    private Judge(Evidence evidence) {
        this.evidence = evidence;
        tally = evidence.tally;
        silences = new Silences(evidence);
        fencing = new Fencing(evidence);
        Delivery.judge(evidence);
        Admission.judge(evidence);
        messageFigures.putAll(new Messages(evidence).figures());
        // A missing record voids the run. What its listeners sent would look made up.
        if (tally.get(Sum.PLACES) == evidence.scenario.places()) {
            messageFigures.putAll(new Reactions(evidence).figures());
            messageFigures.putAll(new Hands(evidence).figures());
        }
    }

    /**
     * Judges a run.
     *
     * @param clockErrorNs the most by which the drill's clock may differ between any two hosts; 0 for one host
     * @throws IllegalArgumentException if a record is of another scenario or seed
     */
    public static Report judge(Scenario scenario, List<HostRecord> records, long clockErrorNs) {
        return new Judge(new Evidence(scenario, records, clockErrorNs)).report();
    }

    private Report report() {
        Map<Key, Double> values = valuesOf(tally);
        for (Key key : Key.values()) {
            if (key.isCount()) {
                values.putIfAbsent(key, 0.0);
            }
        }
        Map<Key, List<String>> witnesses = witnesses();
        Limits limits = new Limits(evidence, silences, fencing, values, witnesses);
        return new Report(
                evidence.scenario,
                limits.verdict(),
                limits.problems(),
                values,
                witnesses,
                details(),
                cells(),
                evidence.incidents.stream()
                        .map(incident -> aftermathOf(incident, silences.ofIncident(incident.id())))
                        .toList(),
                Timeline.of(evidence, silences),
                evidence.counters,
                JoinTable.of(tally),
                Map.of());
    }

    private Report.Aftermath aftermathOf(Incident incident, Tally near) {
        return new Report.Aftermath(
                incident,
                valuesOf(near),
                near.worst.getOrDefault(Key.REJOIN_S, Finding.of(0)).what());
    }

    private static Map<Key, Double> valuesOf(Tally tally) {
        Map<Key, Double> values = new EnumMap<>(Key.class);
        tally.counts.forEach((key, count) -> values.put(key, (double) count));
        tally.worst.forEach((key, finding) -> values.put(key, finding.value()));
        return values;
    }

    private Map<Key, List<String>> witnesses() {
        Map<Key, List<Finding>> findings = new EnumMap<>(tally.examples);
        tally.worst.forEach((key, finding) -> findings.put(key, List.of(finding)));
        if (silences.cleanGapMs.value() > 0) {
            findings.computeIfPresent(
                    Key.GAP_MS,
                    (_, worst) -> Stream.of(worst.getFirst(), silences.cleanGapMs)
                            .distinct()
                            .toList());
        }
        Map<Key, List<String>> witnesses = new EnumMap<>(Key.class);
        findings.forEach((key, seen) -> {
            if (!seen.getFirst().what().isEmpty()) {
                witnesses.put(key, seen.stream().map(evidence::describe).toList());
            }
        });
        return witnesses;
    }

    private Map<String, Double> details() {
        Map<String, Double> details = new LinkedHashMap<>();
        long ownDatagrams = tally.listenersByServer.values().stream().reduce(0L, Long::sum);
        details.put("hosts", (double) evidence.hosts);
        details.put("listeners_with_own_datagrams", (double) ownDatagrams);
        details.put("listeners_across_a_network_hop", (double) evidence.listenersAcrossAHop);
        details.put("listeners_never_heard", (double) tally.get(Sum.NEVER_HEARD));
        details.put("clock_error_ms", evidence.clockErrorNs / 1e6);
        details.put("client_lag_ms", evidence.lag.value() / 1e6);
        details.put(Report.EXCUSED, tally.excusedShare());
        details.put("key_exchange_wait_ms", evidence.tally.keyExchangeWaitNs / 1e6);
        details.put("gap_ms_on_clean_links", silences.cleanGapMs.value());
        details.put("first_frame_s_in_faults_or_on_lossy_links", silences.firstFrameInFaults.value());
        long lossyOwed = tally.get(Sum.LOSSY_PLAYED) + tally.get(Sum.LOSSY_MISSED);
        if (lossyOwed > 0) {
            details.put("delivered_on_lossy_links", (double) tally.get(Sum.LOSSY_PLAYED) / lossyOwed);
        }
        details.putAll(Delivery.byClient(evidence));
        details.putAll(messageFigures);
        details.put("handoffs", (double) fencing.handoffs.size());
        if (!fencing.handoffs.isEmpty()) {
            details.put("handoffs_done_in_5_s", fencing.shareDoneInTime());
            details.put(
                    "handoff_worst_ms_with_faults", fencing.handoffs.getLast().tookNs() / 1e6);
        }
        tally.servingNsByEvent.values().forEach(ns -> details.merge("new_cell_serving_s", ns / 1e9, Math::max));
        details.put("frames_in_sound_check", (double) tally.get(Sum.SOUND_CHECK_FRAMES));
        details.put("control_calls_checked", (double) tally.get(Sum.OPERATIONS_CHECKED));
        details.put("assignments_checked", (double) tally.get(Sum.ASSIGNMENTS_CHECKED));
        evidence.cpuNsByNode.forEach((node, cpuNs) -> {
            if (cpuNs > 0) {
                double cores = (double) cpuNs / evidence.scenario.runNs();
                details.merge("cores_of_" + node.replaceAll("^cell-\\d+-|-[ab]?\\d+$", ""), cores, Double::sum);
            }
        });
        return details;
    }

    private Map<String, Map<String, Double>> cells() {
        Map<String, Map<String, Double>> cells = new TreeMap<>();
        tally.cells.forEach((name, cell) -> {
            if (!name.isEmpty()) {
                cells.put(name, detailOf(name, cell));
            }
        });
        return cells;
    }

    private Map<String, Double> detailOf(String name, CellTally cell) {
        Map<String, Double> detail = new LinkedHashMap<>();
        detail.put(Key.DELIVERIES.word(), (double) cell.deliveries());
        long played = cell.latency.getTotalCount();
        if (played > 0) {
            detail.put("latency_p50_ms", Delivery.latencyMs(evidence, cell, 50));
            detail.put(Key.LATENCY_P99_MS.word(), Delivery.latencyMs(evidence, cell, 99));
            detail.put("latency_max_ms", Delivery.latencyMs(evidence, cell, 100));
            detail.put(Key.DELIVERED.word(), (double) played / (played + cell.missed));
        }
        valuesOf(silences.ofCell(name)).forEach((key, value) -> detail.put(key.word(), value));
        return detail;
    }
}
