package com.stagecast.relay.protocol.wire;

/** Why a server refused or ended a session. */
public enum Reason {
    BAD_TOKEN,
    TOKEN_EXPIRED,
    WRONG_ROLE,
    NO_SUCH_ROOM,
    ROOM_ENDED,
    /** The room is not assigned to this server's cell, or is carried by another broker. */
    WRONG_SERVER,
    OVERLOADED,
    /** The server's catalog has not caught up, or its directory has no majority. */
    UNAVAILABLE,
    DRAINING,
    /** A newer connection of the same participant took over. */
    REPLACED,
    REMOVED,
    /** The relay speaks another version of the protocol. A client sees that for itself, so no server sends it. */
    WRONG_VERSION
}
