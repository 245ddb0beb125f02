package com.stagecast.relay.core.mesh;

/** The first byte of a message between nodes, which picks the part of a role that reads the rest. */
public enum Topic {
    PING,
    PONG,
    /** Changes to the catalog, and pages of it. */
    CATALOG,
    /** Subscriptions and frames: broker to bridge, and bridge to voice server. */
    STREAM,
    /** Leases and the fencing barrier. */
    FENCE,
    /** Between the registry and a cell's room server: counts, look-ups and presence. */
    CELL,
    /** Between a voice server and its cell's directory. */
    DIRECTORY,
    /** Between voice servers of one cell. */
    PEER,
    /** Commands that a member of the registry hands to its leader. */
    PROPOSAL,
    /** Between the voice server of a WebRTC player and its standby. */
    WEBRTC,
    /** A request for a WHIP, WHEP or RTP session's URL, passed on to the voice servers that may hold it. */
    SESSIONS,
    /** Proofs of identity on an open link, while the cluster key is replaced. */
    KEYS,
    /** A voice server's wall clock, to the others of its cell. */
    CELL_CLOCK,
    /** Seats that newer joins have replaced, from their voice server to the others of its cell. */
    REPLACEMENTS,
    /** How far speakers' sequences have come, between a broker and the registry. */
    CHECKPOINTS,
    /** Who is there, for operators: bridge to broker, and broker to registry. */
    CENSUS,
    /** A directory's question whether it may begin with no records, and the registry's yes. Neither has a body. */
    FOUNDING,
    /** The id of a standard room that has grown large, from its broker to the registry. */
    LARGE_ROOM,
    /** Which cells have no voice server, for doors: bridge to broker and back, and on to voice servers. */
    DEAD_CELLS,
    /** What listeners report, between a directory and its voice servers. */
    QUALITY,
    /** A bridge's roll call of its cell's voice servers. */
    ROLL,
    /** Between a recorder and the registry. */
    RECORDING,
    /** Changes in the rooms' counts of listeners, from a directory to the registry. */
    COUNTS,
    /** For how long a bridge has passed on no frame of some recorded rooms, which a broker asks that has taken them over. */
    LULLS,
    /** Stages that need a mix and have none, each as its id and whether that is for want of a place, from their broker to the registry. */
    UNMIXED
}
