package com.stagecast.relay.drill.report;

import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.scenario.Key;
import java.util.List;
import java.util.stream.Collectors;

/** A report by promise, for somebody who has not yet met its keys. */
final class Promises {
    private record Promise(String words, List<Key> keys) {
        Promise(String words, Key... keys) {
            this(words, List.of(keys));
        }
    }

    private static final List<Promise> ALL = List.of(
            new Promise("P1  Nothing acknowledged is lost", Key.LOST_ACKS),
            new Promise("P2  In order, once, unchanged", Key.OUT_OF_ORDER, Key.DUPLICATES, Key.WRONG_ROOM_OR_BYTES),
            new Promise("P3  Nothing plays after 400 ms", Key.PLAYED_LATE),
            new Promise("P4  A lost server costs <= 500 ms", Key.GAP_MS, Key.FRAMES_LOST_IN_FAULTS),
            new Promise("P5  One speaker, no fenced audio", Key.TWO_HOLDERS, Key.FENCED_FRAMES),
            new Promise("P6  p99 < 250 ms, 99.9% arrive", Key.LATENCY_P99_MS, Key.DELIVERED),
            new Promise("P7  A join is whole or absent", Key.HALF_JOINS, Key.FIRST_FRAME_S),
            new Promise("P9  No audio to the dead after 10 s", Key.STALE_SEND_S),
            new Promise("P10 Audio outlives the control plane", Key.GAP_MS_WITH_NO_CONTROL));

    private Promises() {}

    /** One line for each promise that the run put to the test. */
    static List<String> of(Report report) {
        return ALL.stream()
                .filter(promise -> promise.keys.stream().anyMatch(report.values()::containsKey))
                .map(promise -> line(promise, report))
                .toList();
    }

    private static String line(Promise promise, Report report) {
        List<Row> rows = promise.keys.stream().map(key -> Row.of(report, key)).toList();
        String values = rows.stream().map(row -> row.key() + " " + row.value()).collect(Collectors.joining(", "));
        return "%-36s %-6s %s"
                .formatted(promise.words, rows.stream().anyMatch(Row::broken) ? "BROKEN" : "kept", values);
    }
}
