package com.stagecast.relay.edge.whep;

import com.stagecast.relay.protocol.wire.Timing;

/**
 * What every player of a cohort is sent, before each one's encryption.
 *
 * @param place of its first frame
 * @param expiresNs when the first of its frames does
 */
record Packet(long index, Timeline place, byte[] payload, int frames, long expiresNs) {
    /** What is left for the system call, and for a thread that loses its core after its last look at the clock. */
    static final long ON_ITS_WAY_OUT_NS = 25 * Timing.MS;

    /** A player takes these out before it undoes redundant audio, so they are repeated as copies. */
    boolean hasVoices() {
        return TrackPackets.looksLikeOne(payload);
    }

    /** A stock player cannot tell a frame's age, so this is asked before each send. */
    boolean isInTime(long nowNs) {
        return nowNs < expiresNs - ON_ITS_WAY_OUT_NS;
    }
}
