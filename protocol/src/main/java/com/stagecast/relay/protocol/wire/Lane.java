package com.stagecast.relay.protocol.wire;

/** One of the two disjoint paths that every frame takes from its speaker to each voice server. */
public enum Lane implements Tagged {
    A(0),
    B(1);

    private final int tag;

    Lane(int tag) {
        this.tag = tag;
    }

    @Override
    public int tag() {
        return tag;
    }

    public Lane other() {
        return this == A ? B : A;
    }
}
