package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Pools;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** The members are so far apart that they offer each call to the leader more than once. */
@Slow
class FarRegistryTest {
    private static final int ROOMS = 2000;
    private static final List<String> REGIONS = List.of("eu", "us", "asia", "brazil");

    /** What a datagram cost the leader on machines that lost a sixth of their time. */
    private static final long DATAGRAM_NS = 65_000;

    private int calls;
    private int completed;
    private long slowestNs;

    @Test
    void aLoadThatFitsIsNotRefused() {
        SimCluster cluster = SimCluster.start(new Scale(4, 2, 100, REGIONS, 80 * MS, 220 * MS, 0, Servers.DEFAULT), 1);
        offer(cluster, 500, ROOMS / 500, call -> new Write.CreateRoom("room-" + call));
        offer(cluster, 1000, 8, call -> new Write.GrantFloor("room-" + call % ROOMS, "speaker-" + call));
        cluster.world().runFor(5 * SECOND);

        assertThat(completed).isEqualTo(calls);
    }

    /** The cells, brokers and distances are those of {@code scenarios/finals-night-hosts.toml}. */
    @Test
    void aSlowLeaderFinishesAllHandOffsOfAFinalsNight() {
        SimCluster cluster = SimCluster.start(
                new Scale(8, 2, 100, REGIONS, 80 * MS, 220 * MS, 0, Servers.DEFAULT, new Pools(16, 2, true)), 1);
        offer(cluster, 2000, 2, call -> new Write.CreateRoom("room-" + call));
        cluster.world().runFor(SECOND);
        cluster.nodes(Role.REGISTRY).forEach(member -> member.process().setDatagramCostNs(DATAGRAM_NS));

        offer(cluster, 2000, 5, call -> new Write.GrantFloor("room-" + call % 4000, "speaker-" + call));
        cluster.world().runFor(1500 * MS);

        assertThat(completed).isEqualTo(calls);
        assertThat(slowestNs).isLessThan(1500 * MS);
    }

    private void offer(SimCluster cluster, int perSecond, int seconds, IntFunction<Write<?>> write) {
        for (int i = 0; i < perSecond * seconds; i++, calls++) {
            long askedNs = cluster.world().nowNs();
            cluster.call("load-" + calls, write.apply(calls), answer -> {
                completed += answer instanceof Answer.Ok ? 1 : 0;
                slowestNs = Math.max(slowestNs, cluster.world().nowNs() - askedNs);
            });
            cluster.world().runFor(SECOND / perSecond);
        }
    }
}
