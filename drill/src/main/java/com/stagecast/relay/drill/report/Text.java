package com.stagecast.relay.drill.report;

import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.judge.Verdict;
import com.stagecast.relay.drill.scenario.Key;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A report for a terminal. After a failure it adds what is needed to find the cause. */
final class Text {
    private static final String COLUMNS = "%-30s %14s   %-20s %s";

    private final StringBuilder out = new StringBuilder();

    private Text() {}

    static String byKey(Report report) {
        Text text = new Text();
        report.tables().forEach(text::table);
        text.line("");
        text.line(COLUMNS.formatted(
                "", "measured", "limit", report.scenario().goal().isEmpty() ? "" : "goal"));
        Row.of(report).forEach(row -> text.line(COLUMNS.formatted(row.key(), row.value(), row.limit(), row.goal())));
        return text.conclude(report);
    }

    static String byPromise(Report report) {
        Text text = new Text();
        text.line("");
        Promises.of(report).forEach(text::line);
        return text.conclude(report);
    }

    /** Numbers stand to the right of their column. */
    private void table(Report.Table table) {
        line("");
        line(table.title());
        List<String> last = table.rows().getLast();
        for (List<String> row : table.rows()) {
            StringBuilder cells = new StringBuilder();
            for (int i = 0; i < row.size(); i++) {
                int column = i;
                int width = table.rows().stream()
                        .mapToInt(each -> each.get(column).length())
                        .max()
                        .orElseThrow();
                String padding = " ".repeat(width - row.get(i).length());
                cells.append("  ").append(last.get(i).matches("[0-9.]+") ? padding + row.get(i) : row.get(i) + padding);
            }
            line(cells.toString().stripTrailing());
        }
    }

    private String conclude(Report report) {
        line("");
        for (Report.Aftermath aftermath : report.incidents()) {
            String near = aftermath.values().isEmpty() ? "" : " -> " + Row.near(aftermath);
            line("%6.1f s  %s%s".formatted(aftermath.incident().startNs() / 1e9, aftermath.incident(), near));
            if (!aftermath.lastToRejoin().isEmpty()) {
                line("          the last: " + aftermath.lastToRejoin());
            }
        }
        line("%s frames were played and checked. %s listeners had their own datagrams; %s crossed a network hop."
                .formatted(
                        Report.show(report.value(Key.DELIVERIES)),
                        Report.show(report.details().getOrDefault("listeners_with_own_datagrams", 0.0)),
                        Report.show(report.details().getOrDefault("listeners_across_a_network_hop", 0.0))));
        describeHosts(report.details());
        double soundCheck = report.details().getOrDefault("frames_in_sound_check", 0.0);
        if (soundCheck > 0) {
            line("A sound check of " + Report.show(soundCheck) + " frames came first, and was not timed.");
        }
        if (report.verdict() != Verdict.PASSED) {
            explain(report);
        }
        line("%s: %s with seed %d"
                .formatted(
                        report.verdict(),
                        report.scenario().name(),
                        report.scenario().seed()));
        return out.toString();
    }

    private void describeHosts(Map<String, Double> details) {
        if (details.containsKey("datagrams_in_trunks")) {
            line(
                    "Between hosts they travelled in trunks, which lost %s of them and took up to %s ms. Both count against the relay."
                            .formatted(
                                    Report.show(details.getOrDefault("lost_in_trunks", 0.0)),
                                    Report.show(details.getOrDefault("trunk_delay_ms", 0.0))));
        }
        double excused = details.getOrDefault(Report.EXCUSED, 0.0);
        if (excused > 0) {
            line("Stalls of the clients' hosts excused %s%% of the listener-seconds."
                    .formatted(Report.show(100 * excused)));
        }
        String steady = details.entrySet().stream()
                .filter(detail -> detail.getKey().endsWith(Report.ON_STEADY_HOSTS))
                .map(detail -> detail.getKey().replace(Report.ON_STEADY_HOSTS, " ") + Report.show(detail.getValue()))
                .collect(Collectors.joining(", "));
        if (!steady.isEmpty()) {
            line("Without the listeners of hosts that stalled: " + steady + ".");
        }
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
