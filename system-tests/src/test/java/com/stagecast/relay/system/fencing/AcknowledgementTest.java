package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.fencing.Stage.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An acknowledged hand-off needs nothing more from the registry. */
class AcknowledgementTest {
    private final Stage stage = new Stage(3, 1);

    @Test
    void waitsWhileOnlyTheRegistryKnowsThatTheBarrierHasPassed() {
        List<Answer<RoomInfo>> answers = new ArrayList<>();
        SimNode leader = stage.cluster.node(stage.leader());
        Registry registry = leader.machine(Registry.class);
        leader.process().post(() -> registry.call("", new Write.GrantFloor(ROOM, "bob"), answers::add));
        stage.world.runFor(200 * MS); // all have confirmed the fence, and Ann's last frame is ageing
        isolateRegistry();
        stage.world.runFor(SECOND);

        assertThat(answers).isEmpty();

        stage.heal();
        assertThat(stage.await(each -> each.speaker().equals("bob"))).isLessThan(3 * SECOND);
        stage.world.runFor(SECOND);
        assertThat(answers).singleElement().isInstanceOf(Answer.Ok.class);
    }

    private void isolateRegistry() {
        stage.isolate(stage.cluster.nodes(Role.REGISTRY).stream()
                .map(member -> member.node().name())
                .toArray(String[]::new));
    }
}
