package com.stagecast.relay.system.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Claims.Access;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Listener;
import com.stagecast.relay.sdk.Speaker;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.browser.WhepPlayer;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.local.Founding;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.node.Hooks;
import com.stagecast.relay.server.node.RunningNode;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The edges of a real cell, of two voice servers with three seats each, over real sockets. */
@RealTime
class EdgesTest {
    private static final int SEATS = 3;
    private static final String OFFER = WhepPlayer.offer(new DtlsIdentity(), 1);
    private static final String UPGRADE = """
            GET /v1/listen HTTP/1.1\r
            Host: 127.0.0.1\r
            Connection: Upgrade\r
            Upgrade: websocket\r
            Sec-WebSocket-Version: 13\r
            Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
            \r
            """;
    private static final String QUESTION = "\u0081\u0081\0\0\0\0" + "0";
    private static final HttpClient HTTP = HttpClient.newHttpClient();
    private static final List<RunningNode> NODES = new ArrayList<>();

    private static ClusterDir dir;
    private static NodeConfig voice;
    private static RunningNode voiceNode;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        ClusterFile file = ClusterFile.of(Layout.compact(1, 2, SEATS, FreePorts.forNodes(5)));
        dir = ClusterDir.create(folder, file);
        voice = file.nodes(Role.VOICE).getFirst();
        for (String name : file.names()) {
            NODES.add(RunningNode.start(dir, name, new Hooks() {}));
        }
        Founding.found(dir);
        voiceNode = NODES.get(file.names().indexOf(voice.name()));
        await(() -> NODES.stream().allMatch(node -> node.whyNotReady().isEmpty()));
        String admin = token("test", "", Access.ADMIN);
        try (ApiClient api = new ApiClient(dir.apiUrls(), () -> admin, dir.authorityFile())) {
            assertThat(api.call(new Write.CreateRoom("final"))).isInstanceOf(Answer.Ok.class);
            assertThat(api.call(new Write.GrantFloor("final", "ana"))).isInstanceOf(Answer.Ok.class);
        }
    }

    @AfterAll
    static void stop() {
        NODES.forEach(RunningNode::close);
    }

    @Test
    void refusesWithTheStatusAndTheCause() throws Exception {
        String fan = token("fan", "final", Access.LISTENER);
        String sending = OFFER.replace("recvonly", "sendonly");
        Map<HttpResponse<String>, String> expected = onceNoneIsBusy(() -> Map.of(
                post(edge("/v1/whep"), "forged", OFFER), "401 bad_token",
                post(edge("/v1/whip"), "forged", sending), "401 bad_token",
                post(edge("/v1/whip"), fan, sending), "403 wrong_role",
                post(edge("/v1/whep"), token("fan", "nowhere", Access.LISTENER), OFFER), "404 no_such_room",
                post(edge("/v1/whep"), fan, sending), "422 the offer must receive",
                post(edge("/v1/whep"), fan, "hello"), "400 a session description starts"));

        expected.forEach((response, start) -> {
            assertThat(response.statusCode() + " " + response.body()).startsWith(start);
            assertThat(response.headers().firstValue("Access-Control-Allow-Origin"))
                    .hasValue("*");
        });
    }

    @Test
    void aFullServerSendsPlayersOnAndAFullCellSaysWhenToRetry() throws Exception {
        List<String> sessions = new ArrayList<>();
        List<Integer> statuses = new ArrayList<>();
        HttpResponse<String> response = null;
        for (int i = 0; i < 100 && (sessions.size() < 2 * SEATS || response.statusCode() != 503); i++) {
            response = post(edge("/v1/whep"), token("fan " + i, "final", Access.LISTENER), OFFER);
            statuses.add(response.statusCode());
            if (response.statusCode() == 307) {
                response = post(location(response), null, OFFER);
            }
            if (response.statusCode() == 201) {
                sessions.add(location(response));
            } else {
                TimeUnit.MILLISECONDS.sleep(100);
            }
        }
        for (String session : sessions) {
            HTTP.send(
                    HttpRequest.newBuilder(URI.create(session)).DELETE().build(), HttpResponse.BodyHandlers.ofString());
        }

        assertThat(statuses).contains(307);
        assertThat(sessions).hasSize(2 * SEATS);
        assertThat(response.headers().firstValue("Retry-After")).hasValue("1");
    }

    @Test
    void aRedirectDoesNotShowTheToken() throws Exception {
        List<String> sessions = new ArrayList<>();
        String token;
        HttpResponse<String> response;
        do {
            token = token("guest " + sessions.size(), "final", Access.LISTENER);
            response = post(edge("/v1/whep"), token, OFFER);
            if (response.statusCode() == 201) {
                sessions.add(location(response));
            } else {
                TimeUnit.MILLISECONDS.sleep(100);
            }
        } while (response.statusCode() != 307);
        for (String session : sessions) {
            HTTP.send(
                    HttpRequest.newBuilder(URI.create(session)).DELETE().build(), HttpResponse.BodyHandlers.ofString());
        }

        assertThat(location(response)).as("a redirect's URL, which proxies log").doesNotContain(token);
        assertThat(postUntilDecided(location(response), null, WhepPlayer.offer(new DtlsIdentity(), 2))
                        .statusCode())
                .as("the answer to somebody who has only the URL")
                .isEqualTo(401);
    }

    @Test
    void theSdkSpeaksAndListensWhenItsOnlyDoorTakesNoUdp() throws Exception {
        try (ServerSocket door = TcpOnly.doorTo(voice.bindOf(NodeConfig.Service.EDGE))) {
            String url = dir.relayUrl().replaceFirst("//[^/]+", "//127.0.0.1:" + door.getLocalPort());
            List<Frame> heard = new CopyOnWriteArrayList<>();
            try (Speaker speaker = speak(url);
                    Listener _ = listen(url, heard)) {
                await(() -> {
                    speaker.send(new byte[] {42}, 20_000);
                    return heard.size() >= 50;
                });
            }
            assertThat(heard).extracting(Frame::sequence).isSorted().doesNotHaveDuplicates();
            assertThat(heard).allMatch(frame -> frame.payload()[0] == 42);
        }
    }

    @Test
    void aStalledWebSocketLosesItsOwnFramesAndHoldsNobodyUp() throws Exception {
        List<Frame> heard = new CopyOnWriteArrayList<>();
        Counter deliveries = voiceNode.counters().get("edge").get("socket_deliveries_total");
        long ofOtherTests = deliveries.value();
        try (Socket stalled = seatedSocket();
                Speaker speaker = speak(dir.relayUrl());
                Listener _ = listen(dir.relayUrl(), heard)) {
            Callable<Long> dropped = () -> {
                speaker.send(new byte[1000], 20_000);
                write(stalled, QUESTION);
                return voiceNode
                        .counters()
                        .get("edge")
                        .dropped("socket_stalled")
                        .value();
            };
            // One frame at a time, since those that a late thread finds waiting go in one write, which counts whole.
            await(() -> {
                long written = deliveries.value();
                boolean isFull = dropped.call() > 0;
                for (int ms = 0; ms < 500 && !isFull && deliveries.value() == written; ms++) {
                    TimeUnit.MILLISECONDS.sleep(1);
                }
                return isFull;
            });
            int before = heard.size();
            await(() -> dropped.call() > 50 && heard.size() > before + 50);
            assertThat(deliveries.value() - ofOtherTests)
                    .as("frames that wait for it")
                    .isLessThan(35);
        }
    }

    /** A server that is short of CPU, or has yet to free another test's seats, refuses for now. A client then comes again. */
    private static Socket seatedSocket() throws Exception {
        List<Socket> seated = new ArrayList<>();
        await(() -> {
            Socket socket = new Socket();
            if (getsASeat(socket)) {
                return seated.add(socket);
            }
            socket.close();
            return false;
        });
        return seated.getFirst();
    }

    /** Reads no further than the type of the first message. */
    private static boolean getsASeat(Socket socket) throws IOException {
        socket.setReceiveBufferSize(2048);
        socket.connect(voice.bindOf(NodeConfig.Service.EDGE));
        write(socket, UPGRADE);
        assertThat(new String(socket.getInputStream().readNBytes(12), ISO_8859_1))
                .endsWith("101");
        String token = token("slow", "final", Access.LISTENER);
        write(
                socket,
                "\u0081\u00fe" + (char) (token.length() >> 8) + (char) (token.length() & 0xff) + "\0\0\0\0" + token
                        + QUESTION);
        StringBuilder read = new StringBuilder();
        try {
            for (int next = 0; next >= 0 && !read.toString().endsWith("\"type\":\""); read.append((char) next)) {
                next = socket.getInputStream().read();
            }
            return !"end".startsWith(new String(socket.getInputStream().readNBytes(3), ISO_8859_1));
        } catch (SocketException reset) {
            return false;
        }
    }

    @Test
    void datesAHoldersLastFramesSoThatABrowserDropsThemOnceTheNextIsHeard() throws Exception {
        String admin = token("test", "", Access.ADMIN);
        Dates dates = new Dates();
        try (ApiClient api = new ApiClient(dir.apiUrls(), () -> admin, dir.authorityFile())) {
            api.call(new Write.CreateRoom("duet"));
            api.call(new Write.GrantFloor("duet", "ana"));
            WebSocket socket = dates.join(token("browser", "duet", Access.LISTENER));
            try (Speaker ana = speak(dir.relayUrl(), "ana", "duet");
                    Speaker ben = speak(dir.relayUrl(), "ben", "duet")) {
                Callable<Integer> speakersHeard = () -> {
                    List.of(ana, ben).forEach(speaker -> speaker.send(new byte[] {42}, 20_000));
                    socket.sendText("0", true).join();
                    return dates.latestNsByGrant.size();
                };
                await(() -> speakersHeard.call() == 1);
                var handOff = CompletableFuture.runAsync(() -> api.call(new Write.GrantFloor("duet", "ben")));
                await(() -> speakersHeard.call() == 2 && handOff.isDone());
            } finally {
                socket.abort();
            }
        }

        assertThat(dates.latestNsByGrant.firstEntry().getValue() + Timing.MAX_AGE_NS)
                .isLessThan(dates.newSpeakerNs);
    }

    /** The nodes run in this process, so their clock is the test's. */
    private static final class Dates implements WebSocket.Listener {
        final NavigableMap<Long, Long> latestNsByGrant = new ConcurrentSkipListMap<>();
        private final Set<WebSocket> seated = ConcurrentHashMap.newKeySet();
        private final StringBuilder text = new StringBuilder();
        private final ByteBuffer audio = ByteBuffer.allocate(2048);
        volatile long newSpeakerNs;

        /** Comes again while it is refused. */
        WebSocket join(String token) throws Exception {
            URI uri = URI.create(edge("/v1/listen").replaceFirst("http", "ws"));
            await(() -> {
                WebSocket socket =
                        HTTP.newWebSocketBuilder().buildAsync(uri, this).join();
                var asked = socket.sendText(token, true).thenCompose(_ -> socket.sendText("0", true));
                await(() -> asked.isDone() && (seated.contains(socket) || socket.isInputClosed()));
                return seated.contains(socket);
            });
            return seated.iterator().next();
        }

        @Override
        public CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean last) {
            text.append(part);
            if (last) {
                if (text.indexOf("\"type\":\"status\"") >= 0) {
                    seated.add(socket);
                }
                text.setLength(0);
            }
            return WebSocket.Listener.super.onText(socket, part, last);
        }

        /** The JDK hands a message over in parts if it lies across the end of a buffer, as one does every ten seconds. */
        @Override
        public CompletionStage<?> onBinary(WebSocket socket, ByteBuffer part, boolean last) {
            audio.put(part);
            if (last) {
                long grant = audio.getLong(0);
                newSpeakerNs = latestNsByGrant.containsKey(grant) ? newSpeakerNs : System.nanoTime();
                latestNsByGrant.merge(grant, audio.getLong(16) * 1000, Math::max);
                audio.clear();
            }
            return WebSocket.Listener.super.onBinary(socket, part, last);
        }
    }

    private static Speaker speak(String url, String name, String room) throws IOException {
        return Speaker.connect(url, token(name, room, Access.SPEAKER), new SpeakerEvents() {});
    }

    private static Speaker speak(String url) throws IOException {
        return speak(url, "ana", "final");
    }

    private static Listener listen(String url, List<Frame> heard) throws IOException {
        return Listener.join(url, token("fan", "final", Access.LISTENER), new ListenerEvents() {
            @Override
            public void onFrame(Frame frame) {
                heard.add(frame);
            }
        });
    }

    private static void write(Socket socket, String bytes) throws IOException {
        socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
    }

    private static String edge(String path) {
        return voice.url(NodeConfig.Service.EDGE) + path;
    }

    private static String location(HttpResponse<?> response) {
        return response.uri()
                .resolve(response.headers().firstValue("Location").orElseThrow())
                .toString();
    }

    /** Repeats all of the requests together, so that one whole round has to be answered without a 503. */
    private static Map<HttpResponse<String>, String> onceNoneIsBusy(
            Callable<Map<HttpResponse<String>, String>> requests) throws Exception {
        Map<HttpResponse<String>, String> answers = requests.call();
        for (int tries = 0; tries < 30 && waitedOut(answers.keySet()); tries++) {
            answers = requests.call();
        }
        return answers;
    }

    private static HttpResponse<String> postUntilDecided(String url, String token, String offer) throws Exception {
        HttpResponse<String> response = post(url, token, offer);
        for (int tries = 0; tries < 30 && waitedOut(Set.of(response)); tries++) {
            response = post(url, token, offer);
        }
        return response;
    }

    /**
     * A server that is short of CPU, or has just stood still, looks at no listener's token, and says when to come again.
     * No other 503 is excused, and none at all to a speaker.
     */
    private static boolean waitedOut(Set<HttpResponse<String>> responses) throws InterruptedException {
        long seconds = 0;
        for (HttpResponse<String> response : responses) {
            if (response.statusCode() == 503) {
                assertThat(response.uri().getPath() + " " + response.body()).startsWith("/v1/whep overloaded");
                seconds = response.headers().firstValueAsLong("Retry-After").orElseThrow();
            }
        }
        TimeUnit.SECONDS.sleep(seconds);
        return seconds > 0;
    }

    private static HttpResponse<String> post(String url, String token, String offer) throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url)).header("Content-Type", "application/sdp");
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        return HTTP.send(
                request.POST(HttpRequest.BodyPublishers.ofString(offer)).build(), HttpResponse.BodyHandlers.ofString());
    }

    private static String token(String participant, String room, Access access) throws IOException {
        long nowMs = System.currentTimeMillis();
        return dir.minter().mint(new Claims(participant, room, access, nowMs, nowMs + 3_600_000));
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        for (int tries = 0; !condition.call(); tries++) {
            assertThat(tries).as("turns of waiting").isLessThan(3000);
            TimeUnit.MILLISECONDS.sleep(20);
        }
    }
}
