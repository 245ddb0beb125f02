package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.Set;

/**
 * Picks the two frames of a hand-off that standbys send to far listeners, and knows who has asked for them: about the last of the holder's that such a
 * listener can play, and the first of the successor's. If its server fails just before or after the hand-off's silence, the wait for
 * cover is then a gap of its own, and does not add to that one. See journal/decisions/silence-in-a-hand-off.md.
 */
final class SteppingStones {
    /** The life that a frame needs for a round trip of 200 ms and the SDK's margin, and a frame and a half more. */
    private static final long LAST_PLAYABLE_NS = 250 * Timing.MS;

    /** They are sent to one by one, ahead of the room's waves. A crowd's server has stalled, which the cell sees by itself. */
    private static final int MAX_WARNED = 1024;

    private final Object2LongLinkedOpenHashMap<Recipient> warnedUntilNs = new Object2LongLinkedOpenHashMap<>(0);
    private long grant;
    private boolean ending;

    /** Takes each of a room's frames, in order. */
    boolean isOne(FrameBuffer frame, long nowNs) {
        boolean ends = frame.lifeUs() < Frame.FULL_LIFE_US && frame.expiresNs() - nowNs < LAST_PLAYABLE_NS;
        boolean isOne = (ends && !ending)
                || (grant != 0 && frame.grant() != grant && !(Track.is(grant) && Track.is(frame.grant())));
        grant = frame.grant();
        ending = ends;
        return isOne;
    }

    /** Whether the last frame was of the holder's last words. */
    boolean isEnding() {
        return ending;
    }

    void warn(Recipient member, long nowNs) {
        if (warned(nowNs).size() < MAX_WARNED) {
            warnedUntilNs.putAndMoveToLast(member, nowNs + Request.WARN_MS * Timing.MS);
        }
    }

    Set<Recipient> warned(long nowNs) {
        while (!warnedUntilNs.isEmpty() && warnedUntilNs.getLong(warnedUntilNs.firstKey()) <= nowNs) {
            warnedUntilNs.removeFirstLong();
        }
        return warnedUntilNs.keySet();
    }
}
