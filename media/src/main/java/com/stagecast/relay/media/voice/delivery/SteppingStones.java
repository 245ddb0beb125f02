package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Picks the two frames of a hand-off that standbys send their far listeners unasked: about the last of the holder's that such a
 * listener can play, and the first of the successor's. If its server fails just before or after the hand-off's silence, the wait for
 * cover is then a gap of its own, and does not add to that one. See journal/decisions/silence-in-a-hand-off.md.
 */
final class SteppingStones {
    /** The life that a frame needs for a round trip of 200 ms and the SDK's margin, and two frames more. */
    private static final long LAST_PLAYABLE_NS = 260 * Timing.MS;

    private long grant;
    private boolean ending;

    /** Takes each of a room's frames, in order. */
    boolean isOne(FrameBuffer frame, long nowNs) {
        boolean ends = frame.lifeUs() < Frame.FULL_LIFE_US && frame.expiresNs() - nowNs < LAST_PLAYABLE_NS;
        boolean isOne = (ends && !ending) || (grant != 0 && frame.grant() != grant);
        grant = frame.grant();
        ending = ends;
        return isOne;
    }
}
