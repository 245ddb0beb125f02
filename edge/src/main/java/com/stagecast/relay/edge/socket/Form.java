package com.stagecast.relay.edge.socket;

import com.stagecast.relay.edge.sdp.TrackWish;
import com.stagecast.relay.host.http.Request;
import com.stagecast.relay.protocol.listen.Takes;
import com.stagecast.relay.protocol.message.Interests;

/**
 * The form in which a listener's socket has asked for the audio, and what else it wants.
 *
 * @param interests see {@link Interests}
 */
record Form(boolean withPlaces, Takes takes, int interests) {
    /** Throws {@link IllegalArgumentException}, with words for the client, if the query is wrong. */
    static Form of(Request request) {
        return new Form(
                request.query("places") != null, TrackWish.parse(request.query("tracks")), interestsOf(request));
    }

    /** A word that it does not know may be a later release's. */
    static int interestsOf(Request request) {
        String wants = request.query("wants");
        int interests = Interests.NONE;
        for (String word : wants == null ? new String[0] : wants.split(",", -1)) {
            interests |= switch (word) {
                case "messages" -> Interests.MESSAGES;
                case "listeners" -> Interests.LISTENER_COUNT;
                case "reactions" -> Interests.REACTIONS;
                default -> Interests.NONE;
            };
        }
        return interests;
    }
}
