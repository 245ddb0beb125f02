package com.stagecast.relay.server.node;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The counters of some mixers' threads. As one line of its output, it is their process's answer to a {@link MixOrder}. */
record MixReport(Map<String, Long> values) {
    static final MixReport NONE = new MixReport(Map.of());

    private static final String START = "counters";

    /** Totals add up, and a gauge shows the worst thread. */
    MixReport and(MixReport other) {
        Map<String, Long> both = new HashMap<>(values);
        other.values.forEach((name, value) -> both.merge(name, value, isTotal(name) ? Long::sum : Long::max));
        return new MixReport(both);
    }

    /** What is left of it when its process has ended. */
    MixReport totals() {
        Map<String, Long> left = new HashMap<>(values);
        left.replaceAll((name, value) -> isTotal(name) ? value : 0L);
        return new MixReport(left);
    }

    String toLine() {
        return values.entrySet().stream().map(each -> " " + each).collect(Collectors.joining("", START, ""));
    }

    /** Empty for any other line, such as the JVM's last words. */
    static Optional<MixReport> parse(String line) {
        return Optional.of(line)
                .filter(text -> text.matches(START + "( [\\w:]+=-?\\d+)*+"))
                .map(text -> new MixReport(Stream.of(text.split(" "))
                        .skip(1)
                        .map(pair -> pair.split("="))
                        .collect(Collectors.toMap(pair -> pair[0], pair -> Long.valueOf(pair[1])))));
    }

    private static boolean isTotal(String name) {
        return name.contains("_total");
    }
}
