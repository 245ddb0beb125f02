package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.World;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each datagram takes its receiver and its sender time, so the registry or a directory can do only so much. */
class RegistryOverloadTest {
    private static final int ROOMS = 4000;

    private final SimCluster cluster = SimCluster.start(Scale.of(2, 2, 100), 1);
    private final World world = cluster.world();
    private final Set<Problem> problems = new HashSet<>();
    private final Set<String> leaders = new HashSet<>();
    private final List<Long> refusalsNs = new ArrayList<>();
    private int calls;
    private int completed;
    private long slowestOfFinalNs;

    @BeforeEach
    void openRooms() {
        cluster.ok(new Write.CreateRoom("final", Tier.MAIN));
        cluster.ok(new Write.GrantFloor("final", "caster"));
        offer(ROOMS, 1, call -> new Write.CreateRoom(room(call)));
        offer(ROOMS, 1, RegistryOverloadTest::handOff);
        world.runFor(SECOND);
    }

    @Test
    @Slow
    void offeredThreeTimesItsPeakTheRegistryRefusesTheRestAndKeepsItsLeaderAndItsFinal() {
        slowDown(Role.REGISTRY, 100_000);
        int peak = 1000;
        for (int rate = peak; problems.isEmpty(); rate += rate / 4) {
            completed = 0;
            offer(rate, 2, RegistryOverloadTest::handOff);
            peak = Math.max(peak, completed / 2);
        }
        offer(3 * peak, 2, RegistryOverloadTest::handOff);
        completed = 0;
        offer(3 * peak, 5, RegistryOverloadTest::handOff);
        System.out.printf(
                "peak_per_s=%d overloaded_per_s=%d final_max_ms=%d%n", peak, completed / 5, slowestOfFinalNs / MS);
        assertThat(completed / 5).isGreaterThan(peak * 9 / 10);
        assertOnlyTheExcessWasRefused();
    }

    @Test
    @Slow
    void aLastingOverloadIsRefusedBeforeItReachesTheLeaderAndALaterBurstIsStillWorkedOff() {
        slowDown(Role.REGISTRY, 100_000);
        offer(20_000, 2, RegistryOverloadTest::handOff);
        refusalsNs.clear();
        offer(20_000, 1, RegistryOverloadTest::handOff);
        assertThat(refusalsNs).hasSizeGreaterThan(1000);
        assertThat(refusalsNs.stream().filter(tookNs -> tookNs < MS).count())
                .as("refused at once")
                .isGreaterThan(refusalsNs.size() / 2)
                .isGreaterThan(Math.min(20_000 * 3 / 10, refusalsNs.size() * 9 / 10));
        assertOnlyTheExcessWasRefused();

        problems.clear();
        offerForMs(100_000, 20, RegistryOverloadTest::handOff);
        world.runFor(3 * SECOND);
        assertThat(problems).isEmpty();
    }

    @Test
    @Slow
    void aFloodOfCreationsHoldsUpNoHandOffOfTheFinal() {
        slowDown(Role.REGISTRY, 100_000);
        offer(25_000, 3, call -> new Write.CreateRoom("new-" + call));
        assertOnlyTheExcessWasRefused();
    }

    @Test
    void aFloodOfPresenceReadersHoldsUpNoHandOffOfTheFinal() {
        slowDown(Role.DIRECTORY, 500_000);
        offer(2000, 4, _ -> new Read.ListPresence(room(0), ""));
        assertOnlyTheExcessWasRefused();
    }

    @Test
    @Slow
    void directoriesThatPauseDuringAFloodOfReadersCatchUpThoughItGoesOn() {
        slowDown(Role.DIRECTORY, 500_000);
        IntFunction<Request<?>> read = _ -> new Read.ListPresence(room(0), "");
        offer(4000, 3, read);
        cluster.nodes(Role.DIRECTORY).forEach(node -> cluster.fleet().pause(node.node()));
        offer(4000, 1, read);
        cluster.nodes(Role.DIRECTORY).forEach(node -> cluster.fleet().resume(node.node()));
        offer(4000, 5, read);

        slowestOfFinalNs = 0;
        problems.clear();
        offer(4000, 6, read);

        assertOnlyTheExcessWasRefused();
    }

    @Test
    @Slow
    @KnownIssue("what a longer way cost")
    void aLoadThatFitsIsNotRefusedWhenTheWayToTheCellsGrowsLonger() {
        IntFunction<Request<?>> write = call -> new Write.AssignCells(room(call), List.of());
        offer(2000, 2, write);
        assertThat(problems).as("before").isEmpty();

        Set<Address> cells = cluster.layout().nodes().stream()
                .filter(node -> !node.cell().isEmpty())
                .map(node -> node.addressOf(node.roles().getFirst()))
                .collect(Collectors.toSet());
        world.setNetwork((from, to, _, arrive) ->
                arrive.accept(cells.contains(from) == cells.contains(to) ? MS / 10 : 200 * MS));
        offer(2000, 4, write);
        world.runFor(5 * SECOND);

        assertThat(problems).as("what a longer way cost").doesNotContain(Problem.OVERLOADED);
    }

    private void assertOnlyTheExcessWasRefused() {
        world.runFor(6 * SECOND);
        assertThat(slowestOfFinalNs / MS).as("the final's slowest hand-off").isLessThan(400);
        assertThat(problems).containsExactly(Problem.OVERLOADED);
        assertThat(leaders).hasSize(1);
    }

    private void slowDown(Role role, long datagramNs) {
        cluster.nodes(role).forEach(node -> node.process().setDatagramCostNs(datagramNs));
        completed = 0;
        slowestOfFinalNs = 0;
    }

    /** The final, in which nobody talks, has two hand-offs a second meanwhile. */
    private void offer(int perSecond, int seconds, IntFunction<Request<?>> request) {
        offerForMs(perSecond, 1000 * seconds, request);
    }

    private void offerForMs(int perSecond, int forMs, IntFunction<Request<?>> request) {
        int first = calls;
        for (long ms = 1; ms <= forMs; ms++) {
            for (; calls - first < perSecond * ms / 1000; calls++) {
                long askedNs = world.nowNs();
                cluster.call("load-" + calls, request.apply(calls), answer -> count(answer, askedNs));
            }
            if (ms % 500 == 0) {
                handOffInFinal();
            }
            world.runFor(MS);
        }
    }

    private void count(Answer<?> answer, long askedNs) {
        switch (answer) {
            case Answer.Ok<?> _ -> completed++;
            case Answer.Failed<?> failed -> {
                problems.add(failed.problem());
                refusalsNs.add(world.nowNs() - askedNs);
            }
        }
    }

    private void handOffInFinal() {
        long askedNs = world.nowNs();
        cluster.call("final-" + calls, new Write.GrantFloor("final", "caster-" + calls), answer -> {
            assertThat(answer).isInstanceOf(Answer.Ok.class);
            slowestOfFinalNs = Math.max(slowestOfFinalNs, world.nowNs() - askedNs);
        });
        cluster.nodes(Role.REGISTRY).stream()
                .filter(member -> member.machine(Registry.class).isLeader())
                .forEach(member -> leaders.add(member.node().name()));
    }

    private static Write.GrantFloor handOff(int call) {
        return new Write.GrantFloor(room(call), "speaker-" + call);
    }

    private static String room(int call) {
        return "room-" + call % ROOMS;
    }
}
