package com.stagecast.relay.edge.sdp;

import com.stagecast.relay.protocol.listen.Takes;
import org.jspecify.annotations.Nullable;

/** How a browser asks for a stage's voices, in a socket's query or in an offer. */
public final class TrackWish {
    private TrackWish() {}

    /** Takes null if it has not asked. Throws {@link IllegalArgumentException}, with words for the client, for an unknown value. */
    public static Takes parse(@Nullable String value) {
        return switch (value) {
            case null -> Takes.ONE_STREAM;
            case "unless-main" -> Takes.TRACKS_UNLESS_MAIN;
            case "always" -> Takes.TRACKS;
            default -> throw new IllegalArgumentException("tracks must be always or unless-main");
        };
    }
}
