package com.stagecast.relay.edge.http;

import com.stagecast.relay.host.http.Response;
import com.stagecast.relay.protocol.wire.Reason;
import java.util.Locale;

/** Words a {@link Reason} for HTTP. The body starts with its name in lower case, for programs. */
public final class Refusals {
    private Refusals() {}

    public static Response of(Reason reason, int retryMs) {
        return switch (reason) {
            case BAD_TOKEN -> unauthorized(reason, "send a valid token as 'Authorization: Bearer TOKEN'");
            case TOKEN_EXPIRED -> unauthorized(reason, "the token has expired");
            case WRONG_ROLE -> text(403, reason, "the token's role does not allow this");
            case REMOVED -> text(403, reason, "this participant was removed from the room");
            case NO_SUCH_ROOM -> text(404, reason, "the token's room does not exist");
            case ROOM_ENDED -> text(410, reason, "the room has ended");
            case REPLACED -> text(409, reason, "another connection holds this place");
            default ->
                text(503, reason, "this server cannot take the client now")
                        .withHeader("Retry-After", Integer.toString(Math.max(1, Math.ceilDiv(retryMs, 1000))));
        };
    }

    private static Response unauthorized(Reason reason, String message) {
        return text(401, reason, message).withHeader("WWW-Authenticate", "Bearer");
    }

    private static Response text(int status, Reason reason, String message) {
        return Response.text(status, reason.name().toLowerCase(Locale.ROOT) + ": " + message + "\n");
    }
}
