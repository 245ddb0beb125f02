package com.stagecast.relay.api;

import com.stagecast.relay.host.http.Response;
import com.stagecast.relay.host.http.Routes;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;

/** The operator's web page. Its files hold no data: it logs in and calls the API as any client does. */
final class Console {
    private static final String POLICY =
            "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

    private Console() {}

    static Routes addTo(Routes routes) throws IOException {
        serve(routes, "/", "/console/index.html", "text/html");
        serve(routes, "/console.css", "/console/console.css", "text/css");
        serve(routes, "/console.js", "/scripts/console.js", "text/javascript");
        return routes;
    }

    private static void serve(Routes routes, String path, String file, String type) throws IOException {
        try (InputStream in = Objects.requireNonNull(Console.class.getResourceAsStream(file), file)) {
            Response response = Response.of(200, type + "; charset=utf-8", in.readAllBytes())
                    .withHeader("Content-Security-Policy", POLICY)
                    .withHeader("Cache-Control", "no-cache");
            routes.add("GET", path, _ -> response.now());
        }
    }
}
