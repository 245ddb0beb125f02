package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.World;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Members of the registry that cannot read all that comes to them. */
@Slow
class RegistryBehindTest {
    private final SimCluster cluster = SimCluster.start(Scale.of(3, 2, 100).forRooms(12_000), 1);
    private final World world = cluster.world();
    private final List<SimNode> members = cluster.nodes(Role.REGISTRY);
    private SimNode firstLeader;
    private List<Slot> firstSlots;

    @BeforeEach
    void settle() {
        cluster.ok(new Write.CreateRoom("final"));
        world.runFor(4 * SECOND);
        firstLeader = leader();
        firstSlots = slots();
    }

    @Test
    void membersThatAllDropDatagramsDeposeNobodyAndKeepTheirLeader() {
        members.forEach(member -> member.process().setDatagramCostsNs(10_000, 8 * MS));

        assertThat(world.runUntil(() -> leader() != firstLeader, 20 * SECOND)).isFalse();
        members.forEach(member -> member.process().setDatagramCostNs(0));
        world.runFor(3 * SECOND);

        assertThat(firstLeader.counter("dropped_total:kernel_receive_buffer")).isPositive();
        assertThat(leader()).isEqualTo(firstLeader);
        assertThat(slots()).isEqualTo(firstSlots);
    }

    @Test
    void aLeaderWhoseSocketDropsOneBrokersAnswersDoesNotDeposeItButStillReplacesADeadOne() {
        Address unlucky = cluster.node(firstSlots.getFirst().broker()).node().addressOf(Role.BROKER);
        Address leader = firstLeader.node().addressOf(Role.REGISTRY);
        world.setNetwork((from, to, _, arriveAfterNs) -> {
            if (from.equals(unlucky) && to.equals(leader)) {
                firstLeader
                        .process()
                        .counters()
                        .dropped("kernel_receive_buffer")
                        .increment();
            } else {
                arriveAfterNs.accept(MS / 10);
            }
        });
        world.runFor(SECOND);
        cluster.fleet().kill(cluster.node(firstSlots.getLast().broker()).node());
        world.runFor(2 * SECOND);

        assertThat(leader()).isEqualTo(firstLeader);
        assertThat(slots().getFirst()).isEqualTo(firstSlots.getFirst());
        assertThat(slots().getLast().broker()).isNotEqualTo(firstSlots.getLast().broker());
        assertThat(firstLeader.counter("deposals_total:silent")).isOne();
    }

    @Test
    void aLeaderThatAloneIsTooSlowEvenWhenIdleHandsOverOnceAndDeposesNobody() {
        firstLeader.process().setDatagramCostsNs(10_000, 4 * MS);

        assertThat(world.runUntil(() -> leader() != firstLeader, 8 * SECOND)).isTrue();
        world.runFor(SECOND);
        SimNode heir = leader();

        assertThat(world.runUntil(() -> leader() != heir, 10 * SECOND)).isFalse();
        assertThat(slots()).isEqualTo(firstSlots);
    }

    @Test
    void aFollowerThatIsFarBehindSendsItsCallersToAnother() {
        SimNode slow = members.stream()
                .filter(member -> member != firstLeader)
                .findFirst()
                .orElseThrow();
        slow.process().setDatagramCostsNs(10_000, 4 * MS);
        world.runFor(3 * SECOND);

        for (int call = 0; call < 30; call++) {
            long askedNs = world.nowNs();
            if (cluster.call(new Write.GrantFloor("final", "caster-" + call)) instanceof Answer.Failed<?> failed) {
                assertThat(failed.problem().isRetryable()).isTrue();
            }
            assertThat(world.nowNs() - askedNs).isLessThan(100 * MS);
        }
        assertThat(slow.counter("dropped_total:member_behind")).isPositive();
    }

    /** While the lead passes, the member that had it first. */
    private SimNode leader() {
        return members.stream()
                .filter(member -> member.machine(Registry.class).isLeader())
                .findFirst()
                .orElse(firstLeader);
    }

    private List<Slot> slots() {
        return List.copyOf(leader().machine(Registry.class).catalog().slots());
    }
}
