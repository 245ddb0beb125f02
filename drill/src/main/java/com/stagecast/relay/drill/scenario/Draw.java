package com.stagecast.relay.drill.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.server.config.Table;
import java.util.random.RandomGenerator;

/** A number that is drawn afresh for each use. */
public sealed interface Draw {
    Draw ZERO = of(0);

    static Draw of(double value) {
        return new Uniform(value, value);
    }

    static Draw read(Table in, String key) {
        return read(in, key, ZERO, 0, Table.MAX);
    }

    static Draw read(Table in, String key, Draw fallback, double min, double max) {
        JsonNode value = in.get(key);
        if (value.isMissingNode()) {
            return fallback;
        }
        if (value.isObject()) {
            return in.table(key, table -> LogNormal.read(table, Math.max(min, 1e-6), max));
        }
        if (!value.isArray()) {
            return of(in.within(key, value, min, max));
        }
        if (value.size() != 2) {
            throw in.bad(key, "must be a number, [low, high] or { median, p99, max }, not " + value);
        }
        double low = in.within(key, value.get(0), min, max);
        return new Uniform(low, in.within(key, value.get(1), low, max));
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

        private static Draw read(Table in, double min, double max) {
            in.require("median", "p99", "max");
            double median = in.within("median", in.get("median"), min, max);
            double p99 = in.within("p99", in.get("p99"), median, max);
            return new LogNormal(median, p99, in.within("max", in.get("max"), p99, max));
        }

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
