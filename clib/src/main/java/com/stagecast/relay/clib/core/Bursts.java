package com.stagecast.relay.clib.core;

import com.stagecast.relay.player.sound.Encoder;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Learns how many blocks an application writes at once. A device gives a burst and then takes as long to capture the next.
 * A longer burst has piled up while the thread that captures stood still.
 */
final class Bursts {
    /** An application that has written nothing for this long has written all that it had. */
    static final long END_NS = 10 * Timing.MS;

    private static final int REMEMBERED = 16;

    private final long[] usual = new long[REMEMBERED];
    private int next;
    private long blocks;
    private long lastNs;

    /** Takes a write, and says whether its burst has become longer than the device's. */
    boolean isBacklog(long nowNs) {
        if (blocks > 0 && nowNs - lastNs >= END_NS) {
            usual[next] = Math.min(blocks, (nowNs - lastNs + Encoder.PACKET_NS - 1) / Encoder.PACKET_NS);
            next = (next + 1) % REMEMBERED;
            blocks = 0;
        }
        lastNs = nowNs;
        blocks++;
        long longest = 0;
        for (long each : usual) {
            longest = Math.max(longest, each);
        }
        // A period that is no multiple of a block gives one more now and then.
        return longest > 0 && blocks > longest + 1;
    }
}
