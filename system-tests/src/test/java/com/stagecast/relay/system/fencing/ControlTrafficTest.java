package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What hand-offs in rooms without listeners bring to each role. It prints the figures, for docs/sizing.md. */
class ControlTrafficTest {
    private static final int PER_SECOND = 500;
    private static final int SECONDS = 2;

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    @Slow
    void staysSmallWithFiftyCellsAndFiveHundredHandoffsASecond(int regions) {
        List<String> names = List.of("eu", "us", "asia", "latam", "oceania").subList(0, regions);
        SimCluster cluster =
                SimCluster.start(new Scale(50, 2, 100, names, 40 * MS, 220 * MS, 20_000, Servers.DEFAULT), 1);
        int rooms = PER_SECOND * (1 + SECONDS);
        for (int room = 0; room < rooms; room++) {
            String name = "room-" + room;
            cluster.call(
                    "create " + name,
                    new Write.CreateRoom(name),
                    _ -> cluster.call("open " + name, new Write.GrantFloor(name, "ann"), _ -> {}));
            cluster.world().runFor(MS / 20);
        }
        cluster.world().runFor(3 * SECOND);

        Map<Address, LongSummaryStatistics> received = new HashMap<>();
        cluster.world().setNetwork((_, to, datagram, arriveAfterNs) -> {
            received.computeIfAbsent(to, _ -> new LongSummaryStatistics()).accept(datagram.length);
            arriveAfterNs.accept(MS / 10 + cluster.world().random().nextLong(MS / 40));
        });
        List<Long> waitsNs = new ArrayList<>();
        for (int room = 0; room < rooms; room++) {
            if (room == PER_SECOND) {
                received.clear();
            }
            long askedNs = cluster.world().nowNs();
            cluster.call("pass " + room, new Write.GrantFloor("room-" + room, "bob"), answer -> {
                assertThat(answer).isInstanceOf(Answer.Ok.class);
                waitsNs.add(cluster.world().nowNs() - askedNs);
            });
            cluster.world().runFor(SECOND / PER_SECOND);
        }
        Map<Role, Long> datagrams = new HashMap<>();
        Map<Role, Long> bytes = new HashMap<>();
        for (Role role : Role.values()) {
            for (SimNode node : cluster.nodes(role)) {
                LongSummaryStatistics all = received.get(node.node().addressOf(role));
                datagrams.merge(role, all.getCount() / SECONDS, Math::max);
                bytes.merge(role, all.getSum() / SECONDS, Math::max);
            }
            System.out.printf(
                    "regions=%d busiest=%s datagrams_per_s=%d bytes_per_s=%d%n",
                    regions, role, datagrams.get(role), bytes.get(role));
        }
        assertThat(cluster.world().runUntil(() -> waitsNs.size() == rooms, 2 * SECOND))
                .isTrue();
        waitsNs.sort(null);
        System.out.printf(
                "regions=%d p50_ms=%d max_ms=%d%n", regions, waitsNs.get(rooms / 2) / MS, waitsNs.getLast() / MS);

        assertThat(datagrams.get(Role.REGISTRY)).isLessThan(15_000);
        assertThat(datagrams.get(Role.BRIDGE)).isLessThan(1500);
        assertThat(bytes.get(Role.VOICE)).isLessThan(30_000);
    }
}
