package com.stagecast.relay.protocol.wire;

/** What a node does. Each role is one state machine, on the UDP port that is its ordinal above the node's first. */
public enum Role {
    VOICE,
    BRIDGE,
    BROKER,
    REGISTRY,
    /** A cell's room server together with its directory shard. */
    DIRECTORY,
    /** It has the port on which a voice server takes WebRTC, so no node has both roles. */
    RECORDER
}
