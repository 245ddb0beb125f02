package com.stagecast.relay.host.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.host.linux.Priority;
import com.stagecast.relay.host.linux.PriorityTest;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
@RealTime
class HandshakePriorityTest {
    private static final InetSocketAddress ANY = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    @Test
    void onlyTheHandshakesOfListenersGiveWayToOtherWork(@TempDir Path folder) throws Exception {
        TestKeys keys = new TestKeys(folder, "EC");

        try (HttpServer api = HttpServer.startOnThreads(1, ANY, keys.files("EC"), new Routes(), new Counters())) {
            assertThat(niceOfHandshake(api, keys)).containsExactly(PriorityTest.nice());
        }
        try (HttpServer edge = HttpServer.startBesideAudio(1, ANY, keys.files("EC"), new Routes(), new Counters())) {
            assertThat(niceOfHandshake(edge, keys)).singleElement().matches(nice -> nice >= Priority.NEWCOMERS.nice);
        }
    }

    /** Of the TLS threads that a server starts for its first client. */
    private static List<Integer> niceOfHandshake(HttpServer server, TestKeys keys) throws Exception {
        List<String> before = tlsThreads();
        try (Socket plain = new Socket(ANY.getAddress(), server.address().getPort())) {
            ((SSLSocket) keys.secure(plain, "EC", "TLSv1.3")).startHandshake();
        }
        List<Integer> values = new ArrayList<>();
        for (String thread : tlsThreads()) {
            if (!before.contains(thread)) {
                values.add(PriorityTest.nice(thread));
            }
        }
        return values;
    }

    private static List<String> tlsThreads() throws IOException {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            return threads.filter(HandshakePriorityTest::isForTls)
                    .map(thread -> "self/task/" + thread.getFileName())
                    .toList();
        }
    }

    private static boolean isForTls(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).startsWith("tls-");
        } catch (IOException ended) {
            return false;
        }
    }
}
