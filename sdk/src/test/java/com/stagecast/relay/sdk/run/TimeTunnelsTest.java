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

/** A speaker reaches its broker through a far door, which is the only one in its URL. It has since learned of a near one. */
class TimeTunnelsTest {
    private static final Address FAR = Address.ipv4(0x7f000001, 1);
    private static final Address NEAR = Address.ipv4(0x7f000002, 1);
    private static final Address BROKER = Address.ipv4(0x7f000003, 1);

    private final PlayedNetwork network = new PlayedNetwork();
    private final Fallback fallback = new Fallback(
            new Relay(
                    List.of(FAR),
                    new Trust(SigningKey.generate(new Random(1)).publicKey()),
                    Map.of(FAR, "https://door")),
            new Counters(),
            new Random(1),
            network);
    private long nowNs;

    @BeforeEach
    void speakWithoutUdp() throws IOException {
        speakFor(1000);
        network.tunnels.get(0).greet();
        ask(FAR, NEAR);
        assertThat(timeTunnels()).hasSize(2);
    }

    @Test
    void keepsTheDoorThatAnswersFirstThoughAnotherOpenedSooner() throws IOException {
        Played far = timeTunnels().get(0);
        Played near = timeTunnels().get(1);
        far.greet();
        askAndHearFrom(far);
        near.greet();

        for (int second = 0; second < 60; second++) {
            askAndHearFrom(near, far);
        }

        assertThat(timeTunnels()).map(Tunnel::isClosed).containsExactly(true, false);
        assertThat(near.sent).isEqualTo(60);
    }

    @Test
    void looksAgainEvery20SecondsOnceThatDoorFallsSilent() throws IOException {
        Played near = timeTunnels().get(1);
        near.greet();
        for (int second = 0; second < 5; second++) {
            askAndHearFrom(near);
        }

        for (int second = 0; second < 45; second++) {
            askAndHearFrom();
        }

        assertThat(timeTunnels()).map(Tunnel::isClosed).containsExactly(true, true, true, true, false, false);
    }

    @Test
    void looksAgainAtOnceOnANewNetwork() {
        fallback.dropTunnels();

        ask(FAR);

        assertThat(timeTunnels()).map(Tunnel::isClosed).containsExactly(true, true, false);
    }

    @Test
    void asksByUdpAloneOnceThatWorks() throws IOException {
        timeTunnels().get(1).greet();

        for (int second = 0; second < 30; second++) {
            speakFor(1000);
            fallback.reachability.onAnswered(BROKER);
            ask(NEAR);
        }

        assertThat(timeTunnels()).map(each -> each.sent).containsExactly(0, 0);
    }

    private List<Played> timeTunnels() {
        return network.tunnels.subList(1, network.tunnels.size());
    }

    private void askAndHearFrom(Played... inOrder) {
        speakFor(1000);
        ask(NEAR);
        for (Played each : inOrder) {
            each.onMessage(new WebSocketCodec.Message(WebSocketCodec.BINARY, new byte[] {Datagram.TIME}));
            assertThat(fallback.receive(nowNs)).isNotNull();
        }
    }

    private void ask(Address... doors) {
        for (Address door : doors) {
            assertThat(fallback.send(door, new byte[] {Datagram.TIME_QUERY}, 1, nowNs))
                    .as("it goes by UDP too")
                    .isFalse();
        }
    }

    private void speakFor(int ms) {
        for (int passedMs = 0; passedMs < ms; passedMs += 100) {
            fallback.send(BROKER, new byte[] {Datagram.SEALED}, 1, nowNs);
            nowNs += 100 * Timing.MS;
        }
    }
}
