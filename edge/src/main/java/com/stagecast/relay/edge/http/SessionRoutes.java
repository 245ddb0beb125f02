package com.stagecast.relay.edge.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.edge.sdp.IceFragment;
import com.stagecast.relay.edge.sdp.SdpException;
import com.stagecast.relay.edge.session.SessionRequests;
import com.stagecast.relay.edge.session.SessionRequests.Answer;
import com.stagecast.relay.host.http.Request;
import com.stagecast.relay.host.http.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** What a client may do with the URL of its WHIP, WHEP or RTP session, at any voice server of that session's cell. */
public final class SessionRoutes {
    static final String PATH = "/v1/sessions/";

    private final Executor loop;
    private final SessionRequests sessions;
    private final Signposts signposts;

    public SessionRoutes(Executor loop, SessionRequests sessions, Signposts signposts) {
        this.loop = loop;
        this.sessions = sessions;
        this.signposts = signposts;
    }

    public void addTo(AnyOrigin routes) {
        routes.add("DELETE", PATH + "{name}", this::onDelete);
        routes.add("DELETE", "/sessions/{name}", this::onDelete); // OBS takes a relative Location for the whole path.
        routes.add("PATCH", PATH + "{name}", request -> ask(request, sessions::lookUp, found -> patch(request, found)));
        routes.add("GET", PATH + "{name}", _ -> Response.empty(204).now());
        routes.addPreflight(PATH + "{name}", MediaTypes.SDP);
    }

    private CompletionStage<Response> onDelete(Request request) {
        return ask(request, sessions::delete, _ -> Response.empty(200));
    }

    private CompletionStage<Response> ask(
            Request request, BiConsumer<String, Consumer<Answer>> question, Function<Answer, Response> ifDone) {
        String name = request.param("name");
        return CompletableFuture.supplyAsync(
                        () -> {
                            String otherCell = signposts.inAnotherCell(name);
                            if (otherCell != null) { // Cells never talk to each other.
                                return Response.empty(307)
                                        .withHeader("Location", otherCell + request.path())
                                        .now();
                            }
                            CompletableFuture<Answer> answered = new CompletableFuture<>();
                            question.accept(name, answered::complete);
                            return answered.thenApply(answer -> respond(answer, ifDone));
                        },
                        loop)
                .thenCompose(Function.identity());
    }

    private static Response respond(Answer answer, Function<Answer, Response> ifDone) {
        return switch (answer.outcome()) {
            case DONE -> ifDone.apply(answer);
            case NO_SUCH_SESSION -> Response.text(404, "there is no such session\n");
            case NOT_SAVED ->
                Response.text(500, "it has ended, but the node's disk fails, so a restart may bring it back\n");
            case UNSURE ->
                Response.text(503, "a server that may hold this session does not answer: try again\n")
                        .withHeader("Retry-After", "1");
        };
    }

    /** A lite agent learns the client's addresses from its checks, so trickled candidates need no action. */
    private static Response patch(Request request, Answer session) {
        if (MediaTypes.isOf(request, MediaTypes.SDP)) {
            return Response.text(422, "this session has its answer, and takes no further SDP\n");
        } else if (!MediaTypes.isOf(request, MediaTypes.ICE_FRAGMENT)) {
            return Response.text(415, "send candidates as " + MediaTypes.ICE_FRAGMENT + "\n");
        }
        try {
            return IceFragment.restarts(new String(request.body(), UTF_8), session.iceFragment())
                    ? Response.text(422, "ICE cannot be restarted: post a new offer\n")
                    : Response.empty(204);
        } catch (SdpException e) {
            return Response.text(400, e.getMessage() + "\n");
        }
    }
}
