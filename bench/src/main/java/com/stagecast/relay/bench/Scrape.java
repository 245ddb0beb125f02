package com.stagecast.relay.bench;

import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.local.LocalCluster;

/** What a node's metrics port answered. */
public record Scrape(String text) {
    public static Scrape of(NodeConfig node) {
        return new Scrape(LocalCluster.probe(node, "/metrics"));
    }

    /** The sum over all labels, which is 0 for a metric that is not there. */
    public double sum(String metric) {
        return sumOf(metric, "");
    }

    /** The same for the lines in which some label has this value. */
    public double sum(String metric, String value) {
        return sumOf(metric, '"' + value + '"');
    }

    private double sumOf(String metric, String part) {
        return text.lines()
                .filter(line -> line.startsWith("stagecast_" + metric + "{") && line.contains(part))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }
}
