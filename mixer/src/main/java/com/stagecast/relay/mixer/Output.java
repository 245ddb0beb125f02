package com.stagecast.relay.mixer;

import com.stagecast.relay.player.sound.Encoder;
import java.util.function.Function;

/** Makes Opus packets of one sum of voices. */
final class Output {
    private static final int BIT_RATE = 32_000;
    private static final int VOICE_BIT_RATE = 64_000;
    private static final int EXPECTED_LOSS_PERCENT = 6;

    /**
     * From here up libopus tells speech from other sound, and codes that in CELT. SILK can overshoot on a steady note, or lose
     * it for a frame. See journal/decisions/mixers-in-processes.md.
     */
    private static final int COMPLEXITY = 7;

    private final Limiter limiter = new Limiter();
    private final short[] block = Encoder.newBlock();
    private final Function<short[], byte[]> encoder;

    private Output(Function<short[], byte[]> encoder) {
        this.encoder = encoder;
    }

    /** At the bit rate that a cluster is sized by, and with a copy of each frame of speech in the next. */
    static Output forListeners() {
        return new Output(LibOpus.CODEC.newEncoding(BIT_RATE, EXPECTED_LOSS_PERCENT, COMPLEXITY)::encode);
    }

    /** It has one receiver, so it spends bits and not time. That takes an eighth of the CPU. */
    static Output forVoice() {
        return new Output(LibOpus.CODEC.newQuickEncoding(VOICE_BIT_RATE)::encode);
    }

    byte[] encode(float[] sum) {
        limiter.limit(sum, block);
        return encoder.apply(block);
    }
}
