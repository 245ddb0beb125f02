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

/** A tunnel has worked, and then gets no answer for over 1.5 s. */
class SilentTunnelTest {
    private static final Address SERVER = Address.ipv4(0x7f000001, 1);
    private static final byte[] DATAGRAM = {Datagram.SEALED};

    private final PlayedNetwork network = new PlayedNetwork();
    private final List<Played> tunnels = network.tunnels;
    private final Fallback fallback = new Fallback(
            new Relay(
                    List.of(SERVER),
                    new Trust(SigningKey.generate(new Random(1)).publicKey()),
                    Map.of(SERVER, "https://door")),
            new Counters(),
            new Random(1),
            network);
    private long nowNs;

    @BeforeEach
    void waitUntilAnotherIsOpenedBesideIt() throws IOException {
        fallback.reachability.onSent(SERVER, false);
        askFor(100);
        tunnels.get(0).greet();
        answerThrough(tunnels.get(0));
        askFor(1400);
        assertThat(tunnels).as("between a crowded broker's answers").hasSize(1);
        askFor(300);
        assertThat(tunnels).hasSize(2).noneMatch(Tunnel::isClosed);
    }

    @Test
    void theNewOneTakesOverAndADeadServerCostsNoThird() throws IOException {
        tunnels.get(1).greet();

        askFor(3000);

        assertThat(tunnels).map(Tunnel::isClosed).containsExactly(true, false);
    }

    @Test
    void oneThatWasOnlyStalledIsKeptAndHasMissedNothing() {
        answerThrough(tunnels.get(0));

        askFor(100);

        assertThat(tunnels).map(Tunnel::isClosed).containsExactly(false, true);
        assertThat(tunnels.get(0).sent).isEqualTo(19);
    }

    private void askFor(int ms) {
        for (int passedMs = 0; passedMs < ms; passedMs += 100) {
            fallback.send(SERVER, DATAGRAM, 1, nowNs);
            fallback.closeSilent(nowNs);
            nowNs += 100 * Timing.MS;
        }
    }

    private void answerThrough(Played tunnel) {
        tunnel.onMessage(new WebSocketCodec.Message(WebSocketCodec.BINARY, DATAGRAM));
        assertThat(fallback.receive(nowNs)).isNotNull();
    }
}
