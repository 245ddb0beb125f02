package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The cells answer at different times, so one count can miss all of a room's listeners while they change cells. */
class DrainAmidMoversTest {
    private static final String OLD = "cell-1";
    private static final String NEW = "cell-2";

    @Test
    void keepsTheCellThatARoomsOnlyListenerIsMovingTo() {
        Show show = new Show(Scale.of(2, 2, 100), 1);
        SimNode member = show.cluster.nodes(Role.REGISTRY).getFirst();
        Address asker = member.node().addressOf(Role.REGISTRY);
        List<Address> slow = show.nodes(Role.DIRECTORY, OLD).stream()
                .map(node -> node.addressOf(Role.DIRECTORY))
                .toList();
        show.cluster
                .world()
                .setNetwork((from, to, _, arriveAfterNs) ->
                        arriveAfterNs.accept(from.equals(asker) && slow.contains(to) ? 900 * MS : MS));
        Show.Fan fan = show.seat(1, OLD).getFirst();

        show.cluster.ok(new Write.AssignCells(Show.ROOM, List.of(NEW)));
        List<List<Answer<Write.Change>>> drains = new ArrayList<>();
        for (int i = 0; i < 60; i++) {
            drains.add(show.send(member, "", new Write.Drain(Write.Target.CELL, NEW, 1000)));
            show.runFor(50 * MS);
        }
        show.runFor(6 * SECOND);

        assertThat(drains).allSatisfy(answers -> assertThat(answers).asString().contains("CONFLICT", Show.ROOM));
        assertThat(fan.seat().cell()).isEqualTo(NEW);
        assertThat(fan.hears()).isTrue();
    }
}
