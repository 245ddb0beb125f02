package com.stagecast.relay.player.sound;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.Arrays;

/**
 * Adds up one block of several voices, and turns the sum down just where it would clip. It looks ahead only within the block, so it
 * adds no delay, and a lone voice with no gain comes out unchanged. It counts in whole numbers, so every platform gives the same sound.
 */
final class Sum {
    private static final int SHIFT = 24;
    static final int UNITY = 1 << SHIFT;

    /** The factor of one decibel. */
    private static final double DECIBEL = 1.1220184543019633;

    /** From one sample to the next, the limiter's gain changes by at most one part in this many: 8.7 dB in that time. */
    private static final int ATTACK = Pcm.samplesIn(2 * Timing.MS);

    private static final int RELEASE = Pcm.samplesIn(300 * Timing.MS);

    private final int[] values = new int[TrackBuffer.BLOCK * Pcm.CHANNELS];
    private final int[] most = new int[TrackBuffer.BLOCK];
    private int limiterGain = UNITY;

    /** A gain as a multiple of {@link #UNITY}. */
    static int factorOf(int gainDb) {
        double factor = UNITY;
        for (int step = 0; step < Math.abs(gainDb); step++) {
            factor = gainDb > 0 ? factor * DECIBEL : factor / DECIBEL;
        }
        return (int) factor;
    }

    /** The voice's factor glides from one value to the other within the block, since a step would click. */
    void add(short[] voice, int fromFactor, int toFactor) {
        for (int at = 0; at < values.length; at++) {
            long factor = fromFactor + (long) (toFactor - fromFactor) * at / values.length;
            values[at] += (int) ((voice[at] * factor) >> SHIFT);
        }
    }

    /** Gives the block, and begins the next. */
    void takeInto(short[] block) {
        int ahead = UNITY;
        for (int sample = most.length - 1; sample >= 0; sample--) {
            int left = values[sample * Pcm.CHANNELS];
            int right = values[sample * Pcm.CHANNELS + 1];
            int peak = Math.max(Math.max(left, -left - 1), Math.max(right, -right - 1));
            int fitting = peak <= Short.MAX_VALUE ? UNITY : (int) ((long) Short.MAX_VALUE * UNITY / (peak + 1));
            ahead = Math.min(ahead + ahead / ATTACK, fitting);
            most[sample] = ahead;
        }
        for (int at = 0; at < values.length; at++) {
            if (at % Pcm.CHANNELS == 0) {
                limiterGain = Math.min(limiterGain + limiterGain / RELEASE, most[at / Pcm.CHANNELS]);
            }
            block[at] = (short) (((long) values[at] * limiterGain) >> SHIFT);
        }
        Arrays.fill(values, 0);
    }
}
