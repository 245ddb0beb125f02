package com.stagecast.relay.edge.http;

import com.stagecast.relay.host.http.Response;
import com.stagecast.relay.host.http.Routes;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** The room page's three files. The script is built from web/. */
public final class RoomPage {
    private static final String POLICY =
            "default-src 'self'; connect-src *; script-src 'self' data:; img-src data:; frame-ancestors 'none'";

    private RoomPage() {}

    public static void addTo(Routes routes) {
        serve(routes, "/", "/page/index.html", "text/html");
        serve(routes, "/room.css", "/page/room.css", "text/css");
        serve(routes, "/room.js", "/scripts/room.js", "text/javascript");
    }

    private static void serve(Routes routes, String path, String file, String type) {
        try (InputStream in = Objects.requireNonNull(RoomPage.class.getResourceAsStream(file), file)) {
            Response response = Response.of(200, type + "; charset=utf-8", in.readAllBytes())
                    .withHeader("Content-Security-Policy", POLICY)
                    .withHeader("Cache-Control", "no-cache");
            routes.add("GET", path, _ -> response.now());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
