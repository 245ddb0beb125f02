package com.stagecast.relay.player.sound;

/** Measures sound in whole decibels relative to full scale, as RFC 6464 does: from 0 down to -127 for silence. */
public final class Loudness {
    public static final int SILENCE_DBFS = -127;

    /** The factor by which one decibel changes the power. */
    private static final double DECIBEL = 1.2589254117941673;

    private static final double FULL_POWER = 32768.0 * 32768.0;

    private Loudness() {}

    /** It takes no logarithm, which platforms round differently. */
    public static int dbfs(short[] sound) {
        long squares = 0;
        for (short value : sound) {
            squares += (long) value * value;
        }
        int dbfs = 0;
        for (double next = FULL_POWER * sound.length / DECIBEL;
                squares <= next && dbfs > SILENCE_DBFS;
                next /= DECIBEL) {
            dbfs--;
        }
        return dbfs;
    }
}
