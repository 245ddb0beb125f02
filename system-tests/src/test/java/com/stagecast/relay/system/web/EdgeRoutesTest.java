package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Claims.Access;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.edge.Edge;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.browser.WhepPlayer;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.EdgeSettings;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.local.Founding;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.node.Hooks;
import com.stagecast.relay.server.node.RunningNode;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every route of a real voice node, with every kind of bad credential. A route that is not sorted here fails. */
@Timeout(120)
@RealTime
class EdgeRoutesTest {
    private static final String OFFER = WhepPlayer.offer(new DtlsIdentity(), 1);
    private static final String SENDING = OFFER.replace("recvonly", "sendonly");
    private static final String FRAGMENT = "application/trickle-ice-sdpfrag";
    private static final List<String> FOR_LISTENERS = List.of("POST /v1/whep", "GET /v1/listen", "GET /v1/play");
    private static final List<String> FOR_SPEAKERS = List.of("POST /v1/whip", "PUT /v1/rtp/{ssrc}", "GET /v1/speak");
    private static final List<String> BY_SECRET_NAME = List.of(
            "DELETE /v1/sessions/{name}",
            "DELETE /sessions/{name}",
            "PATCH /v1/sessions/{name}",
            "GET /v1/follow",
            "GET /v1/messages",
            "GET /v1/standby");

    /** Fixed answers, and the tunnel, whose far end makes the checks. */
    private static final String OPEN =
            "OPTIONS .*|GET /(room\\.(css|js))?|GET /v1/(servers|whep|whip|sessions/\\{name}|tunnel/\\{to})";

    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private static final List<RunningNode> NODES = new ArrayList<>();
    private static ClusterDir dir;
    private static URI edge;
    private static String removed;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        InetAddress host = InetAddress.getLoopbackAddress();
        Layout layout = new Layout(FreePorts.forNodes(2), 10)
                .add(
                        "one",
                        host,
                        "west",
                        Lane.A,
                        false,
                        List.of(Role.VOICE, Role.BRIDGE, Role.BROKER, Role.REGISTRY, Role.DIRECTORY))
                .add("two", host, "west", Lane.B, false, List.of(Role.BRIDGE, Role.BROKER));
        EdgeSettings settings = new EdgeSettings(List.of("127.0.0.1/32"), true);
        ClusterFile file = new ClusterFile(layout.nodes().stream()
                .map(node -> NodeConfig.of(node).with(node.has(Role.VOICE) ? settings : EdgeSettings.DEFAULT))
                .toList());
        dir = ClusterDir.create(folder, file);
        edge = URI.create(file.node("one").url(NodeConfig.Service.EDGE));
        for (String name : file.names()) {
            NODES.add(RunningNode.start(dir, name, Hooks.NONE));
        }
        Founding.found(dir);
        while (!NODES.stream().allMatch(node -> node.whyNotReady().isEmpty())) {
            Thread.sleep(20);
        }
        removed = token(dir.minter(), "troll", "final", Access.SPEAKER, 600_000);
        String admin = token(dir.minter(), "test", "", Access.ADMIN, 600_000);
        try (ApiClient api = new ApiClient(dir.apiUrls(), () -> admin, dir.authorityFile())) {
            for (Write<?> write : List.of(
                    new Write.CreateRoom("final"),
                    new Write.RemoveParticipant("final", "troll"),
                    new Write.GrantFloor("final", "ana"))) {
                assertThat(api.call(write)).isInstanceOf(Answer.Ok.class);
            }
        }
    }

    @AfterAll
    static void stop() {
        NODES.forEach(RunningNode::close);
    }

    @Test
    void everyRouteIsGuardedOrKnownToBeOpen() throws IOException {
        SimCluster cluster = SimCluster.start(Scale.of(1, 2, 10), 1);
        Edge any = new SimEdges(cluster).on(cluster.nodes(Role.VOICE).getFirst().node());

        assertThat(any.routes().list())
                .filteredOn(route -> !route.matches(OPEN))
                .containsExactlyInAnyOrderElementsOf(Stream.of(FOR_LISTENERS, FOR_SPEAKERS, BY_SECRET_NAME)
                        .flatMap(List::stream)
                        .toList());
    }

    static Stream<String> guardedByTokens() {
        return Stream.concat(FOR_LISTENERS.stream(), FOR_SPEAKERS.stream());
    }

    @ParameterizedTest
    @MethodSource
    void guardedByTokens(String route) throws Exception {
        Access needed = FOR_SPEAKERS.contains(route) ? Access.SPEAKER : Access.LISTENER;
        Minter minter = dir.minter();

        assertThat(knock(route, "")).contains("bad_token");
        assertThat(knock(route, token(foreignMinter(), "ana", "final", needed, 60_000)))
                .contains("bad_token");
        assertThat(knock(route, token(minter, "ana", "final", needed, -2 * Claims.LEEWAY_MS)))
                .contains("token_expired");
        assertThat(knock(route, token(minter, "ana", "final", Access.ADMIN, 60_000)))
                .contains("wrong_role");
        assertThat(knock(route, token(minter, "ana", "nowhere", needed, 60_000)))
                .contains("no_such_room");
        assertThat(knock(route, removed)).contains("removed");
        if (needed == Access.SPEAKER) {
            assertThat(knock(route, token(minter, "ana", "final", Access.LISTENER, 60_000)))
                    .contains("wrong_role");
        }
        assertThat(knock(route, token(minter, "ana", "final", needed, 60_000)))
                .containsAnyOf("201 ", "\"status\"", "\"answer\"");
    }

    @ParameterizedTest
    @FieldSource("BY_SECRET_NAME")
    void noTokenStandsInForASessionsName(String route) throws Exception {
        assertThat(knock(route, speakersToken())).containsAnyOf("404 ", "\"end\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"POST /demo/tokens?name=x", "POST /demo/floor"})
    void theDemoBackendNeedsALiveInvitation(String route) throws Exception {
        assertThat(knock(route, "")).startsWith("401");
        assertThat(knock(route, token(foreignMinter(), "ana", "final", Access.SPEAKER, 60_000)))
                .startsWith("401");
        assertThat(knock(route, token(dir.minter(), "ana", "final", Access.SPEAKER, -2 * Claims.LEEWAY_MS)))
                .startsWith("401");
        assertThat(knock(route, token(dir.minter(), "ana", "final", Access.ADMIN, 60_000)))
                .startsWith("403");
    }

    @Test
    void aTunnelLeadsToNoPortThatIsClosedToClients() throws Exception {
        for (Role role : List.of(Role.BRIDGE, Role.REGISTRY, Role.DIRECTORY)) {
            assertThat(firstText("/v1/tunnel/" + dir.read().node("one").node().addressOf(role), _ -> {}))
                    .isEqualTo("closed");
        }
    }

    @Test
    void aSocketIsClosedForAudioBeforeItsTokenOrForAnOversizeMessage() throws Exception {
        assertThat(firstText(
                        "/v1/speak",
                        socket ->
                                socket.sendBinary(ByteBuffer.allocate(20), true).join()))
                .isEqualTo("closed");
        assertThat(firstText(
                        "/v1/listen",
                        socket -> socket.sendText("x".repeat(8193), true).join()))
                .isEqualTo("closed");
        assertThat(NODES.getFirst()
                        .counters()
                        .get("edge")
                        .dropped("socket_no_token")
                        .value())
                .isOne();
    }

    @Test
    void anEncoderThatTakesTheLocationForAWholePathCanHangUp() throws Exception {
        HttpResponse<String> created = send("POST", "/v1/whip", speakersToken(), "application/sdp", SENDING);
        String path = "/" + created.headers().firstValue("Location").orElseThrow();

        assertThat(send("DELETE", path, "", FRAGMENT, "").statusCode()).isEqualTo(200);
    }

    @Test
    void whipIsAnsweredAsItsRfcSays() throws Exception {
        HttpResponse<String> created = send("POST", "/v1/whip", speakersToken(), "application/sdp", SENDING);
        String session = created.uri()
                .resolve(created.headers().firstValue("Location").orElseThrow())
                .toString();
        String twoVoices = SENDING + "m=audio 9 UDP/TLS/RTP/SAVPF 111\na=mid:1\n";

        assertThat(created.body()).contains("a=rtcp-mux-only");
        assertThat(send("OPTIONS", "/v1/whip", "", FRAGMENT, "").headers().firstValue("Accept-Post"))
                .hasValue("application/sdp");
        assertThat(List.of(
                        send("PATCH", session, "", FRAGMENT, "a=ice-ufrag:0000000000000001\r\na=end-of-candidates\r\n"),
                        send("PATCH", session, "", FRAGMENT, "a=ice-ufrag:anew\r\n"),
                        send("PATCH", session, "", "text/plain", ""),
                        send("POST", "/v1/whip", speakersToken(), "application/sdp", twoVoices),
                        send("POST", "/v1/whip", speakersToken(), "application/sdp", SENDING + "a=x\n".repeat(1000)),
                        send("DELETE", session, "", FRAGMENT, "")))
                .extracting(HttpResponse::statusCode)
                .containsExactly(204, 422, 415, 422, 400, 200);
    }

    @Test
    void aPatchThatIsNoFragmentIsRefusedAndEndsNothing() throws Exception {
        HttpResponse<String> created = send("POST", "/v1/whip", speakersToken(), "application/sdp", SENDING);
        String session = "/v1/" + created.headers().firstValue("Location").orElseThrow();
        String candidate =
                "m=audio 9 UDP/TLS/RTP/SAVPF 111\r\na=mid:0\r\na=candidate:1 1 udp 2122260223 ::1 5000 typ host\r\n";

        assertThat(List.of(
                        send("PATCH", session, "", FRAGMENT, "{\"candidate\": 1}"),
                        send("PATCH", session, "", FRAGMENT, "a=candidate:1 1 udp\r\n"),
                        send("PATCH", session, "", FRAGMENT, ""),
                        send("PATCH", session, "", "application/sdp", SENDING),
                        send("PATCH", session, "", FRAGMENT, candidate),
                        send("DELETE", session, "", FRAGMENT, "")))
                .extracting(HttpResponse::statusCode)
                .containsExactly(400, 400, 400, 422, 204, 200);
    }

    @Test
    void aPlayerCanTellTheWhepEndpointByItsHead() throws Exception {
        HttpResponse<String> head = send("HEAD", "/v1/whep", "", FRAGMENT, "");

        assertThat(head.statusCode()).isEqualTo(200);
        assertThat(head.headers().firstValue("Content-Type")).hasValue("application/sdp");
        assertThat(head.headers().firstValue("Link")).hasValue("<urn:ietf:params:whep>; rel=\"profile\"");
    }

    /** The first thing that the route says, once it is not too busy to say anything. */
    private static String knock(String route, String token) throws Exception {
        String[] parts = route.replaceAll("\\{\\w+}", "7").split(" ", 2);
        String answer;
        if (parts[0].equals("GET")) {
            String first = route.endsWith("play") ? token + "\n" + OFFER : token;
            answer = firstText(parts[1], socket -> {
                var _ = socket.sendText(first, true).join().sendText("0", true);
            });
        } else {
            HttpResponse<String> response =
                    send(parts[0], parts[1], token, "application/sdp", route.endsWith("whep") ? OFFER : SENDING);
            answer = response.statusCode() + " " + response.body();
        }
        return answer.contains("overloaded") || answer.contains("unavailable") ? knockLater(route, token) : answer;
    }

    private static String knockLater(String route, String token) throws Exception {
        Thread.sleep(200);
        return knock(route, token);
    }

    private static String firstText(String path, Consumer<WebSocket> opening) throws Exception {
        CompletableFuture<String> first = new CompletableFuture<>();
        WebSocket.Listener listener = new WebSocket.Listener() {
            @Override
            public CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean last) {
                first.complete(text.toString());
                return null;
            }

            @Override
            public CompletionStage<?> onClose(WebSocket socket, int status, String reason) {
                return onText(socket, "closed", true);
            }

            @Override
            public void onError(WebSocket socket, Throwable broken) {
                first.complete("closed");
            }
        };
        WebSocket socket = HTTP.newWebSocketBuilder()
                .buildAsync(URI.create("ws://" + edge.getAuthority() + path), listener)
                .get();
        try {
            opening.accept(socket);
            return first.get();
        } finally {
            socket.abort();
        }
    }

    private static HttpResponse<String> send(String method, String target, String token, String type, String body)
            throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(edge.resolve(target))
                .header("Content-Type", type)
                .header("If-Match", "*")
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        if (!token.isEmpty()) {
            request.header("Authorization", "Bearer " + token);
        }
        return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    private static String speakersToken() throws IOException {
        return token(dir.minter(), "ana", "final", Access.SPEAKER, 60_000);
    }

    private static Minter foreignMinter() {
        return new Minter(SigningKey.generate(new Random(9)));
    }

    private static String token(Minter minter, String participant, String room, Access access, long lifeMs) {
        long nowMs = System.currentTimeMillis();
        return minter.mint(new Claims(participant, room, access, nowMs, nowMs + lifeMs));
    }
}
