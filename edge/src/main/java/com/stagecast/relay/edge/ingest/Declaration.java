package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.host.http.Request;
import com.stagecast.relay.protocol.speak.Origin;
import com.stagecast.relay.sdk.speak.SpeakerOptions;

/**
 * What a client says of its source when it opens one.
 *
 * @param app as in {@link Origin}
 * @param backup as in {@link Origin}
 * @param grant as in {@link SpeakerOptions}
 */
public record Declaration(long app, boolean backup, long grant) {
    public static final Declaration NONE = new Declaration(0, false, SpeakerOptions.ANY_GRANT);

    /** Reads a request's query. Throws {@link IllegalArgumentException}, with words for the client, if it is wrong. */
    public static Declaration of(Request request) {
        String app = request.query("app");
        String way = request.query("way");
        String grant = request.query("grant");
        String monitor = request.query("monitor");
        if (monitor != null) {
            if (!monitor.matches("true|tracks")
                    || app != null
                    || way != null
                    || grant != null
                    || !request.path().endsWith("/speak")) {
                throw new IllegalArgumentException(
                        "monitor is true or tracks, is only for /v1/speak, and takes no other parameter");
            }
            return new Declaration(
                    0, false, monitor.equals("true") ? SpeakerOptions.NO_GRANT : SpeakerOptions.NO_GRANT_NOR_MIX);
        }
        if (app != null && !app.matches("(?!0{16})\\p{XDigit}{16}")) {
            throw new IllegalArgumentException("app must be 16 random hexadecimal digits");
        }
        if (way != null && (app == null || !way.matches("main|backup"))) {
            throw new IllegalArgumentException("way must be main or backup, and needs app beside it");
        }
        if (grant != null && !grant.matches("next|[1-9]\\d{0,17}")) {
            throw new IllegalArgumentException("grant must be the number of a grant, or next");
        }
        long bound = switch (grant) {
            case null -> SpeakerOptions.ANY_GRANT;
            case "next" -> SpeakerOptions.NEXT_GRANT;
            default -> Long.parseLong(grant);
        };
        return new Declaration(app == null ? 0 : Long.parseUnsignedLong(app, 16), "backup".equals(way), bound);
    }

    boolean isMonitor() {
        return grant == SpeakerOptions.NO_GRANT || grant == SpeakerOptions.NO_GRANT_NOR_MIX;
    }

    /** {@code source} is as in {@link SpeakerOptions}. */
    SpeakerOptions options(long source, String node) {
        return new SpeakerOptions(source, true, 0, new Origin(node, app, backup), grant);
    }
}
