package com.stagecast.relay.protocol.wire;

/** All that a {@link Frame} says of itself, apart from its audio. */
public sealed interface FrameHead permits Frame, FrameBuffer {
    long grant();

    long sequence();

    boolean startsTake();

    long mediaUs();

    int durationUs();

    long captureNs();

    Lane lane();

    long brokerEpoch();

    /** Whether this frame comes after the given place in the room's order. */
    default boolean isAfter(long otherGrant, long otherSequence) {
        return grant() > otherGrant || (grant() == otherGrant && sequence() > otherSequence);
    }

    default boolean isTooOld(long nowNs) {
        return nowNs - captureNs() >= Timing.MAX_AGE_NS;
    }
}
