package com.stagecast.relay.sdk.run;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.door.Locate;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.Relay;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A door answers by UDP, and the node that it names does not. */
class BlockedPortTest {
    private static final Address DOOR = Address.ipv4(0x7f000001, 1);
    private static final Address NAMED = DOOR.withPort(3);

    @ParameterizedTest
    @CsvSource({"SPEAK, 600", "JOIN, 3100", "RESUME, 3100"})
    void aSpeakerTunnelsAfterHalfASecondAndAListenerOnlyAfterThree(Locate.Purpose purpose, int expectedMs) {
        PlayedNetwork network = new PlayedNetwork();
        Trust trust = new Trust(SigningKey.generate(new Random(1)).publicKey());
        Relay relay = new Relay(List.of(DOOR), trust, Map.of(DOOR, "https://door"));
        Fallback fallback = new Fallback(relay, new Counters(), new Random(1), network);
        byte[] question = new Locate(purpose, Locate.Step.FIRST, "final", "")
                .write(new Writer(), 1)
                .toBytes();
        fallback.send(DOOR, question, question.length, 0);

        for (int atMs = 0; atMs <= expectedMs; atMs += 100) {
            assertThat(network.tunnels).isEmpty();
            fallback.reachability.onAnswered(DOOR);
            fallback.send(NAMED, new byte[] {Datagram.PROBE}, 1, atMs * MS);
        }

        assertThat(network.tunnels).hasSize(1);
    }
}
