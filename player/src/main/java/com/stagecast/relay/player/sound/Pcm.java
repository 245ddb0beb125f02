package com.stagecast.relay.player.sound;

import com.stagecast.relay.protocol.wire.Timing;

/** A queue of decoded sound: 48,000 samples a second, each a left and a right value. */
public final class Pcm {
    static final int RATE = 48_000;
    public static final int CHANNELS = 2;

    /** The longest packet, behind what a stretch looks at. */
    private static final int CAPACITY = samplesIn(200 * Timing.MS);

    final short[] values = new short[CAPACITY * CHANNELS];
    public int samples;

    public static int samplesIn(long ns) {
        return (int) (ns * RATE / Timing.SECOND);
    }

    public static long nsOf(long samples) {
        return samples * Timing.SECOND / RATE;
    }

    /** Moves all from one sample on to another place, which leaves a gap or closes one. */
    void shift(int from, int to) {
        System.arraycopy(values, from * CHANNELS, values, to * CHANNELS, (samples - from) * CHANNELS);
        samples += to - from;
    }

    public void takeInto(short[] block) {
        System.arraycopy(values, 0, block, 0, block.length);
        shift(block.length / CHANNELS, 0);
    }
}
