package com.stagecast.relay.drill.scenario;

import com.stagecast.relay.server.config.Table;
import java.util.Collection;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/** The parts into which a scenario divides its listeners. */
final class Shares {
    private Shares() {}

    static void check(Table in, String key, Collection<Double> shares) {
        double total = shares.stream().mapToDouble(Double::doubleValue).sum();
        if (!shares.isEmpty() && Math.abs(total - 1) > 0.011) {
            throw in.bad(key, "has shares that add up to " + (float) total + ", not 1");
        }
    }

    static <T> T draw(List<T> parts, ToDoubleFunction<T> share, RandomGenerator random) {
        double left = random.nextDouble();
        for (T each : parts) {
            left -= share.applyAsDouble(each);
            if (left < 0) {
                return each;
            }
        }
        return parts.getLast();
    }
}
