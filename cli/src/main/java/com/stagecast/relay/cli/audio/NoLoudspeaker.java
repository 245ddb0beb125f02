package com.stagecast.relay.cli.audio;

import com.stagecast.relay.player.AudioOutput;
import com.stagecast.relay.player.sound.Pcm;
import java.util.concurrent.locks.LockSupport;

/** Throws sound away at a device's pace, so that a player's messages keep their times. */
final class NoLoudspeaker implements AudioOutput {
    private long dueNs = System.nanoTime();

    @Override
    public void write(short[] block) {
        long blockNs = Pcm.nsOf(block.length / Pcm.CHANNELS);
        dueNs = Math.max(dueNs + blockNs, System.nanoTime() - blockNs);
        LockSupport.parkNanos(dueNs - System.nanoTime());
    }

    @Override
    public void close() {}
}
