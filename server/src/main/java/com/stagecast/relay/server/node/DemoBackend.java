package com.stagecast.relay.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.edge.http.AnyOrigin;
import com.stagecast.relay.host.http.Request;
import com.stagecast.relay.host.http.Response;
import com.stagecast.relay.host.http.Routes;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Does for the room page what an application's backend would: it gives each visitor a token of their own, and grants
 * the floor to whoever asks. A speaker's token is the invitation to that one room. It needs the cluster's token key.
 */
final class DemoBackend implements AutoCloseable {
    private final ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor();
    private final ClusterDir dir;
    private final Tokens tokens;
    private @Nullable ApiClient api;

    DemoBackend(ClusterDir dir, Tokens tokens, Routes routes) throws IOException {
        this.dir = dir;
        this.tokens = tokens;
        ArrayNode urls = JsonNodeFactory.instance.arrayNode();
        dir.read().nodes(Role.VOICE).forEach(node -> urls.add(node.url(NodeConfig.Service.EDGE)));
        Response servers = Response.of(200, "application/json", urls.toString().getBytes(UTF_8));
        routes.add("GET", "/demo/servers", _ -> servers.now());
        add(new AnyOrigin(routes), "/demo/tokens", this::admit);
        add(new AnyOrigin(routes), "/demo/floor", this::moveFloor);
    }

    @Override
    public synchronized void close() {
        calls.shutdownNow();
        if (api != null) {
            api.close();
        }
    }

    private void add(AnyOrigin routes, String path, BiFunction<Claims, Request, Response> action) {
        routes.addPreflight(path, "*/*");
        routes.add("POST", path, request -> CompletableFuture.supplyAsync(() -> authorise(request, action), calls));
    }

    private Response authorise(Request request, BiFunction<Claims, Request, Response> action) {
        try {
            long nowMs = System.currentTimeMillis();
            Claims claims = tokens.verify(Objects.requireNonNullElse(request.bearer(), ""), nowMs);
            if (claims.isExpired(nowMs)) {
                return Response.text(401, "This link has expired.");
            }
            return action.apply(claims, request);
        } catch (Tokens.BadTokenException e) {
            return Response.text(401, "This link is not valid for this cluster.");
        } catch (IllegalArgumentException e) {
            return Response.text(400, Objects.toString(e.getMessage()));
        }
    }

    private Response admit(Claims invitation, Request request) {
        String name = Names.participant(Objects.requireNonNullElse(request.query("name"), ""));
        if (invitation.access() == Claims.Access.ADMIN) {
            return Response.text(403, "The link needs a listener's or a speaker's token.");
        } else if (api().call(new Write.CreateRoom(invitation.room())) instanceof Answer.Failed<?> failed
                && failed.problem() != Problem.ALREADY_EXISTS) {
            return Response.text(503, failed.message());
        }
        return Response.text(200, mint(name, invitation.room(), invitation.access(), invitation.expiresAtMs()));
    }

    private Response moveFloor(Claims visitor, Request request) {
        if (visitor.access() != Claims.Access.SPEAKER) {
            return Response.text(403, "This link is for listening only.");
        }
        String release = request.query("release");
        Write<RoomInfo> write = release == null
                ? new Write.GrantFloor(visitor.room(), visitor.participant())
                : new Write.RevokeFloor(visitor.room(), Long.parseLong(release));
        return switch (api().call(write)) {
            case Answer.Ok<RoomInfo> ok ->
                Response.text(200, Long.toString(ok.value().floor().grant()));
            case Answer.Failed<RoomInfo> failed -> Response.text(409, failed.message());
        };
    }

    private synchronized ApiClient api() {
        try {
            if (api == null) {
                api = new ApiClient(
                        dir.apiUrls(),
                        () -> mint("room-page", "", Claims.Access.ADMIN, System.currentTimeMillis() + 60_000),
                        dir.authorityFile());
            }
            return api;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String mint(String participant, String room, Claims.Access access, long expiresAtMs) {
        try {
            return dir.minter().mint(new Claims(participant, room, access, System.currentTimeMillis(), expiresAtMs));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
