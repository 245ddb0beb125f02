package com.stagecast.relay.raft.store;

/** What a member knows of whether its state is the same as the others'. Unless it agrees, it serves nobody. */
public enum Agreement {
    AGREES,
    /** An earlier release wrote its records, and never compared them. */
    UNCOMPARED,
    /** It differs from another member, and neither has a majority on its side. */
    DISPUTED,
    /** A majority has another state. It must not lead, or it could hand its own to a member that catches up. */
    OUTVOTED
}
