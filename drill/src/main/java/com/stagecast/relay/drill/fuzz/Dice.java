package com.stagecast.relay.drill.fuzz;

import java.util.Locale;
import java.util.SplittableRandom;

/** Seeded draws, written as a scenario writes them. */
final class Dice {
    private final SplittableRandom random;

    Dice(long seed) {
        random = new SplittableRandom(seed);
    }

    boolean chance(double share) {
        return random.nextDouble() < share;
    }

    int whole(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    /** To three decimal places, so that the text says exactly what was drawn. */
    double between(double least, double most) {
        return Math.round(random.nextDouble(least, most) * 1000) / 1000.0;
    }

    /** As often between 1 and 10 as between 10 and 100, since timeouts come in every size. */
    double anySize(double least, double most) {
        return Math.round(Math.exp(random.nextDouble(Math.log(least), Math.log(most))) * 1000) / 1000.0;
    }

    String oneOf(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    static String text(double number) {
        return String.format(Locale.ROOT, "%.3f", number);
    }
}
