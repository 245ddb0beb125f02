package com.stagecast.relay.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.host.http.HttpServer;
import com.stagecast.relay.host.http.Routes;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.testing.RealTime;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@RealTime
class HealthTest {
    private static final String FILE = """
            [[node]]
            name = "one"
            roles = ["voice", "bridge", "broker", "registry", "directory"]
            address = "203.0.113.7:7400"
            cell = "west"
            lane = "a"

            [[node]]
            name = "two"
            roles = ["bridge", "broker"]
            address = "203.0.113.8:7400"
            metrics_address = "203.0.113.8:9000"
            cell = "west"
            lane = "b"

            [[node]]
            name = "mapped"
            roles = ["voice"]
            address = "203.0.113.9:7400"
            bind = "0.0.0.0"
            cell = "west"

            [[node]]
            name = "private"
            roles = ["voice"]
            address = "10.1.2.3:7400"
            cell = "west"

            [[node]]
            name = "local"
            roles = ["voice"]
            address = "203.0.113.10:7400"
            bind = "127.0.0.1"
            cell = "west"
            """;

    private final Health health = new Health(Levels.OWN);

    /** The caller is on loopback, as a proxy on the node's host is. */
    @ParameterizedTest
    @ValueSource(strings = {"one", "mapped", "private"})
    void showsNobodyItsMetricsOnAPortThatListenersMayReach(String node) throws Exception {
        HttpResponse<String> response = get(node, "/metrics");

        assertThat(response.statusCode()).isEqualTo(403);
        assertThat(response.body().lines().filter(line -> !line.startsWith("#")))
                .containsExactly("stagecast_key_serial{} 3.0");
        assertThat(get(node, "/readyz").statusCode()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"two", "local"})
    void servesThemWhereTheOperatorChoseAndOnLoopback(String node) throws Exception {
        assertThat(get(node, "/metrics").body()).contains("stagecast_heap_used_bytes");
    }

    @Test
    void aNodeThatIsNotReadyNamesTheOtherProtocolThatItHasMet() throws Exception {
        Counters role = health.counters("voice");
        health.watchLevel(role);
        role.get(Mesh.OTHER_VERSIONS + "older_node").increment();
        assertThat(get("two", "/readyz").body()).isEqualTo("ok\n");

        health.readyWhen("voice hears no bridge", () -> false);
        assertThat(get("two", "/readyz").body()).contains("older node, whose protocol is not version 6");
    }

    private HttpResponse<String> get(String node, String path) throws Exception {
        health.keyCounters().get("key_serial").set(3);
        Routes routes = health.routes(ClusterFile.parse(FILE).node(node));
        try (HttpServer server = HttpServer.start(
                        new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), null, routes, new Counters());
                HttpClient client = HttpClient.newBuilder()
                        .proxy(HttpClient.Builder.NO_PROXY)
                        .build()) {
            URI uri = URI.create("http://127.0.0.1:" + server.address().getPort() + path);
            return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
        }
    }
}
