package com.stagecast.relay.drill.scenario;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.drill.rig.sim.SimRig;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.Stall;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StolenTimeTest {
    private static final String SHOW = """
            name = "slow"
            scale = { run_s = 20, cells = 1, voice_servers_per_cell = 2, seats_per_server = 10, shards = 2 }
            [[rooms]]
            id = "match"
            listeners = 1
            [[stolen_time]]
            """;

    @Test
    void eachSecondHasTheTracesStolenShareAndItsLatestWakeUp() {
        for (int host : List.of(1, 25, 64, 74, 120)) {
            StolenTime time = new StolenTime(host, 80, host, 30 * SECOND);
            List<Stall> all = IntStream.range(0, StolenTime.CORES)
                    .boxed()
                    .flatMap(time::stalls)
                    .toList();
            for (int i = 0; i < 30; i++) {
                int second = i;
                var lengths = all.stream()
                        .filter(stall -> stall.fromNs() / SECOND == second)
                        .mapToLong(stall -> stall.toNs() - stall.fromNs())
                        .summaryStatistics();
                assertThat(lengths.getMax()).isEqualTo(time.second(second).latestWakeNs());
                assertThat((double) lengths.getSum() / StolenTime.CORES / SECOND)
                        .isCloseTo(time.second(second).stolenShare(), within(0.01));
            }
        }
    }

    /** The server has one thread, since another would run the turn for it. */
    @Test
    void aThreadRunsOnlyBetweenItsOwnStallsAlsoAfterARestart() {
        Scenario scenario = Scenario.parse(SHOW.replaceAll("shards = [0-9]+", "shards = 1") + "hosts = [64, 0]\n");
        Theft theft = scenario.thefts().getFirst();
        try (SimRig rig = new SimRig(scenario.scale(), 1)) {
            rig.steal(theft);
            SimNode slow = rig.cluster().nodes(Role.VOICE).getFirst();
            SimNode spared = rig.cluster().nodes(Role.VOICE).getLast();
            rig.cluster().fleet().kill(slow.node());
            rig.cluster().fleet().start(slow.node());
            Stall stall = theft.ofMachine(0)
                    .stalls(0)
                    .filter(each -> each.toNs() - each.fromNs() > 20 * MS)
                    .findFirst()
                    .orElseThrow();

            List<Long> ranNs = new ArrayList<>();
            rig.runUntil(stall.fromNs() + MS);
            slow.process().post(() -> ranNs.add(rig.nowNs()));
            spared.process().post(() -> ranNs.add(rig.nowNs()));
            rig.runUntil(stall.toNs() + MS);
            assertThat(ranNs).containsExactly(stall.fromNs() + MS, stall.toNs());
        }
    }

    @Test
    void refusesAHostThatTheTraceLacks() {
        assertThatThrownBy(() -> Scenario.parse(SHOW + "hosts = [121]\n")).hasMessageContaining("from 1 to 120");
    }
}
