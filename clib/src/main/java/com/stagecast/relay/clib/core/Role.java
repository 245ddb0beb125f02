package com.stagecast.relay.clib.core;

/** What a client does in its rooms. */
public enum Role {
    PLAYER,
    LISTENER,
    SPEAKER
}
