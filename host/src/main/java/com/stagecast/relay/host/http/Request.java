package com.stagecast.relay.host.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A whole HTTP request, which any thread may read.
 *
 * @param path as it was sent, still percent-encoded
 * @param params the decoded path segments that the route named in braces
 */
public record Request(
        String method,
        String path,
        Map<String, String> params,
        Map<String, List<String>> query,
        HttpHeaders headers,
        byte[] body,
        InetSocketAddress remote) {

    public String param(String name) {
        String value = params.get(name);
        if (value == null) {
            throw new IllegalStateException("the route has no {" + name + "}");
        }
        return value;
    }

    public @Nullable String query(String name) {
        List<String> values = query.get(name);
        return values == null ? null : values.getFirst();
    }

    public @Nullable String header(String name) {
        return headers.get(name);
    }

    /** The token of an {@code Authorization: Bearer} header. */
    public @Nullable String bearer() {
        String scheme = "Bearer ";
        String value = header("Authorization");
        return value != null && value.regionMatches(true, 0, scheme, 0, scheme.length())
                ? value.substring(scheme.length()).strip()
                : null;
    }
}
