package com.stagecast.relay.drill.judge;

import com.stagecast.relay.drill.programme.Script;
import com.stagecast.relay.drill.record.CellTally;
import com.stagecast.relay.drill.record.ClientTally;
import com.stagecast.relay.drill.record.Histograms;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.record.Tally.Sum;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.server.config.Spelling;
import java.util.LinkedHashMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Judges how much arrived, how soon, and at what cost. */
final class Delivery {
    private static final String CROSSINGS = "broker.frames_sent_total";
    private static final String SENT = "voice.deliveries_total";
    private static final String SENT_BY_STANDBYS = "voice.standby_deliveries_total";

    private final Evidence evidence;
    private final Tally tally;

    private Delivery(Evidence evidence) {
        this.evidence = evidence;
        tally = evidence.tally;
    }

    static void judge(Evidence evidence) {
        Delivery delivery = new Delivery(evidence);
        delivery.judgeTimes();
        delivery.judgeShares();
        delivery.judgeClients();
        delivery.judgeCost();
    }

    /** The figures of each kind of client, for the report's details. */
    static Map<String, Double> byClient(Evidence evidence) {
        Map<String, Double> figures = new LinkedHashMap<>();
        Map<String, ClientTally> kinds = new LinkedHashMap<>();
        evidence.tally.clients.forEach((client, heard) -> kinds.put(Spelling.of(client) + "_", heard));
        if (evidence.tally.mainRooms.listeners > 0) {
            kinds.put("main_rooms_", evidence.tally.mainRooms);
            figures.put("main_rooms_" + Key.HANDOFF_GAP_MS.word(), evidence.tally.mainRooms.longestHandoffGapNs / 1e6);
        }
        kinds.forEach((kind, heard) -> {
            figures.put(kind + "listeners", (double) heard.listeners);
            figures.put(kind + Key.GAP_MS.word(), heard.longestGapNs / 1e6);
            if (heard.latency.getTotalCount() > 0) {
                figures.put(kind + Key.LATENCY_P99_MS.word(), latencyMs(evidence, heard.latency, 99));
                figures.put(kind + Key.DELIVERED.word(), delivered(heard));
            }
        });
        return figures;
    }

    static double latencyMs(Evidence evidence, CellTally cell, double percentile) {
        return latencyMs(evidence, cell.latency, percentile);
    }

    private static double delivered(ClientTally heard) {
        return (double) heard.latency.getTotalCount() / (heard.latency.getTotalCount() + heard.missed);
    }

    private static double latencyMs(Evidence evidence, Histogram latency, double percentile) {
        return Histograms.millisAt(latency, percentile) + evidence.clockErrorNs / 1e6;
    }

    private void judgeTimes() {
        tally.cells.forEach((name, cell) -> {
            if (cell.latency.getTotalCount() > 0) {
                tally.measure(Key.LATENCY_P99_MS, latencyMs(evidence, cell, 99), 0, "");
            }
        });
        if (tally.controlCalls.getTotalCount() > 0) {
            tally.measure(Key.CONTROL_P99_MS, Histograms.millisAt(tally.controlCalls, 99), 0, "");
        }
        long surelyInTimeNs = Math.max(0, Timing.MAX_AGE_NS - evidence.clockErrorNs);
        long doubtful = tally.nearlyLate.getCountBetweenValues(surelyInTimeNs, Timing.MAX_AGE_NS);
        if (evidence.clockErrorNs > 0 && doubtful > 0) {
            String what = "%d frames were played closer to 400 ms than the hosts' clock error of %.2f ms"
                    .formatted(doubtful, evidence.clockErrorNs / 1e6);
            tally.count(Key.PLAYED_LATE, doubtful, 0, what);
        }
    }

    private void judgeShares() {
        long played = tally.cells.values().stream()
                .mapToLong(cell -> cell.latency.getTotalCount())
                .sum();
        long missed =
                tally.cells.values().stream().mapToLong(cell -> cell.missed).sum();
        ratio(Key.DELIVERED, played, played + missed);
        ratio(Key.DELIVERED_UNDER_OVERLOAD, tally.get(Sum.OVERLOAD_PLAYED), tally.get(Sum.OVERLOAD_OWED));
        ratio(Key.DELIVERED_IN_DIPS, tally.get(Sum.DIP_PLAYED), tally.get(Sum.DIP_OWED));
        long lossyOwed = tally.get(Sum.LOSSY_PLAYED) + tally.get(Sum.LOSSY_MISSED);
        ratio(Key.DELIVERED_OF_LINK_ALLOWS, tally.get(Sum.LOSSY_PLAYED), lossyOwed - tally.get(Sum.LOSSY_LOST_BY_LINK));
    }

    /** Each kind must keep the limits by itself. The other limits are on the worst listener anyway. */
    private void judgeClients() {
        tally.clients.forEach((client, heard) -> {
            if (heard.latency.getTotalCount() > 0) {
                String who = "the " + Spelling.of(client) + " listeners";
                tally.measure(Key.LATENCY_P99_MS, latencyMs(evidence, heard.latency, 99), 0, who);
                tally.measure(Key.DELIVERED, delivered(heard), 0, who);
            }
        });
    }

    private void judgeCost() {
        long deliveries =
                tally.cells.values().stream().mapToLong(CellTally::deliveries).sum();
        tally.counts.put(Key.DELIVERIES, deliveries);
        long datagrams =
                tally.cells.values().stream().mapToLong(CellTally::datagrams).sum();
        ratio(Key.FRAMES_PER_DATAGRAM, deliveries, datagrams);
        ratio(
                Key.STANDBY_SHARE,
                evidence.counters.getOrDefault(SENT_BY_STANDBYS, 0L),
                evidence.counters.getOrDefault(SENT, 0L));
        if (evidence.counters.containsKey(CROSSINGS)) {
            ratio(Key.CROSSINGS_PER_FRAME_PER_CELL, evidence.counters.get(CROSSINGS), framesWantedByCells());
        }
        long seatedMs = evidence.programme.periodNs()
                / Timing.MS
                * tally.seated.values().stream().mapToLong(Long::longValue).sum();
        long cpuMs = evidence.cpuNsByNode.values().stream()
                .mapToLong(ns -> ns / Timing.MS)
                .sum();
        ratio(Key.LISTENERS_PER_CORE, seatedMs, cpuMs);
    }

    /** Each room's frames, once for every cell that had a listener of it at the time. */
    private long framesWantedByCells() {
        return tally.reignsByRoom.entrySet().stream()
                        .mapToLong(room -> room.getValue().cells.values().stream()
                                .mapToLong(span -> evidence.owedNs(room.getKey(), span.fromNs(), span.toNs()))
                                .sum())
                        .sum()
                / Script.SLOT_NS;
    }

    private void ratio(Key key, long part, long whole) {
        if (whole > 0) {
            tally.measure(key, (double) part / whole, 0, "");
        }
    }
}
