package com.stagecast.relay.drill.report;

import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.scenario.Key;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One key of a report as a person reads it. The limit and the goal are empty if the scenario sets none. */
record Row(String key, String value, String limit, String goal, boolean broken) {
    /** The keys that were measured, or that the scenario asks about. */
    static List<Row> of(Report report) {
        return Arrays.stream(Key.values())
                .map(key -> of(report, key))
                .filter(row ->
                        !row.limit.isEmpty() || !row.goal.isEmpty() || !row.value.equals(Report.show(Double.NaN)))
                .toList();
    }

    /** What listeners heard near a fault, as in {@code gap_ms 81.2, frames_lost_in_faults 3}. */
    static String near(Report.Aftermath aftermath) {
        return String.join(
                ", ",
                aftermath.values().entrySet().stream()
                        .map(entry -> entry.getKey().word() + " " + Report.show(entry.getValue()))
                        .toList());
    }

    static Row of(Report report, Key key) {
        double value = report.value(key);
        Double limit = report.scenario().limits().get(key);
        return new Row(
                key.word(),
                Report.show(value),
                against(key, value, limit, "BROKEN"),
                against(key, value, report.scenario().goal().get(key), "missed"),
                limit != null && Report.breaks(key, value, limit));
    }

    private static String against(Key key, double value, @Nullable Double limit, String ifBroken) {
        if (limit == null) {
            return "";
        }
        String outcome = Double.isNaN(value) ? "" : Report.breaks(key, value, limit) ? " " + ifBroken : " met";
        return (key.isLowerLimit() ? ">= " : "<= ") + Report.show(limit) + outcome;
    }
}
