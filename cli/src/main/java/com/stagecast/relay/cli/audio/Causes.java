package com.stagecast.relay.cli.audio;

import java.util.Locale;

/** Words for why the relay turned a client away. */
final class Causes {
    private Causes() {}

    /** Takes a listener's cause or a speaker's reason, which share their names. */
    static String explain(Enum<?> cause) {
        return switch (cause.name()) {
            case "NONE", "UNREACHABLE" -> "no server answers; is the cluster up, and does UDP get through?";
            case "BAD_TOKEN" -> "the relay does not accept the token";
            case "TOKEN_EXPIRED" -> "the token has expired";
            case "WRONG_ROLE" -> "the token is for another role";
            case "NO_SUCH_ROOM" -> "there is no such room";
            case "ROOM_ENDED" -> "the room has ended";
            case "REPLACED" -> "the same participant has connected from somewhere else";
            case "REMOVED" -> "a moderator has removed this participant";
            case "WRONG_VERSION" -> "the relay speaks another version of the protocol; upgrade the older of the two";
            default ->
                "the relay says: " + cause.name().toLowerCase(Locale.ROOT).replace('_', ' ');
        };
    }
}
