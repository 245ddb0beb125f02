package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ManyHandoffsTest {
    private static final int ROOMS = 10_000;

    @Test
    @Slow
    void distanceIsNotTakenForOverload() {
        List<String> regions = List.of("north", "east", "south", "west");
        SimCluster cluster = SimCluster.start(new Scale(4, 2, 100, regions, 120 * MS, 220 * MS, 0, Servers.DEFAULT), 1);
        List<Answer<?>> answers = new ArrayList<>();
        int rooms = 3000;
        for (int call = 0; call < 4 * rooms; call++) {
            String name = "room-" + call % rooms;
            Write<RoomInfo> write =
                    call < rooms ? new Write.CreateRoom(name) : new Write.GrantFloor(name, "speaker-" + call);
            cluster.call("key-" + call, write, answers::add);
            cluster.world().runFor(MS / 2);
        }
        cluster.world().runFor(5 * SECOND);

        assertThat(answers).hasSize(4 * rooms).allMatch(Answer.Ok.class::isInstance);
    }

    @Test
    @Slow
    void handsOffAThousandTimesASecondAmongTenThousandRooms() {
        SimCluster cluster = SimCluster.start(Scale.of(4, 2, 100), 1);
        for (int room = 0; room < ROOMS; room++) {
            String name = "room-" + room;
            cluster.call(
                    "create " + name,
                    new Write.CreateRoom(name),
                    _ -> cluster.call("open " + name, new Write.GrantFloor(name, "ann"), _ -> {}));
            cluster.world().runFor(MS / 10);
        }
        cluster.world().runFor(SECOND);

        List<Long> waitsNs = new ArrayList<>();
        for (int room = 0; room < 2000; room++) {
            long askedNs = cluster.world().nowNs();
            cluster.call("pass " + room, new Write.GrantFloor("room-" + room, "bob"), answer -> {
                assertThat(answer).isInstanceOf(Answer.Ok.class);
                waitsNs.add(cluster.world().nowNs() - askedNs);
            });
            cluster.world().runFor(MS);
        }
        cluster.world().runFor(100 * MS);

        assertThat(waitsNs).hasSize(2000).allMatch(waitNs -> waitNs < 100 * MS);
        assertThat(cluster.nodes(Role.REGISTRY))
                .allMatch(member -> member.counter("dropped_total:over_allowance") == 0);
        assertThat(cluster.ok(new Read.GetCluster()).slots()).allMatch(slot -> slot.rooms() == ROOMS / 2);
    }
}
