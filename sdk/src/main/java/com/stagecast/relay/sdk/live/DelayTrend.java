package com.stagecast.relay.sdk.live;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Fits a line to a source's latest delays, to tell whether they are level. Sound that comes in a burst counts by the burst's
 * end, which has waited least. The more the delays jitter, the more of them it needs.
 */
final class DelayTrend {
    /** A delay that changes by less than this share of the time is level: it may be a clock's error. */
    static final double LEVEL = 0.02;

    /** After a step, the slope need only be known to be under this. Most backlogs drain faster. */
    private static final double AFTER_STEP = 0.33;

    /** A source that loses more of its time than this is too slow, and has no mere breaks. */
    private static final double MOST_BREAKS = 0.2;

    /** A delay that has made no step must be level for at least this long. */
    private static final long SHORTEST_WATCH_NS = 200 * Timing.MS;

    private static final long LEAST_JITTER_NS = Timing.MS / 2;
    private static final long LEAST_STEP_NS = 5 * Timing.MS;
    private static final int MOST_BURSTS = 256;

    private final List<Burst> bursts = new ArrayList<>();
    private final long[] changesNs = new long[32];
    private long changes;
    private long jitterNs;

    enum Verdict {
        /** It is too early to say. */
        UNSURE,
        /** They seem level since their last step. */
        LEVEL_SINCE_STEP,
        /** They are level, beyond what jitter could feign. */
        LEVEL,
        /** They rise or fall. */
        SLOPED;

        boolean isLevel() {
            return this == LEVEL || this == LEVEL_SINCE_STEP;
        }
    }

    /** The verdict on the bursts from {@code first} on, whose least delay is {@code leastNs}. */
    record Fit(Verdict verdict, Burst first, long leastNs) {}

    /** Sound that was read with no wait between. Its start and its delay are those of the last of it. */
    static final class Burst {
        final long firstDelayNs;
        long startNs;
        long delayNs;
        boolean followsLoss;

        /** By how much more than jitter explains it came later than the burst before, or 0. */
        long stepNs;

        Burst(long firstDelayNs) {
            this.firstDelayNs = firstDelayNs;
        }

        /** By how much it has gained on real time. */
        long gainNs() {
            return firstDelayNs - delayNs;
        }
    }

    /** The most that jitter is expected to add to a delay. */
    long spreadNs() {
        return LEAST_STEP_NS + 4 * jitterNs;
    }

    /** Returns the step of the burst that this sound ends, if any. */
    long add(long startNs, long delayNs, boolean followsWait, boolean followsLoss) {
        long endedStepNs = 0;
        if (followsWait || bursts.isEmpty()) {
            if (bursts.size() > 1) {
                endedStepNs = latest(0).stepNs;
                learn(Math.abs(latest(0).delayNs - latest(1).delayNs));
            }
            if (bursts.size() == MOST_BURSTS) {
                bursts.remove(0);
            }
            bursts.add(new Burst(delayNs));
        }
        Burst burst = latest(0);
        burst.startNs = startNs;
        burst.delayNs = delayNs;
        burst.followsLoss |= followsLoss;
        long riseNs = bursts.size() > 1 ? delayNs - latest(1).delayNs : 0;
        burst.stepNs = riseNs > spreadNs() ? riseNs : 0;
        return endedStepNs;
    }

    /** Forgets all but the jitter. */
    void clear() {
        bursts.clear();
    }

    Burst latest(int back) {
        return bursts.get(bursts.size() - 1 - back);
    }

    /**
     * Looks back until the slope is known, or up to the last step.
     *
     * @param beginsWithStep whether the first burst of all counts as a step
     * @param mayGrow whether a rising delay is known not to be a queue
     */
    Fit fit(boolean beginsWithStep, boolean mayGrow) {
        Fit fit = fit(0, beginsWithStep, mayGrow);
        Burst last = latest(0);
        if (bursts.size() > 2
                && last.stepNs > 0
                && last.delayNs == last.firstDelayNs
                && latest(1).gainNs() > 0) {
            // A long burst begins with what looks like a step, and the bursts before it are now known to be whole.
            Fit before = fit(1, beginsWithStep, mayGrow);
            return before.verdict.isLevel() ? before : fit;
        }
        return fit;
    }

    private Fit fit(int from, boolean beginsWithStep, boolean mayGrow) {
        Line line = new Line();
        Burst last = latest(from);
        long leastNs = last.delayNs;
        boolean hasLoss = false;
        for (int back = from; ; back++) {
            Burst first = latest(back);
            leastNs = Math.min(leastNs, first.delayNs);
            line.add(first.startNs - last.startNs, first.delayNs - last.delayNs);
            double slope = line.slope();
            double error = back < 2 ? Double.POSITIVE_INFINITY : line.error(Math.max(jitterNs, LEAST_JITTER_NS));
            boolean isLong = last.startNs - first.startNs >= SHORTEST_WATCH_NS;
            if (mayGrow && isLong && slope - error > -LEVEL && slope < MOST_BREAKS) {
                return new Fit(Verdict.LEVEL, first, leastNs);
            }
            if ((isLong && error < LEVEL / 4) || back == MOST_BURSTS - 1) {
                // A queue that has filled is level too, since it loses what it cannot take.
                boolean isLevel = Math.abs(slope) < Math.max(LEVEL - error, error) && !hasLoss;
                return new Fit(isLevel ? Verdict.LEVEL : Verdict.SLOPED, first, leastNs);
            }
            boolean isOldest = back == bursts.size() - 1;
            if (first.stepNs > 0 || isOldest) {
                Verdict verdict = Verdict.UNSURE;
                if (Math.abs(slope) > LEVEL + 2 * error) {
                    verdict = Verdict.SLOPED;
                } else if ((first.stepNs > 0 || beginsWithStep)
                        && Math.abs(slope) < Math.min(LEVEL + error, AFTER_STEP - error)) {
                    verdict = Verdict.LEVEL_SINCE_STEP;
                }
                return new Fit(verdict, first, leastNs);
            }
            hasLoss |= first.followsLoss;
        }
    }

    /** The jitter is the median change from burst to burst, which pauses hardly move. */
    private void learn(long changeNs) {
        changesNs[(int) (changes++ % changesNs.length)] = changeNs;
        long[] sorted = Arrays.copyOf(changesNs, (int) Math.min(changes, changesNs.length));
        Arrays.sort(sorted);
        jitterNs = changes < 3 ? 0 : sorted[(sorted.length - 1) / 2];
    }

    /** A line of least squares. */
    private static final class Line {
        private int count;
        private double meanX;
        private double meanY;
        private double xx;
        private double xy;
        private double yy;

        void add(long x, long y) {
            double dx = x - meanX;
            double dy = y - meanY;
            count++;
            meanX += dx / count;
            meanY += dy / count;
            xx += dx * (x - meanX);
            xy += dx * (y - meanY);
            yy += dy * (y - meanY);
        }

        double slope() {
            return xx == 0 ? 0 : xy / xx;
        }

        /** Two standard errors of the slope, for points that scatter by at least {@code leastScatter}. */
        double error(long leastScatter) {
            if (xx == 0) {
                return Double.POSITIVE_INFINITY;
            }
            double variance =
                    Math.max((yy - slope() * xy) / Math.max(1, count - 2), (double) leastScatter * leastScatter);
            return 2 * Math.sqrt(variance / xx);
        }
    }
}
