package com.stagecast.relay.drill.report;

import com.stagecast.relay.drill.judge.Report;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The slowest hosts over the time of a run, as SVG: a row for each, darker where more was stolen, and red where it stalled. */
final class HostChart {
    private static final int MOST_HOSTS = 40;
    private static final int ROW = 14;
    private static final double LEAST_STOLEN = 0.05;

    private HostChart() {}

    static String of(Report report) {
        List<Map.Entry<String, List<Report.Slowness>>> slowest = report.slownessByHost().entrySet().stream()
                .sorted(Comparator.comparingDouble(host -> -host.getValue().stream()
                        .mapToDouble(period -> period.stalled() ? 1 : period.stolen())
                        .sum()))
                .limit(MOST_HOSTS)
                .toList();
        double width = (double) (Chart.RIGHT - Chart.LEFT) / report.timeline().size();
        StringBuilder svg = new StringBuilder(
                "<svg viewBox='0 0 %d %d' role='img'>".formatted(Chart.WIDTH, ROW * slowest.size() + 2));
        for (int row = 0; row < slowest.size(); row++) {
            svg.append("<text x='%d' y='%d' text-anchor='end'>%s</text><path class='grid' d='M%d %dH%d'/>"
                    .formatted(
                            Chart.LEFT - 6,
                            ROW * (row + 1) - 3,
                            Page.escape(slowest.get(row).getKey()),
                            Chart.LEFT,
                            ROW * (row + 1),
                            Chart.RIGHT));
            List<Report.Slowness> periods = slowest.get(row).getValue();
            for (int i = 0; i < periods.size(); i++) {
                Report.Slowness period = periods.get(i);
                if (period.stalled() || period.stolen() >= LEAST_STOLEN) {
                    svg.append(String.format(
                            Locale.ROOT,
                            "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='%s' opacity='%.2f'/>",
                            Chart.LEFT + i * width,
                            ROW * row + 1,
                            width,
                            ROW - 2,
                            period.stalled() ? "#b00020" : "#000",
                            period.stalled() ? 1 : period.stolen()));
                }
            }
        }
        return svg.append("</svg>").toString();
    }
}
