package com.stagecast.relay.edge.http;

import static com.stagecast.relay.edge.http.MediaTypes.SDP;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.stagecast.relay.edge.ingest.Declaration;
import com.stagecast.relay.edge.sdp.Description;
import com.stagecast.relay.edge.sdp.SdpException;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Doorman;
import com.stagecast.relay.edge.session.Resources;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.host.http.Request;
import com.stagecast.relay.host.http.Response;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Reason;
import java.net.URI;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** WHIP (RFC 9725), WHEP and the registration of plain RTP, for callers from any origin. */
public final class Signalling {
    /** What turns a request into a session. */
    public interface Openers {
        /** WHEP. */
        void play(Address from, String token, Description offer, Client client);

        /** WHIP. */
        void publish(String token, Description offer, Declaration declared, Client client);

        boolean takesRtp();

        void registerRtp(int ssrc, boolean twin, String token, Client client);
    }

    private static final SecureRandom SALTS = new SecureRandom();

    /** By these two headers a player knows a WHEP endpoint. */
    private static final Response WHEP_ENDPOINT =
            Response.of(200, SDP, new byte[0]).withHeader("Link", "<urn:ietf:params:whep>; rel=\"profile\"");

    private final Openers openers;
    private final Executor loop;
    private final Doorman doorman;
    private final Resources resources;
    private final Signposts signposts;

    public Signalling(Openers openers, Executor loop, Doorman doorman, Resources resources, Signposts signposts) {
        this.openers = openers;
        this.loop = loop;
        this.doorman = doorman;
        this.resources = resources;
        this.signposts = signposts;
    }

    public void addTo(AnyOrigin routes) {
        routes.add("POST", "/v1/whep", request -> onOffer(request, true));
        routes.add("POST", "/v1/whip", request -> onOffer(request, false));
        routes.add("PUT", "/v1/rtp/{ssrc}", this::onRtp);
        routes.add("GET", "/v1/servers", _ -> CompletableFuture.supplyAsync(this::servers, loop));
        routes.add("GET", "/v1/whep", _ -> WHEP_ENDPOINT.now());
        routes.add("GET", "/v1/whip", _ -> Response.empty(204).now());
        routes.addPreflight("/v1/whep", SDP);
        routes.addPreflight("/v1/whip", SDP);
    }

    private Response servers() {
        ArrayNode urls = JsonNodeFactory.instance.arrayNode();
        signposts.all().forEach(urls::add);
        return Response.of(200, "application/json", urls.toString().getBytes(UTF_8))
                .withHeader("Cache-Control", "no-store");
    }

    private CompletionStage<Response> onOffer(Request request, boolean listens) {
        if (!MediaTypes.isOf(request, SDP)) {
            return Response.text(415, "send an offer as " + SDP + "\n").now();
        }
        try {
            Description offer = new Description(new String(request.body(), UTF_8));
            if (listens ? !offer.receivesAudio() : !offer.sendsAudio()) {
                return Response.text(422, "the offer must " + (listens ? "receive" : "send") + " audio\n")
                        .now();
            }
            if (!listens && offer.repeatsAKind()) {
                return Response.text(422, "the offer may have one audio track and one video track\n")
                        .now();
            }
            return listens
                    ? open(
                            request,
                            true,
                            offer.iceFragment(),
                            (token, client) -> openers.play(Address.of(request.remote()), token, offer, client))
                    : publish(request, offer);
        } catch (SdpException e) {
            return Response.text(400, e.getMessage() + "\n").now();
        }
    }

    private CompletionStage<Response> publish(Request request, Description offer) {
        Declaration declared;
        try {
            declared = Declaration.of(request);
        } catch (IllegalArgumentException e) {
            return Response.text(400, e.getMessage() + "\n").now();
        }
        return open(
                request,
                false,
                offer.iceFragment(),
                (token, client) -> openers.publish(token, offer, declared, client));
    }

    private CompletionStage<Response> onRtp(Request request) {
        String ssrc = request.param("ssrc");
        String twin = request.query("twin");
        if (!openers.takesRtp()) {
            return Response.text(403, "plain RTP is off on this node: set rtp_from in the cluster file\n")
                    .now();
        } else if (!ssrc.matches("\\d{1,10}") || Long.parseLong(ssrc) >= 1L << 32) {
            return Response.text(400, "an SSRC is a number below 2^32\n").now();
        } else if (twin != null && !twin.matches("true|false")) {
            return Response.text(400, "twin must be true or false\n").now();
        }
        return open(
                request,
                false,
                "",
                (token, client) ->
                        openers.registerRtp(Integer.parseUnsignedInt(ssrc), "true".equals(twin), token, client));
    }

    private CompletionStage<Response> open(
            Request request, boolean listens, String iceFragment, BiConsumer<String, Client> opener) {
        String token = tokenOf(request);
        if (token == null) {
            return Refusals.of(Reason.BAD_TOKEN, 0).now();
        }
        Redirect redirect = listens && request.query("moved") == null ? new Redirect(token, request.body()) : null;
        Call call = new Call(redirect, iceFragment, sessionsFrom(request));
        Runnable knock = listens
                ? () -> opener.accept(token, call)
                : () -> doorman.admit(request.remote(), call, admitted -> opener.accept(token, admitted));
        var _ = CompletableFuture.runAsync(knock, loop).exceptionally(bug -> {
            call.response.completeExceptionally(bug);
            return null;
        });
        return call.response;
    }

    private static @Nullable String tokenOf(Request request) {
        String sealed = request.query("sealed");
        if (request.bearer() != null) {
            return request.bearer();
        }
        return sealed == null ? request.query("token") : SealedToken.open(sealed, request.body());
    }

    /**
     * Relative, since only the client knows the name, the scheme and the path prefix under which it reached us. But OBS
     * would lose a prefix, so an encoder is given the whole of a public URL that has one.
     */
    private String sessionsFrom(Request request) {
        String own = request.path().endsWith("/whip") ? signposts.ownUrl() : null;
        if (own != null && !URI.create(own).getPath().isEmpty()) {
            return own + SessionRoutes.PATH;
        }
        return request.params().containsKey("ssrc") ? "../sessions/" : "sessions/";
    }

    /** What it takes to send a player on to another node. */
    private record Redirect(String token, byte[] offer) {}

    private final class Call implements Client {
        final CompletableFuture<Response> response = new CompletableFuture<>();
        private final String iceFragment;
        private final String sessions;
        private @Nullable Redirect redirect;
        private Resources.@Nullable Resource resource;

        Call(@Nullable Redirect redirect, String iceFragment, String sessions) {
            this.sessions = sessions;
            this.iceFragment = iceFragment;
            this.redirect = redirect;
        }

        @Override
        public void onOpened(Session session, String answer) {
            redirect = null;
            resource = resources.add(session, iceFragment);
            Response created = answer.isEmpty() ? Response.empty(201) : Response.of(201, SDP, answer.getBytes(UTF_8));
            response.complete(created.withHeader("Location", sessions + resource.name()));
        }

        @Override
        public void onSurvey() {
            if (resource != null) {
                resource.onSurvey();
            }
        }

        @Override
        public void onChanged() {
            if (resource != null) {
                resource.onChanged();
            }
        }

        @Override
        public void onEnded(@Nullable Reason reason, int retryMs) {
            String other = redirect == null ? null : signposts.elsewhere(redirect.token(), reason);
            if (resource != null) {
                resource.onEnded(reason, retryMs);
            } else if (redirect != null && other != null) {
                String url =
                        other + "/v1/whep?moved&sealed=" + SealedToken.seal(redirect.token(), redirect.offer(), SALTS);
                response.complete(Response.empty(307).withHeader("Location", url));
            } else {
                response.complete(Refusals.of(reason == null ? Reason.UNAVAILABLE : reason, retryMs));
            }
        }
    }
}
