package com.stagecast.relay.player.sound;

import java.util.Arrays;

/** Measures a stream's sound for a speaker that has only its Opus packets. One thread at a time may use it. */
public final class PacketMeter {
    private final Pcm pcm = new Pcm();
    private final Decoder decoder = new Decoder(pcm);

    /** Takes each packet in turn. See {@link Loudness}. One that is not Opus counts as silence. */
    public int dbfs(byte[] packet) {
        pcm.samples = 0;
        decoder.decode(packet);
        return Loudness.dbfs(Arrays.copyOf(pcm.values, pcm.samples * Pcm.CHANNELS));
    }
}
