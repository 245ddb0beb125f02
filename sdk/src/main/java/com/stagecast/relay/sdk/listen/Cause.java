package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.wire.Reason;

/** Why a listener is in its state. */
public enum Cause {
    /** Nothing has gone wrong. */
    NONE,
    /** No server answers: the network is down, or blocks UDP. */
    UNREACHABLE,
    /** Its server and its standby have both gone quiet. */
    SERVER_LOST,
    /** Its cell answers, but is not getting the room's audio. */
    NO_FEED,
    /** The application called {@code leave}. */
    LEFT,
    BAD_TOKEN,
    TOKEN_EXPIRED,
    WRONG_ROLE,
    NO_SUCH_ROOM,
    ROOM_ENDED,
    /** The room is not assigned to that cell. */
    WRONG_CELL,
    OVERLOADED,
    UNAVAILABLE,
    DRAINING,
    /** The same participant joined from somewhere else. */
    REPLACED,
    /** A moderator removed the participant. */
    REMOVED,
    /** The relay speaks another version of the protocol: the older of the two needs an upgrade. */
    WRONG_VERSION,
    /** The listener's thread died of an {@link Error} or a broken socket, which its uncaught exception handler is given. */
    FAILED,
    /** Audio arrives, but too old to be played: the link is too slow. */
    TOO_LATE;

    public static Cause of(Reason reason) {
        return switch (reason) {
            case BAD_TOKEN -> BAD_TOKEN;
            case TOKEN_EXPIRED -> TOKEN_EXPIRED;
            case WRONG_ROLE -> WRONG_ROLE;
            case NO_SUCH_ROOM -> NO_SUCH_ROOM;
            case ROOM_ENDED -> ROOM_ENDED;
            case WRONG_SERVER -> WRONG_CELL;
            case OVERLOADED -> OVERLOADED;
            case UNAVAILABLE -> UNAVAILABLE;
            case DRAINING -> DRAINING;
            case REPLACED -> REPLACED;
            case REMOVED -> REMOVED;
            case WRONG_VERSION -> WRONG_VERSION;
        };
    }
}
