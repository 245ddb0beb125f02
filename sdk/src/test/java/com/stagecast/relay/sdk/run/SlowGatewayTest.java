package com.stagecast.relay.sdk.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.run.PlayedNetwork.Played;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two tunnels are begun together, and one opens first. The client cannot tell whether the other's gateway is slow or dead. */
class SlowGatewayTest {
    private static final Address QUICK = Address.ipv4(0x7f000001, 1);
    private static final Address SLOW = Address.ipv4(0x7f000002, 1);
    private static final byte[] DATAGRAM = {Datagram.SEALED};

    private final PlayedNetwork network = new PlayedNetwork();
    private final List<Played> tunnels = network.tunnels;
    private final Fallback fallback = new Fallback(
            new Relay(
                    List.of(QUICK, SLOW),
                    new Trust(SigningKey.generate(new Random(1)).publicKey()),
                    Map.of(QUICK, "https://quick", SLOW, "https://slow")),
            new Counters(),
            new Random(1),
            network);
    private long nowNs;
    private Played first;
    private Played second;

    @BeforeEach
    void waitUntilAnotherWayIsTried() throws IOException {
        for (Address server : List.of(QUICK, SLOW)) {
            fallback.reachability.onSent(server, false);
            fallback.send(server, DATAGRAM, 1, nowNs);
        }
        nowNs = 300 * Timing.MS;
        tunnels.get(0).greet();
        assertThat(fallback.send(SLOW, DATAGRAM, 1, nowNs)).isFalse();
        assertThat(tunnels).map(tunnel -> tunnel.uri().getHost()).containsExactly("quick", "slow", "quick");
        first = tunnels.get(1);
        second = tunnels.get(2);
    }

    @Test
    void aHandshakeThatEndsAMomentLaterIsNotThrownAway() throws IOException {
        first.greet();

        assertThat(fallback.send(SLOW, DATAGRAM, 1, nowNs)).isTrue();
        assertThat(first.sent).isEqualTo(2);
        assertThat(second.isClosed()).isTrue();
    }

    @Test
    void aDeadGatewayIsGivenUpOnceTheOtherWayIsOpen() throws IOException {
        second.greet();

        fallback.closeSilent(nowNs);

        assertThat(first.isClosed()).isTrue();
        assertThat(fallback.send(SLOW, DATAGRAM, 1, nowNs)).isTrue();
        assertThat(second.sent).isEqualTo(2);
    }

    @Test
    void bothEndWithTheNetwork() {
        fallback.dropTunnels();

        assertThat(tunnels).allMatch(Tunnel::isClosed);
    }

    @Test
    void bothEndIfNeitherOpens() {
        fallback.closeSilent(nowNs + 6 * Timing.SECOND);

        assertThat(List.of(first, second)).allMatch(Tunnel::isClosed);
    }
}
