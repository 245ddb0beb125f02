package com.stagecast.relay.drill.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.record.Incident;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.server.config.Spelling;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Map;

/** A report as one JSON object, with every key at its top level. One that was not measured is null. */
final class Json {
    private static final MathContext DIGITS = new MathContext(8);

    private Json() {}

    static ObjectNode of(Report report) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        json.put("name", report.scenario().name());
        json.put("about", report.scenario().about());
        json.put("seed", report.scenario().seed());
        json.put("verdict", Spelling.of(report.verdict()));
        report.problems().forEach(json.putArray("problems")::add);
        for (Key key : Key.values()) {
            put(json, key.word(), report.value(key));
        }
        putAll(json, report.details());
        limits(json.putObject("pass"), report, report.scenario().limits());
        limits(json.putObject("goal"), report, report.scenario().goal());
        ObjectNode witnesses = json.putObject("witnesses");
        report.witnesses().forEach((key, lines) -> lines.forEach(witnesses.putArray(key.word())::add));
        ObjectNode cells = json.putObject("cells");
        report.cells().forEach((name, detail) -> putAll(cells.putObject(name), detail));
        ArrayNode faults = json.putArray("faults");
        report.incidents().forEach(aftermath -> aftermath(faults.addObject(), aftermath));
        ArrayNode timeline = json.putArray("timeline");
        report.timeline().forEach(moment -> moment(timeline.addObject(), moment));
        for (Report.Table table : report.tables()) {
            ArrayNode rows = json.withObjectProperty("where_the_time_goes").putArray(table.title());
            table.rows().forEach(row -> row.forEach(rows.addArray()::add));
        }
        report.counters().forEach(json.putObject("counters")::put);
        return json;
    }

    private static void limits(ObjectNode json, Report report, Map<Key, Double> limits) {
        limits.forEach((key, limit) -> {
            ObjectNode entry = json.putObject(key.word());
            put(entry, "limit", limit);
            Double value = report.values().get(key);
            entry.put("met", value == null ? null : !Report.breaks(key, value, limit));
        });
    }

    private static void aftermath(ObjectNode json, Report.Aftermath aftermath) {
        Incident incident = aftermath.incident();
        json.put("id", incident.id()).put("what", incident.description());
        put(json, "from_s", incident.startNs() / 1e9);
        put(json, "to_s", incident.endNs() / 1e9);
        incident.victims().forEach(json.putArray("victims")::add);
        incident.failedCells().forEach(json.putArray("failed_cells")::add);
        aftermath.values().forEach((key, value) -> put(json, key.word(), value));
    }

    private static void moment(ObjectNode json, Report.Moment moment) {
        put(json, "at_s", moment.atS());
        json.put("seated", moment.seated());
        put(json, "client_lag_ms", moment.clientLagMs());
        putAll(json.putObject(Key.LATENCY_P99_MS.word()), moment.latencyP99Ms());
        putAll(json.putObject(Key.FRAMES_PER_DATAGRAM.word()), moment.framesPerDatagram());
        putAll(json.putObject("gap_ms_on_clean_links"), moment.gapMs());
        putAll(json.putObject("gap_ms_on_lossy_links"), moment.lossyGapMs());
        putAll(json.putObject(Key.REJOIN_S.word()), moment.rejoinS());
    }

    private static void putAll(ObjectNode json, Map<String, Double> values) {
        values.forEach((name, value) -> put(json, name, value));
    }

    private static void put(ObjectNode json, String name, double value) {
        if (Double.isNaN(value)) {
            json.putNull(name);
        } else if (value == Math.rint(value)) {
            json.put(name, (long) value);
        } else {
            json.put(name, new BigDecimal(value, DIGITS).doubleValue());
        }
    }
}
