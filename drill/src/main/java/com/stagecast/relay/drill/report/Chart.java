package com.stagecast.relay.drill.report;

import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.record.Incident;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** One value over the time of a run, as SVG: a line for each series, the limit, and a numbered band for each fault. */
final class Chart {
    static final int WIDTH = 1000;
    private static final int HEIGHT = 230;
    static final int LEFT = 70;
    static final int RIGHT = WIDTH - 15;
    private static final int TOP = 22;
    private static final int BOTTOM = HEIGHT - 26;

    /** Okabe and Ito's colours, which stay apart with any kind of colour blindness. */
    private static final List<String> COLOURS =
            List.of("#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00", "#555555");

    private final Report report;
    private final Function<Report.Moment, Map<String, Double>> values;
    private final StringBuilder svg = new StringBuilder();
    private final double runS;
    private final double step;
    private final double top;

    private Chart(Report report, Function<Report.Moment, Map<String, Double>> values) {
        this.report = report;
        this.values = values;
        runS = report.scenario().runNs() / 1e9;
        double highest = report.timeline().stream()
                .flatMap(moment -> values.apply(moment).values().stream())
                .reduce(1.0, Math::max);
        step = roundStep(highest / 4);
        top = step * Math.ceil(highest / step);
    }

    /** The limit is drawn if it is in range; NaN for none. */
    static String of(
            Report report, List<String> series, Function<Report.Moment, Map<String, Double>> values, double limit) {
        Chart chart = new Chart(report, values);
        chart.add("<svg viewBox='0 0 %d %d' role='img'>", WIDTH, HEIGHT);
        chart.drawIncidents();
        chart.drawAxes(limit);
        for (int i = 0; i < series.size(); i++) {
            chart.drawSeries(series.get(i), colour(i));
        }
        return chart.svg.append("</svg>").toString();
    }

    static String colour(int series) {
        return COLOURS.get(series % COLOURS.size());
    }

    private void drawIncidents() {
        for (int i = 0; i < report.incidents().size(); i++) {
            Incident incident = report.incidents().get(i).incident();
            double from = x(incident.startNs() / 1e9);
            double width = Math.max(1, x(incident.endNs() / 1e9) - from);
            add("<rect class='fault' x='%.1f' y='%d' width='%.1f' height='%d'>", from, TOP, width, BOTTOM - TOP);
            add("<title>%s</title></rect>", Page.escape(incident.toString()));
            add("<path class='start' d='M%.1f %dV%d'/>", from, TOP - 4, BOTTOM);
            add("<text x='%.1f' y='%d' text-anchor='middle'>%d</text>", from, TOP - 8, i + 1);
        }
    }

    private void drawAxes(double limit) {
        for (int i = 0; i <= Math.round(top / step); i++) {
            double value = i * step;
            add("<path class='grid' d='M%d %.1fH%d'/>", LEFT, y(value), RIGHT);
            add("<text x='%d' y='%.1f' text-anchor='end'>%s</text>", LEFT - 6, y(value) + 4, Report.show(value));
        }
        double timeStep = Math.max(1, roundStep(runS / 12));
        for (int i = 0; i * timeStep <= runS; i++) {
            add("<text x='%.1f' y='%d' text-anchor='middle'>%.0f s</text>", x(i * timeStep), BOTTOM + 17, i * timeStep);
        }
        if (limit <= top) {
            add("<path class='limit' d='M%d %.1fH%d'/>", LEFT, y(limit), RIGHT);
        }
    }

    /** Each value is level across its period, and a period with none leaves a hole. */
    private void drawSeries(String name, String colour) {
        add("<path fill='none' stroke-width='1.5' stroke='%s' d='", colour);
        double fromS = 0;
        boolean joined = false;
        for (Report.Moment moment : report.timeline()) {
            Double value = values.apply(moment).get(name);
            if (value != null) {
                add("%s%.1f %.1fH%.1f", joined ? "L" : "M", x(fromS), y(value), x(moment.atS()));
            }
            joined = value != null;
            fromS = moment.atS();
        }
        add("'><title>%s</title></path>", Page.escape(name));
    }

    private double x(double seconds) {
        return LEFT + (RIGHT - LEFT) * Math.min(1, seconds / runS);
    }

    private double y(double value) {
        return BOTTOM - (BOTTOM - TOP) * value / top;
    }

    /** The least of 1, 2 or 5 times a power of ten that is not under this. */
    private static double roundStep(double least) {
        double power = Math.pow(10, Math.floor(Math.log10(least)));
        double factor = least / power;
        return power * (factor <= 1 ? 1 : factor <= 2 ? 2 : factor <= 5 ? 5 : 10);
    }

    @SuppressWarnings("AnnotateFormatMethod") // the annotation would be the module's only use of its library
    private void add(String format, Object... arguments) {
        svg.append(String.format(Locale.ROOT, format, arguments));
    }
}
