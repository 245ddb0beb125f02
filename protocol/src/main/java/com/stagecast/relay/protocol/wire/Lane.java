package com.stagecast.relay.protocol.wire;

/** One of the two disjoint paths that every frame takes from its speaker to each voice server. */
public enum Lane {
    A,
    B;

    public Lane other() {
        return this == A ? B : A;
    }
}
