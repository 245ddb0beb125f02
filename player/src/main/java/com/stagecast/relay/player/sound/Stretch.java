package com.stagecast.relay.player.sound;

import com.stagecast.relay.protocol.wire.Timing;

/** Makes sound longer or shorter by one period of its pitch, which changes its pace and not its tone. */
public final class Stretch {
    private static final int SHORTEST_PERIOD = Pcm.samplesIn(5 * Timing.MS / 2);
    private static final int LONGEST_PERIOD = Pcm.samplesIn(15 * Timing.MS);

    /** Enough for the deepest voice. */
    public static final int WANTED_SAMPLES = 2 * LONGEST_PERIOD;

    /** Over half of the longest period, so that one correction never calls for its opposite. */
    public static final long TOLERANCE_NS = 8 * Timing.MS;

    /** The further off the sound is, the poorer a match will do. From here on any will. */
    private static final long URGENT_NS = 60 * Timing.MS;

    /** Two stretches that are quieter than this match, whatever their shape. */
    private static final int QUIET = 200;

    private static final int EVERY_NTH = 4;

    private Stretch() {}

    /** Moves the end of the sound towards where it should be, which is this much later. */
    public static void towards(long laterNs, Pcm pcm) {
        int period = 0;
        double best = 1 - (double) Math.abs(laterNs) / URGENT_NS;
        for (int each = SHORTEST_PERIOD; each <= Math.min(LONGEST_PERIOD, pcm.samples / 2); each++) {
            double likeness = likeness(pcm.values, each);
            if (likeness > best) {
                best = likeness;
                period = each;
            }
        }
        if (period > 0 && laterNs > 0) {
            pcm.shift(period, 2 * period);
            fade(pcm.values, period, 0, period);
        } else if (period > 0) {
            fade(pcm.values, 0, period, period);
            pcm.shift(2 * period, period);
        }
    }

    /** How alike the first two periods are, from -1 to 1. */
    private static double likeness(short[] values, int period) {
        long products = 0;
        long squares = 0;
        for (int sample = 0; sample < period; sample += EVERY_NTH) {
            for (int at = sample * Pcm.CHANNELS; at < (sample + 1) * Pcm.CHANNELS; at++) {
                long first = values[at];
                long second = values[at + period * Pcm.CHANNELS];
                products += 2 * first * second + QUIET * QUIET;
                squares += first * first + second * second + QUIET * QUIET;
            }
        }
        return (double) products / squares;
    }

    /** Has the samples at one place turn gradually into those at another. */
    private static void fade(short[] values, int place, int into, int samples) {
        for (int i = 0; i < samples * Pcm.CHANNELS; i++) {
            int at = place * Pcm.CHANNELS + i;
            int difference = values[into * Pcm.CHANNELS + i] - values[at];
            values[at] = (short) (values[at] + difference * (i / Pcm.CHANNELS) / samples);
        }
    }
}
