package com.stagecast.relay.api.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.testing.RealTime;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RealTime
class WebhookPostTest {
    /** A JVM reads its hosts file as it starts, so the post is made by another. */
    @Test
    void reachesAReceiverAtTheSecondAddressOfItsName(@TempDir Path folder) throws Exception {
        Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.2 backend.test\n127.0.0.1 backend.test\n");
        HttpServer receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        receiver.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(204, -1);
            }
        });
        receiver.start();
        try {
            Process sender = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Djdk.net.hosts.file=" + hosts,
                            "-cp",
                            System.getProperty("java.class.path"),
                            Sender.class.getName(),
                            "http://backend.test:" + receiver.getAddress().getPort() + "/hook")
                    .redirectErrorStream(true)
                    .start();

            assertThat(new String(sender.getInputStream().readAllBytes(), UTF_8))
                    .contains("answered 204");
        } finally {
            receiver.stop(0);
        }
    }

    static final class Sender {
        private Sender() {}

        public static void main(String[] args) throws IOException {
            Event event = new Event(1, Event.Type.ROOM_CREATED, 0, "final", 1, "", 0);
            WebhookPost post = new WebhookPost(args[0], List.of(), new Read.EventPage(List.of(event), 1, false), 0);
            try {
                System.out.println("answered " + post.send().status());
            } catch (ConnectException refused) {
                System.out.println("refused at the first address");
            }
        }
    }
}
