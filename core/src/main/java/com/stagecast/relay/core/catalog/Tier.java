package com.stagecast.relay.core.catalog;

/** Whether a room is protected from the load of the others. A room that has become {@link #MAIN} stays so until it ends. */
public enum Tier {
    STANDARD,
    MAIN
}
