package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** The members are so far apart that they offer each call to the leader more than once. */
@Slow
class FarRegistryTest {
    private static final int ROOMS = 2000;
    private static final List<String> REGIONS = List.of("eu", "us", "asia", "brazil");

    private final SimCluster cluster =
            SimCluster.start(new Scale(4, 2, 100, REGIONS, 80 * MS, 220 * MS, 0, Servers.DEFAULT), 1);
    private int calls;
    private int completed;

    @Test
    void aLoadThatFitsIsNotRefused() {
        offer(500, ROOMS / 500, call -> new Write.CreateRoom("room-" + call));
        offer(1000, 8, call -> new Write.GrantFloor("room-" + call % ROOMS, "speaker-" + call));
        cluster.world().runFor(5 * SECOND);

        assertThat(completed).isEqualTo(calls);
    }

    private void offer(int perSecond, int seconds, IntFunction<Write<?>> write) {
        for (int i = 0; i < perSecond * seconds; i++, calls++) {
            cluster.call("load-" + calls, write.apply(calls), answer -> {
                completed += answer instanceof Answer.Ok ? 1 : 0;
            });
            cluster.world().runFor(SECOND / perSecond);
        }
    }
}
