package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Adds up the steps by which a stream has fallen behind. A break in capture leaves the lag level afterwards, and a queue does not. */
final class Breaks {
    private static final long LEAST_NS = 15 * Timing.MS;

    /** In a queue with jitter, a step or two can appear by chance. */
    private static final long BEYOND_CHANCE_NS = 150 * Timing.MS;

    /** The least lag of this many packets is nearly free of jitter. */
    private static final int SPAN = 4;

    /** One span before a step, and two after it. */
    private final List<Long> lagsNs = new ArrayList<>();

    private long sumNs;

    /** Takes each packet's lag, and says whether most of it came in such steps. */
    boolean explain(long lagNs) {
        lagsNs.add(lagNs);
        if (lagsNs.size() == 3 * SPAN) {
            List<Long> after = lagsNs.subList(SPAN, 3 * SPAN);
            long jitterNs = Collections.max(after) - Collections.min(after);
            long stepNs = leastOf(1) - leastOf(0);
            boolean isBreak = stepNs > Math.max(LEAST_NS, jitterNs) && Math.abs(leastOf(2) - leastOf(1)) < stepNs / 3;
            sumNs += isBreak && stepNs < BEYOND_CHANCE_NS ? stepNs : 0;
            lagsNs.subList(0, isBreak ? SPAN : 1).clear();
        }
        sumNs = Math.min(sumNs, lagNs);
        return sumNs > BEYOND_CHANCE_NS && 3 * sumNs > 2 * lagNs;
    }

    /** The stream has been dated anew, which has taken this much off its lag. */
    void onForgiven(long lagNs) {
        lagsNs.replaceAll(each -> each - lagNs);
        lagsNs.subList(0, Math.max(0, lagsNs.size() - SPAN)).clear();
        sumNs = Math.max(0, sumNs - lagNs);
    }

    private long leastOf(int span) {
        return Collections.min(lagsNs.subList(span * SPAN, (span + 1) * SPAN));
    }
}
