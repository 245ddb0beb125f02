package com.stagecast.relay.core.mesh;

import com.stagecast.relay.protocol.wire.Tagged;

/** The first byte of a message between nodes, which picks the part of a role that reads the rest. */
public enum Topic implements Tagged {
    PING(0),
    PONG(1),
    /** Changes to the catalog, and pages of it. */
    CATALOG(2),
    /** Subscriptions and frames: broker to bridge, and bridge to voice server. */
    STREAM(3),
    /** Leases and the fencing barrier. */
    FENCE(4),
    /** Between the registry and a cell's room server: counts, look-ups and presence. */
    CELL(5),
    /** Between a voice server and its cell's directory. */
    DIRECTORY(6),
    /** Between voice servers of one cell. */
    PEER(7),
    /** Commands that a member of the registry hands to its leader. */
    PROPOSAL(8),
    /** Between the voice server of a WebRTC player and its standby. */
    WEBRTC(9),
    /** A request for a WHIP, WHEP or RTP session's URL, passed on to the voice servers that may hold it. */
    SESSIONS(10),
    /** Proofs of identity on an open link, while the cluster key is replaced. */
    KEYS(11),
    /** A voice server's wall clock, to the others of its cell. */
    CELL_CLOCK(12),
    /** Seats that newer joins have replaced, from their voice server to the others of its cell. */
    REPLACEMENTS(13),
    /** How far speakers' sequences have come, between a broker and the registry. */
    CHECKPOINTS(14),
    /** Who is there, for operators: bridge to broker, and broker to registry. */
    CENSUS(15),
    /** A directory's question whether it may begin with no records, and the registry's yes. Neither has a body. */
    FOUNDING(16),
    /** The id of a standard room that has grown large, from its broker to the registry. */
    LARGE_ROOM(17),
    /** Which cells have no voice server, for doors: bridge to broker and back, and on to voice servers. */
    DEAD_CELLS(18),
    /** What listeners report, between a directory and its voice servers. */
    QUALITY(19),
    /** A bridge's roll call of its cell's voice servers. */
    ROLL(20),
    /** Between a recorder and the registry. */
    RECORDING(21),
    /** Changes in the rooms' counts of listeners, from a directory to the registry. */
    COUNTS(22),

    /** Stages that need a mix and have none, each as its id and whether that is for want of a place, from their broker to the registry. */
    UNMIXED(24),
    /** In which regions a room's people are, from its broker in lane A to the registry's leader. */
    WHEREABOUTS(30),
    /** A backend's messages, between the registry and a broker. */
    MESSAGES(31),
    /** Counts of reactions, from voice servers through bridges and brokers to the registry, and their totals back. */
    REACTIONS(40);

    private final int tag;

    Topic(int tag) {
        this.tag = tag;
    }

    @Override
    public int tag() {
        return tag;
    }
}
