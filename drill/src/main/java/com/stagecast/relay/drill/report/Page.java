package com.stagecast.relay.drill.report;

import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.scenario.Key;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** A report as one HTML page, with no script and nothing to fetch. */
final class Page {
    private static final String HEAD = """
            <!doctype html>
            <html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
            <style>
            body { font: 15px/1.45 system-ui, sans-serif; max-width: 1000px; margin: 2em auto; padding: 0 1em; color: #1b1b1b }
            h2 { font-size: 1em; margin: 1.6em 0 0 }
            svg text { font-size: 12px; fill: #555 }
            .grid { stroke: #e2e2e2 } .start { stroke: #999; stroke-dasharray: 2 2 } .fault { fill: #888; opacity: .12 }
            .limit { stroke: #b00020; stroke-dasharray: 6 4 }
            table { border-collapse: collapse; margin-top: .5em } th { text-align: left }
            td, th { padding: .15em 1.5em .15em 0; border-bottom: 1px solid #e2e2e2; font-variant-numeric: tabular-nums }
            .PASSED { color: #00704a } .FAILED, .VOID, .broken { color: #b00020 }
            </style>
            """;

    private final Report report;
    private final StringBuilder html = new StringBuilder(HEAD);

    private Page(Report report) {
        this.report = report;
    }

    static String of(Report report) {
        Page page = new Page(report);
        page.heading();
        List<String> cells = List.copyOf(report.cells().keySet());
        page.legend(cells);
        page.chart("Longest gap of any listener on a clean link, ms", cells, Report.Moment::gapMs, Key.GAP_MS);
        page.chart("Longest gap of any listener on a lossy link, ms", cells, Report.Moment::lossyGapMs, Key.GAP_MS);
        page.chart("Longest time to hear again after a cell failed, s", cells, Report.Moment::rejoinS, Key.REJOIN_S);
        page.chart("Capture to play at p99, ms", cells, Report.Moment::latencyP99Ms, Key.LATENCY_P99_MS);
        page.chart("Frames in a datagram", cells, Report.Moment::framesPerDatagram, Key.FRAMES_PER_DATAGRAM);
        page.chart("Listeners seated", List.of("all"), at -> Map.of("all", (double) at.seated()), Key.LISTENERS_PEAK);
        page.chart(
                "Lag of the simulated clients, which is part of their gaps, ms",
                List.of("all"),
                at -> at.clientLagMs() > 0 ? Map.of("all", at.clientLagMs()) : Map.of(),
                Key.GAP_MS);
        page.hosts();
        page.tables();
        return page.html.append("</html>\n").toString();
    }

    static String escape(String text) {
        return text.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("\"", "&quot;")
                .replace("'", "&#39;");
    }

    private void heading() {
        String name = escape(report.scenario().name());
        html.append("<title>%s</title>\n<h1>%s: <span class='%s'>%s</span></h1>\n"
                .formatted(name, name, report.verdict(), report.verdict()));
        html.append("<p>%s Seed %d.</p>\n"
                .formatted(escape(report.scenario().about()), report.scenario().seed()));
        report.problems().forEach(problem -> html.append("<p class='broken'>" + escape(problem) + "</p>\n"));
    }

    private void legend(List<String> cells) {
        html.append("<p>");
        for (int i = 0; i < cells.size(); i++) {
            html.append("<span style='color:%s'>&#9632;</span> %s &nbsp; "
                    .formatted(Chart.colour(i), escape(cells.get(i))));
        }
        html.append("</p>\n");
    }

    private void chart(
            String title, List<String> series, Function<Report.Moment, Map<String, Double>> values, Key key) {
        if (report.timeline().stream().map(values).allMatch(Map::isEmpty)) {
            return;
        }
        double limit = report.scenario().limits().getOrDefault(key, Double.NaN);
        html.append("<h2>" + title + "</h2>\n" + Chart.of(report, series, values, limit) + "\n");
    }

    private void hosts() {
        if (!report.slownessByHost().isEmpty()) {
            html.append("<h2>The slowest hosts: darker where more time was stolen, and red where one stalled</h2>\n");
            html.append(HostChart.of(report) + "\n");
        }
        for (Report.Table table : report.tables()) {
            html.append("<h2>" + escape(table.title()) + "</h2>\n<table style='white-space: pre-wrap'>\n");
            for (int i = 0; i < table.rows().size(); i++) {
                row(i == 0 ? "th" : "td", false, table.rows().get(i).toArray(String[]::new));
            }
            html.append("</table>\n");
        }
    }

    private void tables() {
        html.append("<h2>Faults and events</h2>\n<table>\n");
        int number = 0;
        for (Report.Aftermath aftermath : report.incidents()) {
            String at = Report.show(Math.round(aftermath.incident().startNs() / 1e8) / 10.0) + " s";
            row(
                    "td",
                    false,
                    Integer.toString(++number),
                    at,
                    aftermath.incident().toString(),
                    Row.near(aftermath));
        }
        html.append("</table>\n<h2>Values</h2>\n<table>\n");
        row("th", false, "", "measured", "limit", "goal");
        Row.of(report).forEach(row -> row("td", row.broken(), row.key(), row.value(), row.limit(), row.goal()));
        report.details().forEach((name, value) -> row("td", false, name, Report.show(value), "", ""));
        html.append("</table>\n");
    }

    private void row(String tag, boolean broken, String... cells) {
        html.append(broken ? "<tr class='broken'>" : "<tr>");
        for (String cell : cells) {
            html.append("<" + tag + ">" + escape(cell) + "</" + tag + ">");
        }
        html.append("</tr>\n");
    }
}
