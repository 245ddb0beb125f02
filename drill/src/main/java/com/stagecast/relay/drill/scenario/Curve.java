package com.stagecast.relay.drill.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.server.config.Table;
import java.util.ArrayList;
import java.util.List;

/** The share of its peak that an audience has over time: straight between its points, and level outside them. */
public record Curve(List<Point> points) {
    /** One corner of the curve. */
    public record Point(long atNs, double share) {}

    /** A time for which the curve is above some share. It lasts for good if {@code toNs} is the largest long. */
    public record Span(long fromNs, long toNs) {}

    static Curve read(Table in, String key) {
        List<Point> points = new ArrayList<>();
        double lastS = 0;
        for (JsonNode point : in.list(key)) {
            if (!point.isArray() || point.size() != 2) {
                throw in.bad(key, "must be a list of [second, share of the peak], not " + point);
            }
            lastS = in.within(key + " (a second)", point.get(0), lastS, Table.MAX);
            points.add(new Point(Math.round(lastS * 1e9), in.within(key + " (a share)", point.get(1), 0, 1)));
        }
        return new Curve(points.isEmpty() ? List.of(new Point(0, 1)) : List.copyOf(points));
    }

    /** When the listener is present who stands at this height, between 0 and 1, in the audience. */
    public List<Span> above(double height) {
        List<Span> spans = new ArrayList<>();
        Point last = points.getFirst();
        long fromNs = 0;
        for (Point next : points) {
            if ((last.share > height) != (next.share > height)) {
                double part = (height - last.share) / (next.share - last.share);
                long crossingNs = last.atNs + Math.round(part * (double) (next.atNs - last.atNs));
                if (last.share > height) {
                    spans.add(new Span(fromNs, crossingNs));
                }
                fromNs = crossingNs;
            }
            last = next;
        }
        if (last.share > height) {
            spans.add(new Span(fromNs, Long.MAX_VALUE));
        }
        return spans;
    }
}
