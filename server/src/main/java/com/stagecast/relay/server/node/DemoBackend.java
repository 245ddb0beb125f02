package com.stagecast.relay.server.node;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.edge.http.AnyOrigin;
import com.stagecast.relay.edge.http.Refusals;
import com.stagecast.relay.host.http.Request;
import com.stagecast.relay.host.http.Response;
import com.stagecast.relay.host.http.Routes;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.server.ClusterDir;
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

    DemoBackend(ClusterDir dir, Tokens tokens, Routes routes) {
        this.dir = dir;
        this.tokens = tokens;
        routes.add("GET", "/demo", _ -> Response.empty(204).now());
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
                return Refusals.of(Reason.TOKEN_EXPIRED, 0);
            }
            return action.apply(claims, request);
        } catch (Tokens.BadTokenException e) {
            return Refusals.of(Reason.BAD_TOKEN, 0);
        } catch (IllegalArgumentException e) {
            return Response.text(400, Objects.toString(e.getMessage()));
        }
    }

    private Response admit(Claims invitation, Request request) {
        String name = Names.participant(Objects.requireNonNullElse(request.query("name"), ""));
        if (invitation.access() == Claims.Access.ADMIN) {
            return Refusals.of(Reason.WRONG_ROLE, 0);
        } else if (api().call(new Write.CreateRoom(invitation.room())) instanceof Answer.Failed<?> failed
                && failed.problem() != Problem.ALREADY_EXISTS) {
            return Response.text(503, failed.message());
        }
        return Response.text(200, mint(name, invitation.room(), invitation.access(), invitation.expiresAtMs()));
    }

    private Response moveFloor(Claims visitor, Request request) {
        if (visitor.access() != Claims.Access.SPEAKER) {
            return Refusals.of(Reason.WRONG_ROLE, 0);
        }
        String release = request.query("release");
        Answer<RoomInfo> answer =
                release == null ? grant(visitor, request.query("turn")) : release(visitor, Long.parseLong(release));
        return switch (answer) {
            case Answer.Ok<RoomInfo> ok ->
                Response.text(200, Long.toString(ok.value().floor().grant()));
            case Answer.Failed<RoomInfo> failed ->
                failed.problem().isRetryable()
                        ? Refusals.of(Reason.UNAVAILABLE, 0)
                        : Response.text(409, failed.message());
        };
    }

    /** A turn is granted once, however often the page has to ask. */
    private Answer<RoomInfo> grant(Claims visitor, @Nullable String turn) {
        CompletableFuture<Answer<RoomInfo>> answer = new CompletableFuture<>();
        Write.GrantFloor write = new Write.GrantFloor(visitor.room(), visitor.participant());
        api().call(turn == null ? "" : "room-page " + turn, write, answer::complete);
        return answer.join();
    }

    /** The grant is 0 from a page that never learnt whether it got one. */
    private Answer<RoomInfo> release(Claims visitor, long grant) {
        if (grant != 0) {
            return api().call(new Write.RevokeFloor(visitor.room(), grant));
        }
        Answer<RoomInfo> now = api().call(new Read.GetRoom(visitor.room()));
        return now instanceof Answer.Ok<RoomInfo> ok
                        && ok.value().floor().speaker().equals(visitor.participant())
                ? release(visitor, ok.value().floor().grant())
                : now;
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
