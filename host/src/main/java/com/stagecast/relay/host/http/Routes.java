package com.stagecast.relay.host.http;

import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What an {@link HttpServer} serves. A pattern is a path in which a segment such as {@code {room}} matches any one. */
public final class Routes {
    /** Called on the server's thread, which it must not block. It may complete its answer from any thread. */
    public interface Handler {
        CompletionStage<Response> handle(Request request);
    }

    /** Words the errors that the server itself finds, such as an unknown path. */
    public interface Errors {
        Response describe(int status, String message);
    }

    sealed interface Target {}

    record Plain(Handler handler) implements Target {}

    record Upgrade(Function<Request, ChannelHandler> opener) implements Target {}

    record Match(String method, Target target, Map<String, String> params) {}

    private record Route(String method, List<String> pattern, Target target) {}

    private final List<Route> routes = new ArrayList<>();
    private Errors errors = (status, message) -> Response.text(status, message + "\n");

    public Routes add(String method, String pattern, Handler handler) {
        routes.add(new Route(method, segments(pattern), new Plain(handler)));
        return this;
    }

    /**
     * Upgrades requests to WebSockets. The opener's handler is added to the channel after the handshake, and reads
     * whole messages as Netty's {@code WebSocketFrame}s; pings and closes are answered for it. An opener refuses a
     * request with 400 by throwing {@link IllegalArgumentException}.
     */
    public Routes webSocket(String pattern, Function<Request, ChannelHandler> opener) {
        routes.add(new Route("GET", segments(pattern), new Upgrade(opener)));
        return this;
    }

    /** The handler for a WebSocket at this path and query, for a connection that needs no upgrade, as in a simulation. */
    public ChannelHandler openWebSocket(String target, InetSocketAddress remote) {
        QueryStringDecoder parts = new QueryStringDecoder(target);
        String path = parts.rawPath();
        for (Match match : match(path)) {
            if (match.target() instanceof Upgrade upgrade) {
                return upgrade.opener()
                        .apply(new Request(
                                "GET",
                                path,
                                match.params(),
                                parts.parameters(),
                                EmptyHttpHeaders.INSTANCE,
                                new byte[0],
                                remote));
            }
        }
        throw new IllegalArgumentException(path + " serves no WebSockets");
    }

    /** Every route, as its method and its pattern. */
    public List<String> list() {
        return routes.stream()
                .map(route -> route.method() + " " + String.join("/", route.pattern()))
                .toList();
    }

    public Routes errors(Errors wording) {
        errors = wording;
        return this;
    }

    Response error(int status, String message) {
        return errors.describe(status, message);
    }

    /** The routes for a path, of any method. Throws {@link IllegalArgumentException} if it is badly encoded. */
    List<Match> match(String rawPath) {
        List<String> path = segments(rawPath).stream().map(Routes::decode).toList();
        List<Match> matches = new ArrayList<>();
        for (Route route : routes) {
            Map<String, String> params = bind(route.pattern(), path);
            if (params != null) {
                matches.add(new Match(route.method(), route.target(), params));
            }
        }
        return matches;
    }

    private static @Nullable Map<String, String> bind(List<String> pattern, List<String> path) {
        if (pattern.size() != path.size()) {
            return null;
        }
        Map<String, String> params = new HashMap<>();
        for (int i = 0; i < path.size(); i++) {
            String expected = pattern.get(i);
            if (expected.startsWith("{") && !path.get(i).isEmpty()) {
                params.put(expected.substring(1, expected.length() - 1), path.get(i));
            } else if (!expected.equals(path.get(i))) {
                return null;
            }
        }
        return params;
    }

    private static List<String> segments(String path) {
        return List.of(path.split("/", -1));
    }

    private static String decode(String segment) {
        String decoded = URI.create("/" + segment).getPath().substring(1);
        if (decoded.contains("\ufffd") || segment.chars().anyMatch(c -> c > '~')) {
            throw new IllegalArgumentException("not percent-encoded UTF-8");
        }
        return decoded;
    }
}
