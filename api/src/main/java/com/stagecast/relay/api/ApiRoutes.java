package com.stagecast.relay.api;

import com.stagecast.relay.api.wire.Endpoint;
import com.stagecast.relay.api.wire.Endpoints;
import com.stagecast.relay.api.wire.ErrorBody;
import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Operations;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.RequestChecks;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.host.http.Request;
import com.stagecast.relay.host.http.Response;
import com.stagecast.relay.host.http.Routes;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Turns HTTP requests into the registry's operations, for callers with an admin's token. */
public final class ApiRoutes {
    /** A member's first calls begin with a read, and must still be answered within 5 s and 3 s. */
    private static final long FIRST_WRITE_MS = 4900;

    private static final long FIRST_READ_MS = 2950;

    private final Function<String, Operations> operations;
    private final Tokens tokens;
    private final LongSupplier wallMs;
    private final Executor encoder;
    private volatile boolean caughtUp;

    /** The operations are picked by the room that a token names, if any. Answers are turned into JSON on {@code encoder}, so that a long page does not hold up the registry. */
    ApiRoutes(Function<String, Operations> operations, Tokens tokens, LongSupplier wallMs, Executor encoder) {
        this.operations = operations;
        this.tokens = tokens;
        this.wallMs = wallMs;
        this.encoder = encoder;
    }

    Routes routes() {
        Routes routes =
                new Routes().errors((status, message) -> json(status, new ErrorBody(problemOf(status), message)));
        Endpoints.ALL.forEach(
                endpoint -> routes.add(endpoint.method(), endpoint.path(), http -> serve(endpoint, http)));
        return routes;
    }

    private CompletionStage<Response> serve(Endpoint endpoint, Request http) {
        try {
            Claims claims = authenticate(http.bearer());
            var request = endpoint.decode(http.params(), http.query(), http.body());
            requireScope(claims, request);
            if (request instanceof Write.PutNode(Node node) && Joined.isName(node.name())) {
                // Whoever has such a name listed is given its cell's keys.
                throw new RefusedException(
                        Problem.FORBIDDEN, "only a join token can add a server under the name " + node.name());
            }
            if (!caughtUp && !(request instanceof Write.FoundCluster)) {
                Answer<?> late = new Answer.Failed<>(
                        Problem.UNAVAILABLE, "this member has only just caught up, and ran out of time");
                return serveOnceCaughtUp(endpoint, http)
                        .completeOnTimeout(
                                respond(endpoint, late),
                                request instanceof Write<?> ? FIRST_WRITE_MS : FIRST_READ_MS,
                                TimeUnit.MILLISECONDS);
            }
            String requestId = Objects.requireNonNullElse(http.header(Endpoints.REQUEST_ID_HEADER), "");
            CompletableFuture<Answer<?>> answer = new CompletableFuture<>();
            operations.apply(claims.room()).call(requestId, request, answer::complete);
            return answer.thenApplyAsync(each -> respond(endpoint, each), encoder);
        } catch (RefusedException e) {
            return respond(endpoint, e.toAnswer()).now();
        }
    }

    /** A member that has just started may lack the deny-list, so it checks the token again after a read through the log. */
    private CompletableFuture<Response> serveOnceCaughtUp(Endpoint endpoint, Request http) {
        CompletableFuture<Answer<?>> read = new CompletableFuture<>();
        operations.apply("").call("", new Read.ListRooms("", 1), read::complete);
        return read.thenComposeAsync(
                answer -> {
                    if (answer instanceof Answer.Failed<?>) {
                        return respond(endpoint, answer).now();
                    }
                    caughtUp = true;
                    return serve(endpoint, http);
                },
                encoder);
    }

    private Claims authenticate(@Nullable String token) {
        if (token == null) {
            throw new RefusedException(Problem.UNAUTHENTICATED, "send an admin's token as Authorization: Bearer");
        }
        try {
            Claims claims = tokens.verify(token, wallMs.getAsLong());
            if (claims.isExpired(wallMs.getAsLong())) {
                throw new RefusedException(Problem.UNAUTHENTICATED, "the token has expired");
            }
            if (claims.access() != Claims.Access.ADMIN) {
                throw new RefusedException(Problem.FORBIDDEN, "the API needs a token with the role admin");
            }
            return claims;
        } catch (Tokens.BadTokenException e) {
            throw new RefusedException(Problem.UNAUTHENTICATED, String.valueOf(e.getMessage()));
        }
    }

    /** A token that names a room is good only for the requests that name the same. */
    private static void requireScope(Claims claims, com.stagecast.relay.control.ops.Request<?> request) {
        if (!claims.room().isEmpty()) {
            String room = Json.MAPPER
                    .valueToTree(RequestChecks.checked("", request))
                    .path("room")
                    .asText();
            if (!room.equals(claims.room())) {
                throw new RefusedException(Problem.FORBIDDEN, "this token is only for the room that it names");
            }
        }
    }

    private static Response respond(Endpoint endpoint, Answer<?> answer) {
        return respond(endpoint.successStatus(), answer);
    }

    public static Response respond(int successStatus, Answer<?> answer) {
        return switch (answer) {
            case Answer.Ok<?> ok -> json(successStatus, ok.value());
            case Answer.Failed<?> failed -> {
                ErrorBody body = new ErrorBody(failed.problem(), failed.message());
                Response response = json(body.status(), body);
                if (failed.problem() == Problem.UNAUTHENTICATED) {
                    yield response.withHeader("WWW-Authenticate", "Bearer");
                }
                yield body.retryable() ? response.withHeader("Retry-After", "1") : response;
            }
        };
    }

    private static Problem problemOf(int status) {
        return switch (status) {
            case 404 -> Problem.NOT_FOUND;
            case 500 -> Problem.UNAVAILABLE;
            case 503 -> Problem.OVERLOADED;
            default -> Problem.INVALID;
        };
    }

    private static Response json(int status, Object value) {
        return Response.of(status, Json.MEDIA_TYPE, Json.write(value)).withHeader("Cache-Control", "no-store");
    }
}
