package com.stagecast.relay.drill.report;

import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.judge.Verdict;
import java.util.Map;
import java.util.stream.Collectors;

/** A report for a terminal. After a failure it adds what is needed to find the cause. */
final class Text {
    private static final String COLUMNS = "%-30s %14s   %-20s %s";

    private final StringBuilder out = new StringBuilder();

    private Text() {}

    static String of(Report report) {
        Text text = new Text();
        text.line("");
        text.line(COLUMNS.formatted(
                "", "measured", "limit", report.scenario().goal().isEmpty() ? "" : "goal"));
        Row.of(report).forEach(row -> text.line(COLUMNS.formatted(row.key(), row.value(), row.limit(), row.goal())));
        text.line("");
        for (Report.Aftermath aftermath : report.incidents()) {
            text.line("%6.1f s  %s -> %s"
                    .formatted(aftermath.incident().startNs() / 1e9, aftermath.incident(), Row.near(aftermath)));
        }
        text.line("%s listeners had their own datagrams, and %s of them crossed a network hop."
                .formatted(
                        Report.show(report.details().getOrDefault("listeners_with_own_datagrams", 0.0)),
                        Report.show(report.details().getOrDefault("listeners_across_a_network_hop", 0.0))));
        if (report.verdict() != Verdict.PASSED) {
            text.explain(report);
        }
        text.line("%s: %s with seed %d"
                .formatted(
                        report.verdict(),
                        report.scenario().name(),
                        report.scenario().seed()));
        return text.out.toString();
    }

    private void explain(Report report) {
        line("");
        report.witnesses().forEach((key, witnesses) -> {
            if (key.isViolation()) {
                witnesses.forEach(witness -> line(key.word() + ": " + witness));
            }
        });
        String drops = report.counters().entrySet().stream()
                .filter(counter -> counter.getKey().contains("dropped"))
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(12)
                .map(counter -> counter.getKey().replace("dropped_total:", "") + " " + counter.getValue())
                .collect(Collectors.joining(", "));
        line("The relay's own count of drops: " + (drops.isEmpty() ? "none" : drops));
        line("");
        report.problems().forEach(problem -> line("- " + problem));
    }

    private void line(String text) {
        out.append(text.stripTrailing()).append('\n');
    }
}
