package com.stagecast.relay.sdk.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.URI;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class WebSocketTest {
    /** A text in two fragments with a ping between them, and then 200 bytes. */
    private static final byte[] FRAMES =
            HexFormat.of().parseHex("010161" + "890107" + "800162" + "827e00c8" + "00".repeat(200));

    @Test
    void computesTheAcceptanceOfTheRfcsSample() {
        assertThat(WebSocketCodec.acceptanceOf("dGhlIHNhbXBsZSBub25jZQ==")).isEqualTo("s3pPLMBiTxaQ9kYGzzhZRbK+xOo=");
    }

    @Test
    void refusesAnAnswerToAnotherHandshake() {
        assertThatThrownBy(() -> new Server(FRAMES, key -> "an older key").connect())
                .hasMessageContaining("not a WebSocket");
    }

    @Test
    void joinsFragmentsAndAnswersAPing() throws IOException {
        Server server = new Server(FRAMES, key -> key);
        WebSocket socket = server.connect();
        server.sent.reset();

        assertThat(socket.receive().bytes()).asString(ISO_8859_1).isEqualTo("ab");
        assertThat(socket.receive())
                .matches(message -> message.kind() == WebSocketCodec.BINARY && message.bytes().length == 200);
        byte[] pong = server.sent.toByteArray();
        assertThat(pong).hasSize(7).startsWith(0x8a, 0x81);
        assertThat(pong[6] ^ pong[2]).isEqualTo(7);
    }

    @Test
    void damagedFramesGiveDatagramsOrEndTheConnection() throws IOException {
        Random random = new Random(1);
        for (int round = 0; round < 2000 * Integer.getInteger("fuzz.times", 1); round++) {
            byte[] damaged = Arrays.copyOf(FRAMES, 2000);
            for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
                damaged[random.nextInt(16)] = (byte) random.nextInt();
            }
            WebSocket socket = new Server(damaged, key -> key).connect();
            assertThatThrownBy(() -> {
                        while (true) {
                            assertThat(socket.receive().bytes()).hasSizeLessThanOrEqualTo(Datagram.MAX_BYTES);
                        }
                    })
                    .isInstanceOf(IOException.class);
        }
    }

    /** A socket with no network behind it. It accepts a key that it derives from the client's, and sends frames. */
    private static final class Server extends Socket {
        final ByteArrayOutputStream sent = new ByteArrayOutputStream();
        private final byte[] frames;
        private final UnaryOperator<String> accepted;

        Server(byte[] frames, UnaryOperator<String> accepted) {
            this.frames = frames;
            this.accepted = accepted;
        }

        WebSocket connect() throws IOException {
            return new WebSocket(this, URI.create("http://127.0.0.1/"));
        }

        @Override
        public void connect(SocketAddress to, int timeoutMs) {}

        @Override
        public void setTcpNoDelay(boolean on) {}

        @Override
        public OutputStream getOutputStream() {
            return sent;
        }

        @Override
        public InputStream getInputStream() {
            return new InputStream() {
                private InputStream answer;

                @Override
                public int read() throws IOException {
                    return answer().read();
                }

                @Override
                public int read(byte[] into, int offset, int length) throws IOException {
                    return answer().read(into, offset, length);
                }

                private InputStream answer() {
                    if (answer == null) {
                        String key = sent.toString(ISO_8859_1).replaceAll("(?s).*Key: (\\S+).*", "$1");
                        String head = "HTTP/1.1 101 OK\r\nSec-WebSocket-Accept: "
                                + WebSocketCodec.acceptanceOf(accepted.apply(key)) + "\r\n\r\n";
                        answer = new ByteArrayInputStream(new Writer()
                                .raw(head.getBytes(ISO_8859_1))
                                .raw(frames)
                                .toBytes());
                    }
                    return answer;
                }
            };
        }
    }
}
