package com.stagecast.relay.mixer;

/** Turns a sum of voices down just where it would clip. It looks ahead only within the block, so it adds no delay. */
public final class Limiter {
    /** 4 dB under full scale, since a decoded peak can be higher than the one that was encoded. */
    static final float CEILING = 0.63f * Short.MAX_VALUE;

    /** How much the gain may change from one sample to the next: all the way in 2 ms, and back in 400 ms. */
    private static final float ATTACK = 1f / 96;

    private static final float RELEASE = 1f / 19_200;

    private final float[] most = new float[Mix.BLOCK];
    private float gain = 1;
    private float lastSample;

    public void limit(float[] sum, short[] into) {
        float ahead = 1;
        for (int i = Mix.BLOCK - 1; i >= 0; i--) {
            // The codec keeps only the energy of a steep edge or a high note, so it can overshoot by the whole step.
            float peak = Math.abs(sum[i]) + Math.abs(sum[i] - (i == 0 ? lastSample : sum[i - 1]));
            ahead = Math.min(ahead + ATTACK, CEILING / Math.max(CEILING, peak));
            most[i] = ahead;
        }
        lastSample = sum[Mix.BLOCK - 1];
        for (int i = 0; i < Mix.BLOCK; i++) {
            gain = Math.min(gain + RELEASE, most[i]);
            into[i] = (short) (sum[i] * gain);
        }
    }
}
