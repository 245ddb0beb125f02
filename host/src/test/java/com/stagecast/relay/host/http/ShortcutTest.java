package com.stagecast.relay.host.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.testing.RealTime;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client is the JDK's TLS, which shares nothing with BoringSSL. */
@Timeout(60)
@RealTime
class ShortcutTest {
    private static final int MESSAGE_BYTES = 3001;

    @TempDir
    static Path folder;

    private static TestKeys keys;

    private final BlockingQueue<Channel> opened = new LinkedBlockingQueue<>();
    private HttpServer server;

    @BeforeAll
    static void makeKeys() throws Exception {
        keys = new TestKeys(folder, "EC", "RSA", "Ed25519");
    }

    @AfterEach
    void stop() {
        server.close();
    }

    @ParameterizedTest
    @CsvSource({"NATIVE,,", "NATIVE,EC,TLSv1.3", "NATIVE,RSA,TLSv1.2", "NATIVE,Ed25519,TLSv1.3", "JDK,EC,TLSv1.3"})
    void whatAStalledClientWasPromisedArrivesWholeAndInOrder(Stack stack, String key, String protocol)
            throws Exception {
        start(stack, key == null ? null : keys.files(key));
        try (Socket client = connect(key, protocol)) {
            Channel channel = opened.take();
            Shortcut shortcut = new Shortcut(channel);
            for (int round = 0; round < 3; round++) {
                int sent = channel.eventLoop()
                        .submit(() -> fill(channel, shortcut))
                        .get();
                assertThat(sent).isBetween(5, 200);
                for (int number = 0; number < sent; number++) {
                    assertThat(client.getInputStream().readNBytes(4 + MESSAGE_BYTES))
                            .isEqualTo(framed(number));
                }
            }
        }
    }

    @Test
    void aNewCertificateServesNewClientsAndLeavesTheOthersConnected() throws Exception {
        TlsFiles tls = new TlsFiles(keys.install("EC"), folder.resolve("key.pem"));
        start(Stack.fastest(true), tls);
        try (Socket early = connect("EC", "TLSv1.3")) {
            Channel first = opened.take();
            keys.install("RSA");
            tls.reload();

            try (Socket _ = connect("RSA", "TLSv1.3")) {
                assertThat(opened.take().pipeline().get(SslHandler.class).engine())
                        .isInstanceOf(ReferenceCountedOpenSslEngine.class);
            }
            assertThat(first.eventLoop()
                            .submit(() -> offer(new Shortcut(first), 7))
                            .get())
                    .isTrue();
            assertThat(early.getInputStream().readNBytes(4 + MESSAGE_BYTES)).isEqualTo(framed(7));
        }
    }

    @Test
    void writesNothingToWhoeverInheritsAClosedSocketsNumber() throws Exception {
        start(Stack.NATIVE, null);
        try (Socket _ = connect(null, null)) {
            Channel gone = opened.take();
            Shortcut stale = new Shortcut(gone);
            gone.pipeline().firstContext().close().sync();
            try (Socket heir = connect(null, null)) {
                Shortcut own = new Shortcut(opened.take());

                assertThat(gone.eventLoop()
                                .submit(() -> !offer(stale, 1) && offer(own, 2))
                                .get())
                        .isTrue();
                assertThat(heir.getInputStream().readNBytes(4 + MESSAGE_BYTES)).isEqualTo(framed(2));
            }
        }
    }

    /** Writes until it is refused, with every fifth message through the pipeline, and returns how many were taken. */
    private static int fill(Channel channel, Shortcut shortcut) {
        int number = 0;
        while (offer(shortcut, number)) {
            if (++number % 5 == 0) {
                var _ = channel.writeAndFlush(
                        new BinaryWebSocketFrame(Unpooled.wrappedBuffer(framed(number++), 4, MESSAGE_BYTES)));
            }
        }
        return number;
    }

    private static boolean offer(Shortcut shortcut, int number) {
        return shortcut.offer(
                ByteBuffer.allocateDirect(4 + MESSAGE_BYTES).put(framed(number)).flip());
    }

    private static byte[] framed(int number) {
        byte[] bytes = new byte[4 + MESSAGE_BYTES];
        Arrays.fill(bytes, (byte) number);
        ByteBuffer.wrap(bytes).put((byte) 0x82).put((byte) 126).putShort((short) MESSAGE_BYTES);
        return bytes;
    }

    private void start(Stack stack, TlsFiles tls) throws IOException {
        Routes routes = new Routes().webSocket("/", _ -> new ChannelInboundHandlerAdapter() {
            @Override
            public void handlerAdded(ChannelHandlerContext context) {
                context.channel().config().setOption(ChannelOption.SO_SNDBUF, 8192);
                opened.add(context.channel());
            }
        });
        server = HttpServer.start(
                stack,
                1,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                tls,
                routes,
                new Counters(),
                10,
                Budget.ofHeap(new Counters()),
                () -> {});
    }

    private Socket connect(String key, String protocol) throws Exception {
        Socket socket = new Socket();
        socket.setReceiveBufferSize(8192);
        socket.connect(server.address());
        if (key != null) {
            socket = keys.secure(socket, key, protocol);
        }
        socket.getOutputStream()
                .write(HttpServerTest.UPGRADE.replace("/ws/final", "/").getBytes(ISO_8859_1));
        StringBuilder answer = new StringBuilder();
        while (!answer.toString().endsWith("\r\n\r\n")) {
            answer.append((char) new DataInputStream(socket.getInputStream()).readUnsignedByte());
        }
        return socket;
    }
}
