package com.stagecast.relay.drill.soak;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.web.WhepPlayer;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.sdp.SdpException;
import com.stagecast.relay.host.swarm.SwarmClient;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A soak's browsers and encoders, which leave properly, vanish, or never finish connecting. */
@SuppressWarnings("FutureReturnValueIgnored") // a visit that fails shows as one that heard nothing
final class WebFans implements AutoCloseable {
    private static final int STAY_MS = 2500;

    private final Site site;
    private final Shows shows;
    private final List<URI> edges;
    private final Random random;
    private final DtlsIdentity identity = new DtlsIdentity();
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    WebFans(Site site, Shows shows, List<URI> edges, Random random) {
        this.site = site;
        this.shows = shows;
        this.edges = edges;
        this.random = random;
    }

    void start(double pace) {
        site.after(5000, () -> {
            site.every(500 / pace, this::visitBySocket);
            site.every(1000 / pace, () -> visitByWebRtc("whep", "recvonly"));
            site.every(4000 / pace, () -> visitByWebRtc("whip", "sendonly"));
            site.every(2000 / pace, this::openTunnel);
        });
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private void visitBySocket() {
        String token = newToken();
        Runnable onAudio = countOnce("websocket_visits");
        connect("/v1/listen", onAudio)
                .thenCompose(socket -> socket.sendText(token, true))
                .thenCompose(socket -> socket.sendText("0", true))
                .thenAccept(this::leaveLater);
    }

    private void openTunnel() {
        site.count("tunnels");
        connect("/v1/tunnel/door", () -> {}).thenAccept(this::leaveLater);
    }

    private CompletionStage<WebSocket> connect(String path, Runnable onBinary) {
        URI uri = URI.create("ws://" + anyEdge().getAuthority() + path);
        return http.newWebSocketBuilder().buildAsync(uri, new WebSocket.Listener() {
            @Override
            public @Nullable CompletionStage<?> onBinary(WebSocket socket, ByteBuffer data, boolean last) {
                onBinary.run();
                socket.request(1);
                return null;
            }
        });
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

    private void visitByWebRtc(String protocol, String direction) {
        long id = random.nextLong();
        HttpRequest post = HttpRequest.newBuilder(anyEdge().resolve("/v1/" + protocol))
                .header("Authorization", "Bearer " + newToken())
                .header("Content-Type", "application/sdp")
                .POST(HttpRequest.BodyPublishers.ofString(
                        WhepPlayer.offer(identity, id).replace("recvonly", direction)))
                .build();
        boolean abandons = random.nextInt(5) == 0;
        Runnable onAudio = countOnce(abandons ? "abandoned_offers" : protocol + "_visits");
        http.sendAsync(post, HttpResponse.BodyHandlers.ofString()).thenAccept(response -> {
            if (response.statusCode() == 201 && !abandons) {
                site.swarm.post(() -> stay(id, response, onAudio));
            }
        });
    }

    private void stay(long id, HttpResponse<String> answer, Runnable onAudio) {
        SwarmClient client = site.swarm.open();
        try {
            client.start(new WhepPlayer(client, identity, id, answer.body(), (_, _, _, _, _) -> onAudio.run()));
        } catch (SdpException e) {
            throw new IllegalStateException("the server's answer is unreadable", e);
        }
        site.after(STAY_MS, () -> {
            client.close();
            if (random.nextBoolean()) {
                URI session = URI.create(answer.headers().firstValue("Location").orElseThrow());
                http.sendAsync(
                        HttpRequest.newBuilder(session).DELETE().build(), HttpResponse.BodyHandlers.discarding());
            }
        });
    }

    /** Counts a visit, and returns what to call for each of its frames. */
    private Runnable countOnce(String total) {
        site.count(total);
        AtomicBoolean heard = new AtomicBoolean();
        return () -> {
            if (!heard.getAndSet(true)) {
                site.count(total + "_that_heard");
            }
        };
    }

    private String newToken() {
        return site.token(site.newName("web"), shows.anyRoom(), Claims.Access.SPEAKER);
    }

    private URI anyEdge() {
        return edges.get(random.nextInt(edges.size()));
    }
}
