package com.stagecast.relay.recorder.assembly;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** A set of moments, or of sequence numbers. Each span has its start and not its end. */
final class Spans {
    private final NavigableMap<Long, Long> endByStart = new TreeMap<>();

    void add(long from, long to) {
        if (from >= to) {
            return;
        }
        long start = from;
        long end = to;
        for (var met = endByStart.floorEntry(end);
                met != null && met.getValue() >= start;
                met = endByStart.floorEntry(end)) {
            start = Math.min(start, met.getKey());
            end = Math.max(end, met.getValue());
            endByStart.remove(met.getKey());
        }
        endByStart.put(start, end);
    }

    boolean contains(long moment) {
        Map.Entry<Long, Long> span = endByStart.floorEntry(moment);
        return span != null && moment < span.getValue();
    }

    /** In their order. */
    void forEach(BiConsumer<Long, Long> fromAndTo) {
        endByStart.forEach(fromAndTo);
    }

    /** The moments between two that are not in this set. */
    Spans lacking(long from, long to) {
        Spans rest = new Spans();
        long at = from;
        for (Map.Entry<Long, Long> span : endByStart.headMap(to).entrySet()) {
            rest.add(at, span.getKey());
            at = Math.max(at, span.getValue());
        }
        rest.add(at, to);
        return rest;
    }

    /** The moments from 0 on that are in both sets. */
    Spans and(Spans other) {
        Spans inEitherGap = lacking(0, Long.MAX_VALUE);
        other.lacking(0, Long.MAX_VALUE).forEach(inEitherGap::add);
        return inEitherGap.lacking(0, Long.MAX_VALUE);
    }

    long length() {
        return endByStart.entrySet().stream()
                .mapToLong(span -> span.getValue() - span.getKey())
                .sum();
    }
}
