package com.stagecast.relay.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.host.http.Response;
import com.stagecast.relay.server.config.ClusterFile;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
            """;

    @ParameterizedTest
    @ValueSource(strings = {"198.51.100.1", "172.32.0.1", "2001:db8::1"})
    void keepsMetricsFromTheInternetByDefault(String caller) {
        Response response = metrics("one", caller);

        assertThat(response.status()).isEqualTo(403);
        assertThat(new String(response.body(), UTF_8).lines().filter(line -> !line.startsWith("#")))
                .containsExactly("stagecast_key_serial{} 3.0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1", "10.1.2.3", "172.31.0.1", "fd00::1", "::1", "203.0.113.7"})
    void servesThemToItsOwnHostAndToPrivateNetworks(String caller) {
        assertThat(metrics("one", caller).status()).isEqualTo(200);
    }

    @Test
    void servesThemToAnybodyAtAnAddressThatTheOperatorChose() {
        assertThat(metrics("two", "198.51.100.1").status()).isEqualTo(200);
    }

    private static Response metrics(String node, String caller) {
        Health health = new Health();
        health.keyCounters().get("key_serial").set(3);
        return health.metrics(
                ClusterFile.parse(FILE).node(node), new InetSocketAddress(InetAddress.ofLiteral(caller), 40_000));
    }
}
