package com.stagecast.relay.drill.soak;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns a soak's samples into Markdown: each node's median in each quarter of the run, the load's totals, and why visits heard nothing. */
public final class Trend {
    private static final int PARTS = 4;

    private final List<Sample> samples;
    private final List<Miss> misses;
    private final int minutes;

    Trend(List<Sample> samples, List<Miss> misses) {
        this.misses = misses;
        this.samples = samples;
        minutes = samples.stream().mapToInt(Sample::minute).max().orElse(0);
        if (minutes < PARTS) {
            throw new IllegalArgumentException("a trend needs the samples of at least " + PARTS + " minutes");
        }
    }

    public static Trend read(Path folder) throws IOException {
        return new Trend(Sample.readAll(folder), Miss.readAll(folder));
    }

    public String toMarkdown() {
        StringBuilder text = new StringBuilder("Medians of the four quarters of " + minutes + " minutes:\n\n");
        text.append(row("Node", Arrays.stream(Gauge.values()).map(gauge -> gauge.heading)));
        text.append("|---".repeat(1 + Gauge.values().length)).append("|\n");
        samples.stream()
                .map(Sample::subject)
                .filter(subject -> !subject.equals(Sample.LOAD))
                .distinct()
                .forEach(node -> text.append(row(
                        Soak.VICTIMS.contains(node) ? node + " (killed)" : node,
                        Arrays.stream(Gauge.values()).map(gauge -> medians(node, gauge)))));
        text.append("\n| Load | Total |\n|---|---|\n");
        samples.stream()
                .filter(sample -> sample.subject().equals(Sample.LOAD) && sample.minute() == minutes)
                .forEach(total -> text.append(row(
                        total.measure().replace('_', ' '),
                        Stream.of(String.format(Locale.ROOT, "%,d", total.value())))));
        text.append("\n| Heard nothing | Killed just then | Last seen | Visits |\n|---|---|---|---|\n");
        misses.stream()
                .collect(Collectors.groupingBy(
                        miss -> String.join(" | ", miss.kind(), miss.relationToKills(), miss.outcome()),
                        TreeMap::new,
                        Collectors.counting()))
                .forEach((cause, count) -> text.append(row(cause, Stream.of(count.toString()))));
        return text.toString();
    }

    private String medians(String node, Gauge gauge) {
        return IntStream.range(0, PARTS)
                .mapToObj(part -> Long.toString(Math.round((double) median(node, gauge, part) / gauge.unit)))
                .collect(Collectors.joining(", "));
    }

    private long median(String node, Gauge gauge, int part) {
        long[] values = samples.stream()
                .filter(sample ->
                        sample.subject().equals(node) && sample.measure().equals(gauge.key()))
                .filter(sample -> (sample.minute() - 1) * PARTS / minutes == part)
                .mapToLong(Sample::value)
                .sorted()
                .toArray();
        return values[values.length / 2];
    }

    private static String row(String first, Stream<String> others) {
        return others.collect(Collectors.joining(" | ", "| " + first + " | ", " |\n"));
    }
}
