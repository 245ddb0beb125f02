package com.stagecast.relay.protocol.env;

import java.util.Arrays;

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

    public void add(long value) {
        int found = Arrays.binarySearch(bounds, value);
        buckets[found < 0 ? -found - 1 : found].increment();
        sum.add(value);
    }
}
