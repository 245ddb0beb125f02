package com.stagecast.relay.host.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
@RealTime
class ClientHelloTest {
    private static final InetSocketAddress ANY = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final int ALERT = 21;
    private static final int HANDSHAKE = 22;
    private static final int HEADER_BYTES = 5;

    @TempDir
    static Path folder;

    private static TestKeys keys;

    private final Counters counters = new Counters();
    private final CompletableFuture<Void> threadIsFree = new CompletableFuture<>();
    private final List<Socket> clients = new ArrayList<>();
    private HttpServer server;

    @BeforeAll
    static void makeKeys() throws Exception {
        keys = new TestKeys(folder, "EC");
    }

    @AfterEach
    void stop() throws IOException {
        threadIsFree.complete(null);
        for (Socket client : clients) {
            client.close();
        }
        server.close();
    }

    @Test
    void aCrowdWaitsForItsHandshakesWhileSomeLeave() throws Exception {
        start(Stack.NATIVE);
        byte[] hello = hello();
        for (int i = 0; i < 800; i++) {
            send(hello);
        }
        await(() -> counters.get("http_connections").value() == 800);
        for (Socket leaver : clients.subList(700, 800)) {
            leaver.close();
        }
        await(() -> counters.get("http_connections").value() == 700);
        threadIsFree.complete(null);

        for (Socket client : clients.subList(0, 700)) {
            assertThat(client.getInputStream().read()).isEqualTo(HANDSHAKE);
        }
        assertThat(counters.dropped("http_too_many_handshakes").value()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"NATIVE,TLSv1.3", "NATIVE,TLSv1.2", "JDK,TLSv1.3", "JDK,TLSv1.2"})
    void aRequestFollowsTheHandshake(Stack stack, String protocol) throws Exception {
        startFree(stack);
        Socket client = keys.secure(send(new byte[0]), "EC", protocol);
        client.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));

        assertThat(new String(client.getInputStream().readNBytes(12), US_ASCII)).isEqualTo("HTTP/1.1 404");
    }

    @ParameterizedTest
    @EnumSource
    void aHelloMaySpanRecords(Stack stack) throws Exception {
        startFree(stack);
        byte[] hello = hello();
        Socket client = send(record(Arrays.copyOfRange(hello, HEADER_BYTES, 50)));
        client.getOutputStream().write(record(Arrays.copyOfRange(hello, 50, hello.length)));

        assertThat(client.getInputStream().read()).isEqualTo(HANDSHAKE);
    }

    @ParameterizedTest
    @EnumSource
    void aBadHelloGetsAnAlertAndPlainTextNothing(Stack stack) throws Exception {
        startFree(stack);

        assertThat(send(record(new byte[] {1, 0, 0, 1, 0})).getInputStream().readAllBytes())
                .startsWith(ALERT);
        assertThat(send("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII))
                        .getInputStream()
                        .readAllBytes())
                .isEmpty();
    }

    private void startFree(Stack stack) throws Exception {
        threadIsFree.complete(null);
        start(stack);
    }

    private void start(Stack stack) throws Exception {
        Budget budget = new Budget(1 << 26, counters);
        server = HttpServer.start(
                stack, 1, ANY, keys.files("EC"), new Routes(), counters, 1000, budget, threadIsFree::join);
    }

    private Socket send(byte[] bytes) throws IOException {
        Socket client = new Socket(ANY.getAddress(), server.address().getPort());
        clients.add(client);
        client.getOutputStream().write(bytes);
        return client;
    }

    private static byte[] hello() throws Exception {
        SSLEngine engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(true);
        ByteBuffer out = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        engine.wrap(ByteBuffer.allocate(0), out);
        return Arrays.copyOf(out.array(), out.position());
    }

    private static byte[] record(byte[] body) {
        return ByteBuffer.allocate(HEADER_BYTES + body.length)
                .put(new byte[] {HANDSHAKE, 3, 3})
                .putShort((short) body.length)
                .put(body)
                .array();
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }
}
