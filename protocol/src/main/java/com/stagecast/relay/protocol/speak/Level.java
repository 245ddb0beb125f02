package com.stagecast.relay.protocol.speak;

/** How loud a frame is, as in RFC 6464: in whole decibels below full scale, so 0 is the loudest. */
public final class Level {
    public static final int SILENCE = 127;

    /** In place of a level, from a source that does not measure its sound. */
    public static final int UNKNOWN = -1;

    /** The factor by which one decibel changes the power. */
    private static final double DECIBEL = 1.2589254117941673;

    private static final double FULL_POWER = 32768.0 * 32768.0;

    private Level() {}

    /** The level of 16-bit samples. It takes no logarithm, which platforms round differently. */
    public static int of(short[] sound) {
        long squares = 0;
        for (short value : sound) {
            squares += value * value;
        }
        int level = 0;
        for (double next = FULL_POWER * sound.length / DECIBEL; squares <= next && level < SILENCE; next /= DECIBEL) {
            level++;
        }
        return level;
    }
}
