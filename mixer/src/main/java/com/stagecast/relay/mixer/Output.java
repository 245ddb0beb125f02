package com.stagecast.relay.mixer;

import com.stagecast.relay.player.sound.Concentus;
import com.stagecast.relay.player.sound.Encoder;
import io.github.jaredmdobson.concentus.OpusApplication;
import io.github.jaredmdobson.concentus.OpusEncoder;
import io.github.jaredmdobson.concentus.OpusException;
import java.util.function.Function;

/** Makes Opus packets of one sum of voices. */
final class Output {
    private static final int VOICE_BIT_RATE = 64_000;

    private final Limiter limiter = new Limiter();
    private final short[] block = Encoder.newBlock();
    private final Function<short[], byte[]> encoder;

    private Output(Function<short[], byte[]> encoder) {
        this.encoder = encoder;
    }

    /** As a microphone's: at the bit rate that a cluster is sized by, and with a copy of each frame in the next. */
    static Output forListeners() {
        return new Output(new Encoder()::encode);
    }

    /** It has one receiver, so it spends bits and not time. That takes an eighth of the CPU. */
    static Output forVoice() {
        try {
            OpusEncoder opus = new OpusEncoder(48_000, 1, OpusApplication.OPUS_APPLICATION_RESTRICTED_LOWDELAY);
            opus.setBitrate(VOICE_BIT_RATE);
            opus.setComplexity(0);
            return new Output(Concentus.encodingBy(opus)::encode);
        } catch (OpusException e) {
            throw new IllegalStateException(e);
        }
    }

    byte[] encode(float[] sum) {
        limiter.limit(sum, block);
        return encoder.apply(block);
    }
}
