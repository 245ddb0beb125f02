package com.stagecast.relay.protocol.wire;

/** Why a server refused or ended a session. */
public enum Reason implements Tagged {
    BAD_TOKEN(0),
    TOKEN_EXPIRED(1),
    WRONG_ROLE(2),
    NO_SUCH_ROOM(3),
    ROOM_ENDED(4),
    /** The room is not assigned to this server's cell, or is carried by another broker. */
    WRONG_SERVER(5),
    OVERLOADED(6),
    /** The server's catalog has not caught up, or its directory has no majority. */
    UNAVAILABLE(7),
    DRAINING(8),
    /** A newer connection of the same participant took over. */
    REPLACED(9),
    REMOVED(10),
    /** The relay speaks another version of the protocol. A client sees that for itself, so no server sends it. */
    WRONG_VERSION(11);

    private final int tag;

    Reason(int tag) {
        this.tag = tag;
    }

    @Override
    public int tag() {
        return tag;
    }
}
