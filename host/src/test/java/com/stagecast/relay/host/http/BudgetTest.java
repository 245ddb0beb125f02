package com.stagecast.relay.host.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.testing.RealTime;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(20)
@RealTime
class BudgetTest {
    private static final int LIMIT_BYTES = 1 << 20;
    private static final String POST = "POST /echo HTTP/1.1\r\n";

    private final Counters counters = new Counters();
    private final List<Socket> sockets = new ArrayList<>();
    private final CompletableFuture<Response> slow = new CompletableFuture<>();
    private final Semaphore handled = new Semaphore(0);
    private HttpServer server;

    @BeforeEach
    void start() throws IOException {
        Routes routes = new Routes()
                .add(
                        "POST",
                        "/echo",
                        request ->
                                Response.of(200, "text/plain", request.body()).now())
                .add(
                        "GET",
                        "/large",
                        _ -> Response.of(200, "text/plain", new byte[LIMIT_BYTES])
                                .now())
                .add("POST", "/slow", _ -> {
                    handled.release();
                    return slow;
                })
                .webSocket("/ws/{room}", request -> new ChannelInboundHandlerAdapter() {
                    @Override
                    public void handlerAdded(ChannelHandlerContext context) {
                        if (request.query("token") != null) {
                            Places.keep(context.channel());
                        }
                        var _ = context.writeAndFlush(new TextWebSocketFrame("open"));
                    }

                    @Override
                    public void exceptionCaught(ChannelHandlerContext context, Throwable closedInMidMessage) {}
                });
        InetSocketAddress local = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        server = HttpServer.start(
                Stack.NATIVE, 2, local, null, routes, counters, 1000, new Budget(LIMIT_BYTES, counters), () -> {});
    }

    @AfterEach
    void stop() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        server.close();
    }

    /** Each is inside every limit, and forty of them are over the budget. */
    static List<String> greed() {
        return List.of(
                POST + "Content-Length: 65536\r\n\r\n" + "x".repeat(65_535),
                POST + "Content-Length: 10\r\n" + "a:b\r\n".repeat(500),
                POST + "Transfer-Encoding: chunked\r\n\r\n" + "1\r\nx\r\n".repeat(500),
                POST + "Transfer-Encoding: chunked\r\n\r\n0\r\n" + "a:b\r\n".repeat(500),
                "GET /large HTTP/1.1\r\n\r\n".repeat(15));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("greed")
    void theAddressThatHoldsTheMostGivesWay(String request) throws Exception {
        Socket seated = open("127.0.0.1", HttpServerTest.UPGRADE.replace("/final", "/final?token"));
        readUpTo(seated, "open");
        Socket honest = open("127.0.0.2", POST + "Content-Length: 5\r\n\r\nhel");

        for (int i = 0; i < 40; i++) {
            open("127.0.0.1", request);
        }
        await(() -> counters.dropped("http_no_memory").value() > 0);

        assertThat(counters.get("http_held_bytes").value()).isLessThanOrEqualTo(LIMIT_BYTES);
        send(honest, "lo");
        readUpTo(honest, "hello");
        send(seated, "\u0089\u0082\0\0\0\0hi");
        readUpTo(seated, "hi");
    }

    @Test
    void theFragmentsOfAnUnfinishedMessageCount() throws Exception {
        for (int i = 0; i < 10; i++) {
            Socket socket = open("127.0.0.1", HttpServerTest.UPGRADE);
            readUpTo(socket, "open");
            send(socket, "\u0001\u0081\0\0\0\0x" + "\0\u0081\0\0\0\0x".repeat(1000));
        }

        await(() -> counters.dropped("http_no_memory").value() > 0);
    }

    @Test
    void aRequestThatTakesSeveralSlicesArrivesWholeAndInOrder() throws Exception {
        String digits = "0123456789".repeat(200);
        String request =
                POST + "Transfer-Encoding: chunked\r\n\r\n" + digits.replaceAll("[0-9]", "1\r\n$0\r\n") + "0\r\n\r\n";
        Socket socket = open("127.0.0.1", "");

        for (int i = 0; i < 10; i++) {
            send(socket, request);
            readUpTo(socket, "\r\n\r\n");
            assertThat(socket.getInputStream().readNBytes(digits.length()))
                    .asString(ISO_8859_1)
                    .isEqualTo(digits);
        }
    }

    @Test
    void whatIsFinishedOrClosedIsGivenBack() throws Exception {
        Socket socket = open("127.0.0.1", "");
        for (int i = 0; i < 40; i++) {
            send(socket, POST + "Content-Length: 60001\r\n\r\n" + "x".repeat(60_000) + "!");
            readUpTo(socket, "!");
        }
        socket.close();

        await(() -> counters.get("http_held_bytes").value() == 0);
        assertThat(counters.dropped("http_no_memory").value()).isZero();
    }

    @Test
    void requestsThatWaitForTheirHandlersCountAlthoughTheirClientsHaveGone() throws Exception {
        String request = "POST /slow HTTP/1.1\r\nContent-Length: 60000\r\n\r\n" + "x".repeat(60_000);
        int sent = 0;
        for (; counters.dropped("http_too_much_waiting").value() == 0; sent++) {
            assertThat(sent).isLessThanOrEqualTo(LIMIT_BYTES / 2 / 60_000);
            try (Socket _ = open("127.0.0.1", request)) {
                await(() -> handled.tryAcquire()
                        || counters.dropped("http_too_much_waiting").value() > 0);
            }
        }
        slow.complete(Response.text(200, "at last"));

        assertThat(sent).isGreaterThan(2);
        readUpTo(open("127.0.0.1", request), "at last");
    }

    @Test
    void aConnectionThatHasHadItsTimeGoesBeforeTheHeaviest() {
        Holdings<String> holdings = new Holdings<>();
        holdings.set("idle", InetAddress.ofLiteral("10.0.0.1"), 5000, 0);
        holdings.set("posting", InetAddress.ofLiteral("10.0.0.2"), 9000, Strangers.GRACE_NS);

        assertThat(holdings.whoGivesWay(Strangers.GRACE_NS)).isEqualTo("posting");
        assertThat(holdings.whoGivesWay(Strangers.GRACE_NS + 1)).isEqualTo("idle");
    }

    private Socket open(String from, String request) throws IOException {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(4096);
        socket.setSoTimeout(15_000);
        socket.bind(new InetSocketAddress(InetAddress.ofLiteral(from), 0));
        socket.connect(server.address());
        try {
            send(socket, request);
        } catch (IOException gaveWayAlready) {
            socket.close();
        }
        return socket;
    }

    private static void send(Socket socket, String bytes) throws IOException {
        socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
    }

    private static void readUpTo(Socket socket, String end) throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        for (String last = " ".repeat(end.length()); !last.equals(end); ) {
            last = last.substring(1) + (char) in.readUnsignedByte();
        }
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(5);
        }
    }
}
