package com.stagecast.relay.drill.soak;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.soak.Visits.Visit;
import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.sdp.SdpException;
import com.stagecast.relay.server.browser.WhepPlayer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletionStage;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A soak's browsers and encoders, which leave properly, vanish, or never finish connecting. */
@SuppressWarnings("FutureReturnValueIgnored") // a visit that fails shows as one that heard nothing
final class WebFans implements AutoCloseable {
    private static final int STAY_MS = 2500;

    private final Site site;
    private final Visits visits;
    private final Shows shows;
    private final List<Edge> edges;
    private final Random random;
    private final DtlsIdentity identity = new DtlsIdentity();
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    record Edge(String name, URI url) {}

    WebFans(Site site, Visits visits, Shows shows, List<Edge> edges, Random random) {
        this.site = site;
        this.visits = visits;
        this.shows = shows;
        this.edges = edges;
        this.random = random;
    }

    void start(double pace) {
        site.after(5000, () -> {
            site.every(500 / pace, this::visitBySocket);
            site.every(1250 / pace, this::visitByWhep);
            site.every(5000 / pace, this::visitByWhip);
            site.every(4000 / pace, this::abandonOffer);
            site.every(2000 / pace, this::openTunnel);
        });
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private void visitBySocket() {
        Edge edge = anyEdge();
        String room = shows.anyRoom();
        String token = newToken(room);
        Visit visit = visits.begin("websocket", edge.name(), room);
        connect(edge, "/v1/listen", new Witness(visit))
                .thenCompose(socket -> socket.sendText(token, true))
                .thenCompose(socket -> socket.sendText("0", true))
                .whenComplete((socket, failure) -> {
                    if (failure == null) {
                        leaveLater(socket);
                    } else {
                        visit.fail(failure);
                    }
                });
    }

    private void openTunnel() {
        site.count("tunnels");
        connect(anyEdge(), "/v1/tunnel/door", new WebSocket.Listener() {}).thenAccept(this::leaveLater);
    }

    private CompletionStage<WebSocket> connect(Edge edge, String path, WebSocket.Listener listener) {
        return http.newWebSocketBuilder()
                .buildAsync(URI.create("ws://" + edge.url().getAuthority() + path), listener);
    }

    private void leaveLater(WebSocket socket) {
        site.after(STAY_MS, () -> {
            switch (random.nextInt(3)) {
                case 0 -> socket.sendClose(WebSocket.NORMAL_CLOSURE, "");
                case 1 -> socket.abort();
                default -> {} // falls silent, for the server to notice
            }
            site.after(60_000, socket::abort);
        });
    }

    private void visitByWhep() {
        Edge edge = anyEdge();
        String room = shows.anyRoom();
        long id = random.nextLong();
        Visit visit = visits.begin("whep", edge.name(), room);
        offer(edge, "whep", room, WhepPlayer.offer(identity, id)).whenComplete((answer, failure) -> {
            if (failure != null) {
                visit.fail(failure);
            } else if (answer.statusCode() == 201) {
                visit.note("answered", "");
                site.swarm.post(() -> {
                    WhepPlayer player = stay(id, answer, visit::onAudio);
                    site.after(STAY_MS, () -> visit.end(player.isSecured() ? "secured" : "not secured", ""));
                });
            } else {
                String cause = answer.statusCode() == 307
                        ? "sent elsewhere"
                        : "refused: " + answer.body().split(":", 2)[0];
                visit.end(cause, "status " + answer.statusCode());
            }
        });
    }

    private void visitByWhip() {
        long id = random.nextLong();
        site.count("whip_visits");
        offer(anyEdge(), "whip", shows.anyRoom(), WhepPlayer.offer(identity, id).replace("recvonly", "sendonly"))
                .thenAccept(answer -> {
                    if (answer.statusCode() == 201) {
                        site.swarm.post(() -> stay(id, answer, () -> {}));
                    }
                });
    }

    private void abandonOffer() {
        site.count("abandoned_offers");
        String sdp = WhepPlayer.offer(identity, random.nextLong());
        if (random.nextInt(5) == 0) {
            offer(anyEdge(), "whip", shows.anyRoom(), sdp.replace("recvonly", "sendonly"));
        } else {
            offer(anyEdge(), "whep", shows.anyRoom(), sdp);
        }
    }

    private CompletionStage<HttpResponse<String>> offer(Edge edge, String protocol, String room, String sdp) {
        HttpRequest post = HttpRequest.newBuilder(edge.url().resolve("/v1/" + protocol))
                .header("Authorization", "Bearer " + newToken(room))
                .header("Content-Type", "application/sdp")
                .POST(HttpRequest.BodyPublishers.ofString(sdp))
                .build();
        return http.sendAsync(post, HttpResponse.BodyHandlers.ofString());
    }

    private WhepPlayer stay(long id, HttpResponse<String> answer, Runnable onAudio) {
        SwarmClient client = site.swarm.open();
        WhepPlayer player;
        try {
            player = new WhepPlayer(client, identity, id, answer.body(), (_, _, _, _, _) -> onAudio.run());
        } catch (SdpException e) {
            throw new IllegalStateException("the server's answer is unreadable", e);
        }
        client.start(player);
        site.after(STAY_MS, () -> {
            client.close();
            if (random.nextBoolean()) {
                URI session = answer.uri()
                        .resolve(answer.headers().firstValue("Location").orElseThrow());
                http.sendAsync(
                        HttpRequest.newBuilder(session).DELETE().build(), HttpResponse.BodyHandlers.discarding());
            }
        });
        return player;
    }

    private String newToken(String room) {
        return site.token(site.newName("web"), room, Claims.Access.SPEAKER);
    }

    private Edge anyEdge() {
        return edges.get(random.nextInt(edges.size()));
    }

    private record Witness(Visit visit) implements WebSocket.Listener {
        private static final Pattern REASON = Pattern.compile("\"reason\":\"(\\w+)");

        @Override
        public @Nullable CompletionStage<?> onBinary(WebSocket socket, ByteBuffer data, boolean last) {
            visit.onAudio();
            socket.request(1);
            return null;
        }

        @Override
        public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence message, boolean last) {
            Matcher reason = REASON.matcher(message);
            if (reason.find()) {
                visit.end("refused: " + reason.group(1), message.toString());
            } else {
                visit.note("seated", message.toString());
            }
            socket.request(1);
            return null;
        }

        @Override
        public @Nullable CompletionStage<?> onClose(WebSocket socket, int status, String reason) {
            visit.end("closed", Integer.toString(status));
            return null;
        }

        @Override
        public void onError(WebSocket socket, Throwable failure) {
            visit.fail(failure);
        }
    }
}
