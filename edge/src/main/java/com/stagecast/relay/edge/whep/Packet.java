package com.stagecast.relay.edge.whep;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;

/**
 * What every player of a cohort is sent, before each one's encryption.
 *
 * @param place of its first frame
 * @param expiresNs when the first of its frames does
 * @param doubtful see {@link Doubtful}
 */
record Packet(long index, Timeline place, byte[] payload, int frames, long expiresNs, List<Packet> doubtful) {
    /** What is left for the system call, and for a thread that loses its core after its last look at the clock. */
    static final long ON_ITS_WAY_OUT_NS = 25 * Timing.MS;

    Packet(long index, Timeline place, byte[] payload, int frames, long expiresNs) {
        this(index, place, payload, frames, expiresNs, List.of());
    }

    /** A player takes these out before it undoes redundant audio, so they are repeated as copies. */
    boolean hasVoices() {
        return TrackPackets.looksLikeOne(payload);
    }

    /** A stock player cannot tell a frame's age, so this is asked before each send. */
    boolean isInTime(long nowNs) {
        return nowNs < expiresNs - ON_ITS_WAY_OUT_NS;
    }
}
