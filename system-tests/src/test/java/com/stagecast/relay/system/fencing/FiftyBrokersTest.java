package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.media.broker.Broker;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.World;
import com.stagecast.relay.testing.Slow;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The registry of a cluster for 50,000 rooms, with 52 brokers and 48 bridges. */
@Slow
class FiftyBrokersTest {
    private static final int ROOMS = 2000;

    private final SimCluster cluster = SimCluster.start(Scale.of(6, 2, 100).forRooms(50_000), 1);
    private final World world = cluster.world();
    private final List<SimNode> members = cluster.nodes(Role.REGISTRY);
    private final Set<SimNode> leaders = new HashSet<>();
    private int calls;
    private int completed;
    private int overloaded;
    private long slowestOfFinalNs;

    @BeforeEach
    void openRooms() {
        cluster.ok(new Write.CreateRoom("final", Tier.MAIN));
        offer(2 * ROOMS, 500, call -> new Write.CreateRoom("room-" + call));
        world.runFor(5 * SECOND);
    }

    @Test
    void withOneSlowMemberAndThreeTimesItsPeakItKeepsItsPaceItsLeaderAndItsBrokers() {
        List<Slot> slots = List.copyOf(catalog().slots());
        members.forEach(member -> member.process().setDatagramCostNs(60_000));
        int peak = 0;
        for (int rate = 1000; overloaded == 0; rate += rate / 4) {
            offer(rate, 1000, FiftyBrokersTest::handOff);
            peak = Math.max(peak, completed);
        }
        follower().process().setDatagramCostNs(1_500_000);
        offer(3 * peak, 2000, FiftyBrokersTest::handOff);
        slowestOfFinalNs = 0;

        offer(3 * peak, 4000, FiftyBrokersTest::handOff);

        System.out.printf(
                "peak_per_s=%d overloaded_per_s=%d final_max_ms=%d%n", peak, completed / 4, slowestOfFinalNs / MS);
        assertThat(completed / 4).isGreaterThan(peak * 9 / 10);
        assertThat(slowestOfFinalNs / MS).as("the final's slowest hand-off").isBetween(1L, 400L);
        assertThat(follower().counter("dropped_total:kernel_receive_buffer")).isPositive();
        assertThat(leaders).hasSize(1);
        assertThat(catalog().slots()).containsExactlyElementsOf(slots);
    }

    @Test
    void aFollowerIsSentLittleAndTheCatalogGoesRoundBrokersThatStop() {
        Map<Address, Integer> received = new HashMap<>();
        Map<Address, Integer> bytesFromRegistry = new HashMap<>();
        List<Address> registry = members.stream()
                .map(member -> member.node().addressOf(Role.REGISTRY))
                .toList();
        world.setNetwork((from, to, datagram, arriveAfterNs) -> {
            received.merge(to, 1, Integer::sum);
            bytesFromRegistry.merge(to, registry.contains(from) ? datagram.length : 0, Integer::sum);
            arriveAfterNs.accept(MS / 10 + world.random().nextLong(MS / 40));
        });

        offer(1000, 1000, FiftyBrokersTest::handOff);

        assertThat(received.get(follower().node().addressOf(Role.REGISTRY))).isLessThan(5000);
        List<SimNode> fed = cluster.nodes(Role.BROKER).stream()
                .filter(broker -> bytesFromRegistry.get(broker.node().addressOf(Role.BROKER)) > 50_000)
                .toList();
        long mainSlots = catalog().slots().stream().filter(Slot::isMain).count();
        assertThat(fed).as("the roots, and the brokers of main slots").hasSize(4 + (int) mainSlots);

        fed.forEach(broker -> cluster.fleet().pause(broker.node()));
        cluster.call("last", new Write.CreateRoom("last"), _ -> {});
        world.runFor(100 * MS);

        assertThat(cluster.nodes(Role.BROKER))
                .filteredOn(SimNode::isRunning)
                .allMatch(broker -> broker.machine(Broker.class).catalog().room("last") != null);
    }

    private void offer(int perSecond, int forMs, IntFunction<Write<?>> write) {
        int first = calls;
        completed = 0;
        for (long ms = 1; ms <= forMs; ms++) {
            for (; calls - first < perSecond * ms / 1000; calls++) {
                cluster.call("load-" + calls, write.apply(calls), answer -> {
                    completed += answer instanceof Answer.Ok ? 1 : 0;
                    overloaded +=
                            answer instanceof Answer.Failed<?> failed && failed.problem() == Problem.OVERLOADED ? 1 : 0;
                });
            }
            if (ms % 250 == 0) {
                handOffInFinal("final-" + calls, world.nowNs());
                members.stream().filter(FiftyBrokersTest::leads).forEach(leaders::add);
            }
            world.runFor(MS);
        }
    }

    /** It goes on to another member at once, as a backend does whose member says that it is behind. */
    private void handOffInFinal(String key, long askedNs) {
        cluster.call(key, new Write.GrantFloor("final", key), answer -> {
            if (answer instanceof Answer.Failed<?> failed) {
                assertThat(failed.problem()).isEqualTo(Problem.UNAVAILABLE);
                handOffInFinal(key, askedNs);
            } else {
                slowestOfFinalNs = Math.max(slowestOfFinalNs, world.nowNs() - askedNs);
            }
        });
    }

    private SimNode follower() {
        return members.stream().filter(member -> !leads(member)).findFirst().orElseThrow();
    }

    private Catalog catalog() {
        return members.stream()
                .filter(FiftyBrokersTest::leads)
                .findFirst()
                .orElseThrow()
                .machine(Registry.class)
                .catalog();
    }

    private static boolean leads(SimNode member) {
        return member.machine(Registry.class).isLeader();
    }

    private static Write.GrantFloor handOff(int call) {
        return new Write.GrantFloor("room-" + call % ROOMS, "speaker-" + call);
    }
}
