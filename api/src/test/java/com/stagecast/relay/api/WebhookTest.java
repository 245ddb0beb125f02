package com.stagecast.relay.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.testing.RealTime;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A receiver that answers each post with whatever bytes the test likes. */
@RealTime
class WebhookTest {
    private static final String TAKEN = "200 OK|Content-Length: 0";
    private static final String REFUSED = "500 No|Content-Length: 0";

    private SoloRegistry registry;
    private ServerSocket receiver;

    private record Post(String id, String body) {}

    @BeforeEach
    void start() throws IOException {
        registry = new SoloRegistry();
        receiver = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        receiver.setSoTimeout(30_000);
        registry.call(new Write.PutWebhook("backend", SoloRegistry.urlOf(receiver.getLocalPort()) + "/hook"));
        registry.call(new Write.CreateRoom("first"));
    }

    @AfterEach
    void stop() throws IOException {
        registry.close();
        receiver.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "204 No Content|Content-Length: 2",
                "204 No Content|Transfer-Encoding: chunked",
                "200 OK|Content-Length: 0, 0",
                "202 Accepted|Content-Length:",
                "103 Early Hints||HTTP/1.1 200 OK|Content-Length: 1000"
            })
    void anySuccessIsTakenHoweverItIsFramed(String head) throws IOException {
        answer(head);
        registry.call(new Write.CreateRoom("second"));

        assertThat(answer(TAKEN).body()).contains("second").doesNotContain("first");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "502 Bad Gateway|Content-Length: 0, 0",
                "401 Unauthorized|WWW-Authenticate: Basic",
                "307 Moved|Location: /elsewhere",
                "nonsense"
            })
    void anythingElseIsRepeated(String head) throws IOException {
        assertThat(answer(head)).isEqualTo(answer(TAKEN));
    }

    @Test
    void aRepeatedPostKeepsItsIdAndItsBodyUnderAnotherLeaderToo() throws IOException {
        Post first = answer(REFUSED);
        registry.call(new Write.CreateRoom("second"));
        registry.call(new Write.CreateRoom("third"));
        assertThat(answer(TAKEN)).isEqualTo(first);

        Post next = answer(REFUSED);
        registry.call(new Write.CreateRoom("fourth"));
        registry.restartServer();

        assertThat(next.body()).contains("second", "third");
        assertThat(answer(TAKEN)).isEqualTo(next);
    }

    @Test
    void aReceiverThatIsGoneIsLeftAloneUntilItIsSetAgain() throws IOException {
        Post refused = answer("410 Gone|Content-Length: 0");
        assertNoPostFor(1500);
        registry.restartServer();
        assertNoPostFor(1500);

        registry.call(new Write.PutWebhook("backend", SoloRegistry.urlOf(receiver.getLocalPort()) + "/hook"));

        assertThat(answer(TAKEN)).isEqualTo(refused);
    }

    @Test
    void aReceiverThatAsksForAWaitGetsIt() throws IOException {
        Post refused = answer("429 Too Many Requests|Retry-After: 2");
        long refusedNs = System.nanoTime();

        assertThat(answer("503 Later|Retry-After: Fri, 01 Jan 2100 00:00:00 GMT"))
                .isEqualTo(refused);
        assertThat(System.nanoTime() - refusedNs).isGreaterThan(1_000_000_000);
        assertNoPostFor(2000);
    }

    @Test
    void aWaitOfAnyLengthIsUnderstood() throws IOException {
        answer("429 Too Many Requests|Retry-After: " + "9".repeat(30));

        assertNoPostFor(1500);
    }

    private void assertNoPostFor(int durationMs) throws IOException {
        receiver.setSoTimeout(durationMs);
        assertThatThrownBy(receiver::accept).isInstanceOf(SocketTimeoutException.class);
        receiver.setSoTimeout(30_000);
    }

    /** Takes the next whole post. The bars in the answer's head stand for the ends of lines. */
    private Post answer(String head) throws IOException {
        try (Socket socket = receiver.accept()) {
            BufferedReader in = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
            Map<String, String> headers = new HashMap<>();
            assertThat(in.readLine()).isEqualTo("POST /hook HTTP/1.1");
            for (String line = in.readLine(); !line.isEmpty(); line = in.readLine()) {
                String[] parts = line.split(": ", 2);
                headers.put(parts[0].toLowerCase(Locale.ROOT), parts[1]);
            }
            StringBuilder body = new StringBuilder();
            while (body.length() < Integer.parseInt(headers.get("content-length"))) {
                body.append((char) in.read());
            }
            socket.getOutputStream()
                    .write(("HTTP/1.1 " + head + "||").replace("|", "\r\n").getBytes(ISO_8859_1));
            return new Post(headers.get("webhook-id"), body.toString());
        }
    }
}
