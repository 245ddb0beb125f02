package com.stagecast.relay.mixer;

import com.stagecast.relay.player.sound.Encoder;

/** Makes Opus packets of one sum of voices. */
final class Output {
    private final Limiter limiter = new Limiter();
    private final Encoder encoder = new Encoder();
    private final short[] block = Encoder.newBlock();

    byte[] encode(float[] sum) {
        limiter.limit(sum, block);
        return encoder.encode(block);
    }
}
