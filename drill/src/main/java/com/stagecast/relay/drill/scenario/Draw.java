package com.stagecast.relay.drill.scenario;

import java.util.random.RandomGenerator;

/** A number that is drawn afresh for each use. */
public sealed interface Draw {
    Draw ZERO = of(0);

    static Draw of(double value) {
        return new Uniform(value, value);
    }

    double next(RandomGenerator random);

    double min();

    double max();

    /** Draws a number of seconds, and returns it in nanoseconds. */
    default long secondsAsNs(RandomGenerator random) {
        return Math.round(next(random) * 1e9);
    }

    /** Draws a number of milliseconds, and returns it in nanoseconds. */
    default long millisAsNs(RandomGenerator random) {
        return Math.round(next(random) * 1e6);
    }

    /** Written {@code [min, max]}, or as one number. */
    record Uniform(double min, double max) implements Draw {
        @Override
        public double next(RandomGenerator random) {
            return min == max ? min : min + (max - min) * random.nextDouble();
        }
    }

    /** Written {@code { median, p99, max }}. */
    record LogNormal(double median, double p99, double max) implements Draw {
        private static final double SIGMAS_AT_P99 = 2.3263;

        @Override
        public double min() {
            return 0;
        }

        @Override
        public double next(RandomGenerator random) {
            return Math.min(max, median * StrictMath.pow(p99 / median, random.nextGaussian() / SIGMAS_AT_P99));
        }
    }
}
