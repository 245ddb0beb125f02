package com.stagecast.relay.protocol.wire;

/** What a node does. Each role is one state machine, on the UDP port that is its tag above the node's first. */
public enum Role implements Tagged {
    VOICE(0),
    BRIDGE(1),
    BROKER(2),
    REGISTRY(3),
    /** A cell's room server together with its directory shard. */
    DIRECTORY(4),
    /** It has the port on which a voice server takes WebRTC, so no node has both roles. */
    RECORDER(5);

    private final int tag;

    Role(int tag) {
        this.tag = tag;
    }

    @Override
    public int tag() {
        return tag;
    }
}
