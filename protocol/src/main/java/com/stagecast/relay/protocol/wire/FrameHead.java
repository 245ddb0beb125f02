package com.stagecast.relay.protocol.wire;

import java.util.zip.Checksum;

/** All that a {@link Frame} says of itself, apart from its audio. */
public sealed interface FrameHead permits Frame, FrameBuffer {
    long grant();

    long sequence();

    boolean startsTake();

    long mediaUs();

    int durationUs();

    long captureNs();

    int lifeUs();

    Lane lane();

    long brokerEpoch();

    void addPayloadTo(Checksum sum);

    /** Whether this frame comes after the given place in the room's order. */
    default boolean isAfter(long otherGrant, long otherSequence) {
        return grant() > otherGrant || (grant() == otherGrant && sequence() > otherSequence);
    }

    /** From this moment it must not be played. */
    default long expiresNs() {
        return captureNs() + lifeUs() * 1000L;
    }

    /** The test for playing. A frame that a hand-off has cut short expires although its path is sound. */
    default boolean hasExpired(long nowNs) {
        return nowNs >= expiresNs();
    }

    /** The test for passing it on, and for judging the path that it came by. */
    default boolean isTooOld(long nowNs) {
        return nowNs - captureNs() >= Timing.MAX_AGE_NS;
    }
}
