package com.stagecast.relay.drill.bench;

/** What a node's metrics port answered. */
record Scrape(String text) {
    /** The sum over all labels, which is 0 for a metric that is not there. */
    double sum(String metric) {
        return text.lines()
                .filter(line -> line.startsWith("stagecast_" + metric + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }
}
