package com.stagecast.relay.core.quality;

import com.stagecast.relay.protocol.listen.QualityReport;
import java.util.Arrays;

/** A figure of a {@link QualityReport}, and the upper bounds of its histogram's buckets. The last bucket also takes all above it. A sum travels with its buckets in this order, so a change needs a level. */
@SuppressWarnings("ImmutableEnumChecker") // the bounds never leave this class
public enum Measure {
    GAP_MS(25, 50, 75, 100, 150, 200, 300, 400, 500, 750, 1000, 2000, 5000, 10_000),
    CONCEALED_PERMILLE(0, 2, 5, 10, 20, 30, 50, 100, 200, 500, 1000),
    DELAY_MS(25, 50, 75, 100, 125, 150, 175, 200, 225, 250, 300, 350, 400, 600, 1000),
    JOIN_MS(100, 200, 300, 500, 750, 1000, 1500, 2000, 3000, 5000, 10_000, 30_000);

    private final int[] bounds;

    Measure(int... bounds) {
        this.bounds = bounds;
    }

    int buckets() {
        return bounds.length;
    }

    int bound(int bucket) {
        return bounds[bucket];
    }

    boolean isIn(QualityReport report) {
        return switch (this) {
            case GAP_MS, CONCEALED_PERMILLE -> report.isOfSpeech();
            case DELAY_MS, JOIN_MS -> valueOf(report) > 0;
        };
    }

    int bucketOf(QualityReport report) {
        int found = Arrays.binarySearch(bounds, valueOf(report));
        return Math.min(found < 0 ? -found - 1 : found, bounds.length - 1);
    }

    private int valueOf(QualityReport report) {
        return switch (this) {
            case GAP_MS -> report.gapMs();
            case CONCEALED_PERMILLE -> report.concealedPermille();
            case DELAY_MS -> report.delayMs();
            case JOIN_MS -> report.joinMs();
        };
    }
}
