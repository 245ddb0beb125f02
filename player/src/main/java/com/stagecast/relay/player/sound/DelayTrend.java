package com.stagecast.relay.player.sound;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;

/** Tells a delay that keeps growing from one that only jitters. */
final class DelayTrend {
    private static final long WINDOW_NS = 200 * Timing.MS;

    /** More than a slow crystal loses in half of the window. */
    private static final long TOLERANCE_NS = 2 * Timing.MS;

    private final List<Sample> samples = new ArrayList<>();

    private record Sample(long atNs, long delayNs) {}

    void add(long atNs, long delayNs) {
        samples.add(new Sample(atNs, delayNs));
        while (samples.size() > 2 && atNs - samples.get(0).atNs > WINDOW_NS) {
            samples.remove(0);
        }
    }

    /** Whether every delay in the later half of the window is above the mean of the earlier half. */
    boolean isGrowing() {
        int half = samples.size() / 2;
        long earlierNs = 0;
        long leastLaterNs = Long.MAX_VALUE;
        for (int i = 0; i < samples.size(); i++) {
            long riseNs = samples.get(i).delayNs - samples.get(0).delayNs;
            if (i < half) {
                earlierNs += riseNs;
            } else {
                leastLaterNs = Math.min(leastLaterNs, riseNs);
            }
        }
        return half > 0 && leastLaterNs > earlierNs / half + TOLERANCE_NS;
    }
}
