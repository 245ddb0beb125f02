package com.stagecast.relay.drill.fault;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.play.Player;
import com.stagecast.relay.drill.rig.Rig;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimRig;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long a drill says that audio went to a dead node, whichever of a broker's threads sent it. */
class StaleSendTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    @Slow
    void aDeadBridgeGetsAudioUntilItsLeaseEnds(int brokerThreads) {
        assertThat(staleSendNs("bridge", brokerThreads)).isBetween(2 * SECOND, 5 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    @Slow
    void whatADeadBrokerIsSentIsNoAudio(int brokerThreads) {
        assertThat(staleSendNs("broker", brokerThreads)).isZero();
    }

    private static long staleSendNs(String role, int brokerThreads) {
        Scenario scenario = Scenario.parse("""
                name = "stale"
                seed = 1

                [scale]
                run_s = 16
                cells = 2
                voice_servers_per_cell = 2
                seats_per_server = 20

                [[rooms]]
                id = "match"
                listeners = 4
                curve = [[0, 0], [1, 1]]

                [[faults]]
                at_s = 3
                do = "crash"
                role = "%s"
                pick = "carrying:match"
                """.formatted(role));
        try (Rig rig = new SimRig(scenario.scale().with(new Servers(List.of(), 0, 0, brokerThreads)), 1)) {
            var _ = Player.play(scenario, rig, _ -> {});
            return rig.staleSendNs();
        }
    }
}
