package com.stagecast.relay.host.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.testing.RealTime;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.util.internal.ThreadExecutorMap;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@RealTime
class HttpServerTest {
    static final String UPGRADE = """
            GET /ws/final HTTP/1.1\r
            Host: 127.0.0.1\r
            Connection: Upgrade\r
            Upgrade: websocket\r
            Sec-WebSocket-Version: 13\r
            Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
            \r
            """;

    private final CompletableFuture<Response> slow = new CompletableFuture<>();
    private final Counters counters = new Counters();
    private HttpServer server;

    @BeforeEach
    void start() throws IOException {
        Routes routes = new Routes()
                .add(
                        "GET",
                        "/rooms/{room}",
                        request -> Response.text(200, "<" + request.param("room") + ">")
                                .now())
                .add("GET", "/slow", _ -> slow)
                .add("GET", "/release", _ -> {
                    var _ = CompletableFuture.runAsync(() -> slow.complete(Response.text(200, "first")));
                    return Response.text(200, "second").now();
                })
                .add(
                        "GET",
                        "/header",
                        request -> Response.empty(200)
                                .withHeader("X-Name", request.query("name"))
                                .now())
                .webSocket("/ws/{room}", request -> new Greeter(request.param("room")));
        server = HttpServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, routes, counters);
    }

    @AfterEach
    void stop() {
        server.close();
    }

    @Test
    void aFullPortClosesAnIdleConnectionOfTheBusiestAddressButNeverOneWithASession() throws IOException {
        server.close();
        Routes routes = new Routes()
                .webSocket("/ws/{room}", _ -> new Keeper())
                .add("GET", "/", _ -> Response.empty(204).now());
        server = HttpServer.start(
                Stack.NATIVE,
                1,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                null,
                routes,
                counters,
                3,
                Budget.ofHeap(counters),
                () -> {});
        try (Socket seated = ask("127.0.0.1", UPGRADE, "kept");
                Socket oldest = ask("127.0.0.1", "GET / HTTP/1.1\r\n\r\n", "\r\n\r\n");
                Socket _ = ask("127.0.0.1", "GET / HTTP/1.1\r\n\r\n", "\r\n\r\n");
                Socket _ = ask("127.0.0.2", "GET / HTTP/1.1\r\n\r\n", "204");
                Socket refused = ask("127.0.0.3", "", "")) {
            assertThat(oldest.getInputStream().read()).isEqualTo(-1);
            assertThat(refused.getInputStream().read()).isEqualTo(-1);
            seated.getOutputStream().write(new byte[] {(byte) 0x89, (byte) 0x80, 0, 0, 0, 0});
            assertThat(seated.getInputStream().read()).as("a pong").isEqualTo(0x8a);
            assertThat(counters.dropped("http_gave_way").value()).isEqualTo(1);
            assertThat(counters.get("http_connections").value()).isEqualTo(3);
        }
    }

    @Test
    void takesAllTheConnectionsThatWaitInOnePass() throws Exception {
        server.close();
        server = HttpServer.startOnThreads(
                1, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, new Routes(), counters);
        CompletableFuture<Void> held = new CompletableFuture<>();
        CompletableFuture<Void> dialled = new CompletableFuture<>();
        CompletableFuture<Long> afterAPass = new CompletableFuture<>();
        server.execute(() -> {
            held.complete(null);
            dialled.join();
            var _ = ThreadExecutorMap.currentExecutor()
                    .schedule(
                            () -> afterAPass.complete(
                                    counters.get("http_connections").value()),
                            0,
                            TimeUnit.SECONDS);
        });
        held.get();
        try (Socket _ = ask("127.0.0.1", "", "");
                Socket _ = ask("127.0.0.1", "", "");
                Socket _ = ask("127.0.0.1", "", "")) {
            dialled.complete(null);

            assertThat(afterAPass.get()).isEqualTo(3);
        }
    }

    private Socket ask(String from, String request, String answerUpTo) throws IOException {
        Socket socket =
                new Socket(server.address().getAddress(), server.address().getPort(), InetAddress.ofLiteral(from), 0);
        socket.getOutputStream().write(request.getBytes(ISO_8859_1));
        StringBuilder answer = new StringBuilder();
        while (!answer.toString().endsWith(answerUpTo)) {
            answer.append((char) new DataInputStream(socket.getInputStream()).readUnsignedByte());
        }
        return socket;
    }

    private static final class Keeper extends ChannelInboundHandlerAdapter {
        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            Places.keep(context.channel());
            var _ = context.writeAndFlush(new TextWebSocketFrame("kept"));
        }
    }

    @Test
    void decodesASegmentOnceAndAfterSplitting() throws IOException {
        assertThat(get("/rooms/a%2Fb+c%2520%E6%B1%BA")).endsWith("<a/b+c%20\u6c7a>");
    }

    @Test
    void refusesWhatItCannotServeAndSaysWhy() throws IOException {
        assertThat(get("/rooms/%zz")).startsWith("HTTP/1.1 400").contains("percent-encoded");
        assertThat(get("/rooms/%ff")).startsWith("HTTP/1.1 400");
        assertThat(get("/rooms/")).startsWith("HTTP/1.1 404");
        assertThat(get("/ws/final")).startsWith("HTTP/1.1 426");
        assertThat(get("/" + "x".repeat(HttpServer.MAX_LINE_BYTES))).contains(" 400 ");
        assertThat(raw("PUT /slow HTTP/1.1\r\nConnection: close\r\n\r\n"))
                .startsWith("HTTP/1.1 405")
                .contains("Allow: GET");
        assertThat(raw("PUT /slow HTTP/1.1\r\nConnection: close\r\nContent-Length: 70000\r\n\r\n"))
                .startsWith("HTTP/1.1 413");
    }

    @Test
    void aBodyThatIsTooLongIsRefusedInWordsAndInItsTurn() throws IOException {
        String tooLong = "PUT /slow HTTP/1.1\r\nContent-Length: 70000\r\n\r\n" + "x".repeat(70_000);

        assertThat(raw("GET /slow HTTP/1.1\r\n\r\n" + tooLong + "GET /release HTTP/1.1\r\nConnection: close\r\n\r\n"))
                .containsSubsequence("first", " 413 ", "the body is over 65536 bytes", "second");
    }

    @Test
    void takesAWholeUrlAsATarget() throws IOException {
        assertThat(get("http://relay.example:7401/rooms/a?x=1")).endsWith("<a>");
    }

    @Test
    void aUsersTextCannotAddAHeader() throws IOException {
        assertThat(get("/header?name=a%0d%0aSet-Cookie:b"))
                .startsWith("HTTP/1.1 500")
                .doesNotContain("Set-Cookie");
    }

    @Test
    void answersPipelinedRequestsInTheirOrder() throws IOException {
        assertThat(raw("GET /slow HTTP/1.1\r\n\r\nGET /release HTTP/1.1\r\nConnection: close\r\n\r\n"))
                .containsSubsequence("first", "second");
    }

    @Test
    void handsAnUpgradedConnectionToItsRoute() throws Exception {
        CompletableFuture<String> reply = new CompletableFuture<>();
        try (HttpClient client = HttpClient.newHttpClient()) {
            WebSocket socket = client.newWebSocketBuilder()
                    .buildAsync(
                            URI.create("ws://127.0.0.1:" + server.address().getPort() + "/ws/final?x=1"),
                            new WebSocket.Listener() {
                                @Override
                                public CompletionStage<?> onText(WebSocket from, CharSequence text, boolean last) {
                                    reply.complete(text.toString());
                                    return null;
                                }
                            })
                    .get();
            socket.sendText("hello", true).get();

            assertThat(reply.get()).isEqualTo("hello final");
            socket.abort();
        }
    }

    @Test
    void answersAHeadWithoutTheBody() throws IOException {
        assertThat(raw("HEAD /rooms/a HTTP/1.1\r\nConnection: close\r\n\r\n"))
                .startsWith("HTTP/1.1 200")
                .contains("content-length: 3", "Date: ")
                .endsWith("\r\n\r\n");
    }

    @Test
    void closesAConnectionThatPassesALimit() throws IOException {
        assertThat(raw("GET /slow HTTP/1.1\r\nX: " + "x".repeat(HttpServer.MAX_HEADER_BYTES) + "\r\n\r\n"))
                .contains(" 400 ");
        assertThat(raw("PUT /slow HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 70000\r\n\r\n"))
                .startsWith("HTTP/1.1 413");
        assertThat(raw("GET /slow HTTP/1.1\r\n\r\n".repeat(17))).isEmpty();
    }

    @Test
    void keepsNoPongsForAWebSocketThatDoesNotRead() throws IOException {
        byte[] pings = ("\u0089\u00fd\0\0\0\0" + "x".repeat(125)).repeat(1000).getBytes(ISO_8859_1);
        Counter dropped = counters.dropped("http_ping_while_stalled");
        try (Socket socket =
                new Socket(server.address().getAddress(), server.address().getPort())) {
            socket.getOutputStream().write(UPGRADE.getBytes(ISO_8859_1));
            assertThat(socket.getInputStream().readNBytes(12))
                    .asString(ISO_8859_1)
                    .endsWith("101");
            for (int batch = 0; batch < 1000 && dropped.value() == 0; batch++) {
                socket.getOutputStream().write(pings);
            }
        }
        assertThat(dropped.value()).isPositive();
    }

    @Test
    void noTargetMakesTheServerFail() throws IOException {
        List<String> pieces = List.of(
                "/", "rooms", "/rooms/", "%", "%2F", "%c3", "%a9", "%0", "?", "&", "=", "#", ";", ":", "+", "..", "[",
                "\\", "\u00e9", "\0", "a");
        Random random = new Random(1);
        Set<String> statuses = new HashSet<>();
        for (int round = 0; round < 500 * Integer.getInteger("fuzz.times", 1); round++) {
            String target = random.ints(1 + random.nextInt(5), 0, pieces.size())
                    .mapToObj(pieces::get)
                    .collect(Collectors.joining());
            String answer = get((random.nextBoolean() ? "/rooms/" : "") + target);
            assertThat(answer).as(target).matches("(?s)HTTP/1\\.1 (200|400|404) .*");
            statuses.add(answer.substring(9, 12));
        }
        assertThat(statuses).hasSize(3);
    }

    private String get(String path) throws IOException {
        return raw("GET " + path + " HTTP/1.1\r\nConnection: close\r\n\r\n");
    }

    private String raw(String request) throws IOException {
        try (Socket socket =
                new Socket(server.address().getAddress(), server.address().getPort())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream().write(request.getBytes(ISO_8859_1));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static final class Greeter extends SimpleChannelInboundHandler<TextWebSocketFrame> {
        private final String room;

        Greeter(String room) {
            this.room = room;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, TextWebSocketFrame frame) {
            var _ = context.writeAndFlush(new TextWebSocketFrame(frame.text() + " " + room));
        }
    }
}
