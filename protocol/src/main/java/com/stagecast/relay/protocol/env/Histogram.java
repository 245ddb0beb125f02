package com.stagecast.relay.protocol.env;

import java.util.Arrays;
import java.util.Map;

/** Counts values by the first bound that they do not exceed, in {@link Counters}. Adding one allocates nothing. */
public final class Histogram {
    /** Ends the name of a bucket's counter, whose label is its bound. It holds only its own values, not the lower ones. */
    public static final String BUCKET = "_bucket";

    public static final String SUM = "_sum";

    private final long[] bounds;
    private final Counter[] buckets;
    private final Counter sum;

    public Histogram(Counters counters, String name, long... risingBounds) {
        bounds = risingBounds.clone();
        buckets = new Counter[bounds.length + 1];
        Arrays.setAll(buckets, i -> counters.get(name + BUCKET + ":" + (i < bounds.length ? bounds[i] : "Infinity")));
        sum = counters.get(name + SUM);
    }

    /** How many of a histogram's values exceed one of its bounds, in a snapshot of the counters. */
    public static long countAbove(Map<String, Long> counters, String name, long bound) {
        String prefix = name + BUCKET + ":";
        long count = 0;
        for (Map.Entry<String, Long> each : counters.entrySet()) {
            if (each.getKey().startsWith(prefix)
                    && Double.parseDouble(each.getKey().substring(prefix.length())) > bound) {
                count += each.getValue();
            }
        }
        return count;
    }

    public void add(long value) {
        int found = Arrays.binarySearch(bounds, value);
        buckets[found < 0 ? -found - 1 : found].increment();
        sum.add(value);
    }
}
