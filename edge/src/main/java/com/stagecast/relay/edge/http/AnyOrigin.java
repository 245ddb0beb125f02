package com.stagecast.relay.edge.http;

import com.stagecast.relay.host.http.Response;
import com.stagecast.relay.host.http.Routes;

/** Routes that a page from any origin may call. That is safe because tokens, and never cookies, authorise them. */
public record AnyOrigin(Routes routes) {
    public void add(String method, String path, Routes.Handler handler) {
        routes.add(
                method,
                path,
                request -> handler.handle(request)
                        .thenApply(response -> response.withHeader("Access-Control-Allow-Origin", "*")
                                .withHeader("Access-Control-Expose-Headers", "Link, Location, Retry-After")));
    }

    /** Answers the question that a browser asks before it sends a token. */
    public void addPreflight(String path, String postedType) {
        add(
                "OPTIONS",
                path,
                _ -> Response.empty(200)
                        .withHeader("Accept-Post", postedType)
                        .withHeader("Access-Control-Allow-Methods", "POST, PATCH, DELETE")
                        .withHeader("Access-Control-Allow-Headers", "Authorization, Content-Type, If-Match")
                        .withHeader("Access-Control-Max-Age", "7200")
                        .now());
    }
}
