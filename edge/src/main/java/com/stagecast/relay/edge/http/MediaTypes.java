package com.stagecast.relay.edge.http;

import com.stagecast.relay.host.http.Request;
import java.util.Locale;

/** The types of body that WHIP and WHEP use. */
final class MediaTypes {
    static final String SDP = "application/sdp";
    static final String ICE_FRAGMENT = "application/trickle-ice-sdpfrag";

    private MediaTypes() {}

    static boolean isOf(Request request, String wanted) {
        String type = request.header("Content-Type");
        return type != null && type.toLowerCase(Locale.ROOT).startsWith(wanted);
    }
}
