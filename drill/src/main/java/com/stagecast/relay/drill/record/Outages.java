package com.stagecast.relay.drill.record;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongBinaryOperator;

/** Stretches of time, in which a moment that several of them cover counts once. */
final class Outages {
    /** In order, and apart. */
    private final List<Stretch> stretches = new ArrayList<>();

    private record Stretch(long fromNs, long untilNs) {}

    void add(long fromNs, long untilNs) {
        Stretch merged = new Stretch(fromNs, untilNs);
        int index = stretches.size();
        for (; index > 0 && stretches.get(index - 1).untilNs >= merged.fromNs; index--) {
            if (stretches.get(index - 1).fromNs <= merged.untilNs) {
                Stretch other = stretches.remove(index - 1);
                merged = new Stretch(Math.min(merged.fromNs, other.fromNs), Math.max(merged.untilNs, other.untilNs));
            }
        }
        stretches.add(index, merged);
    }

    void forgetBefore(long timeNs) {
        while (!stretches.isEmpty() && stretches.getFirst().untilNs <= timeNs) {
            stretches.removeFirst();
        }
    }

    /** Measures each part that lies between two times, from its start and its end, and gives the sum. */
    long sumNs(long fromNs, long toNs, LongBinaryOperator measure) {
        long sumNs = 0;
        for (int i = 0; i < stretches.size(); i++) {
            long startNs = Math.max(fromNs, stretches.get(i).fromNs);
            long endNs = Math.min(toNs, stretches.get(i).untilNs);
            sumNs += startNs < endNs ? measure.applyAsLong(startNs, endNs) : 0;
        }
        return sumNs;
    }
}
