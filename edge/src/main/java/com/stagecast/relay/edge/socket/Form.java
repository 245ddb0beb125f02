package com.stagecast.relay.edge.socket;

import com.stagecast.relay.edge.sdp.TrackWish;
import com.stagecast.relay.host.http.Request;
import com.stagecast.relay.protocol.listen.Takes;

/** The form in which a listener's socket has asked for the audio. */
record Form(boolean withPlaces, Takes takes) {
    /** Throws {@link IllegalArgumentException}, with words for the client, if the query is wrong. */
    static Form of(Request request) {
        return new Form(request.query("places") != null, TrackWish.parse(request.query("tracks")));
    }
}
