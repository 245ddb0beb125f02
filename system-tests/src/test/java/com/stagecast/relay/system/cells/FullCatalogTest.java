package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.catalog.Capacity;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Weight;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The catalog has the least budget that any may. */
class FullCatalogTest {
    private static final int FITTING = (int) (Capacity.LEAST / 8 * 7 / Weight.ofRoom(name(0), List.of()));

    private SimCluster cluster = SimCluster.start(Scale.of(1, 2, 100), 1);

    @Test
    void aBurstOfRoomsStopsAtTheBudget() {
        setBudget(Capacity.LEAST);

        List<Answer<RoomInfo>> answers = fill();

        assertThat(answers)
                .filteredOn(answer -> answer instanceof Answer.Failed)
                .isNotEmpty()
                .allSatisfy(answer -> assertThat(refusal(answer)).contains("8 MiB", "catalog_mib"));
        assertThat(catalogs())
                .allSatisfy(catalog ->
                        assertThat(catalog.weight()).isBetween(Capacity.LEAST * 3 / 4, Capacity.LEAST * 7 / 8))
                .allSatisfy(catalog -> assertThat(catalog.rooms()).hasSize((int)
                        answers.stream().filter(Answer.Ok.class::isInstance).count()));
    }

    @Test
    void aFullClusterRunsItsShowsAndTakesRoomsAgainOnceItsBudgetIsRaised() {
        setBudget(Capacity.LEAST);
        cluster.ok(new Write.CreateRoom("final"));
        fill();
        int next = 2 * FITTING;
        while (cluster.call(new Write.CreateRoom(name(next))) instanceof Answer.Ok) {
            next++;
        }
        Write<RoomInfo> oneMore = new Write.CreateRoom(name(next));
        Answer<RoomInfo> refused = call("one more", oneMore);

        cluster.ok(new Write.GrantFloor("final", name(1)));
        cluster.ok(new Write.RemoveParticipant("final", name(2)));
        assertThat(cluster.call(new Write.CreateRoom("final")))
                .isInstanceOfSatisfying(
                        Answer.Failed.class,
                        failed -> assertThat(failed.problem()).isEqualTo(Problem.ALREADY_EXISTS));

        assertThat(refusal(refused)).contains("catalog_mib");

        setBudget(2 * Capacity.LEAST);
        for (int retry = 0; retry < 10; retry++) {
            assertThat(call("one more", oneMore)).isEqualTo(refused);
        }
        assertThat(cluster.call(oneMore)).isInstanceOf(Answer.Ok.class);
    }

    @Test
    @Slow
    void oneRoomsAdminLeavesRemovalsForTheOthers() {
        setBudget(Capacity.LEAST);
        cluster.ok(new Write.CreateRoom("mine"));
        cluster.ok(new Write.CreateRoom("yours"));
        List<Answer<RoomInfo>> answers = new ArrayList<>();
        for (int i = 0; i < Capacity.LEAST / Weight.ofRemoval(name(0)) + 1000; i++) {
            callFor("mine", new Write.RemoveParticipant("mine", name(i)), answers);
            cluster.world().runFor(MS / 4);
        }
        cluster.world().runFor(SECOND);

        assertThat(refusal(answers.getLast())).isNotEmpty();
        callFor("yours", new Write.RemoveParticipant("yours", name(0)), answers);
        cluster.world().runFor(SECOND);
        assertThat(answers.getLast()).isInstanceOf(Answer.Ok.class);
    }

    @Test
    void oneRoomsAdminLeavesOpenCallsForTheOthers() {
        cluster.ok(new Write.CreateRoom("mine"));
        cluster.ok(new Write.CreateRoom("yours"));
        List<Answer<Read.Counts>> mine = new ArrayList<>();
        List<Answer<Read.Counts>> yours = new ArrayList<>();
        for (int i = 0; i < 20_000; i++) {
            callFor("mine", new Read.GetCounts("mine"), mine);
        }
        callFor("yours", new Read.GetCounts("yours"), yours);
        cluster.world().runFor(3 * SECOND);
        assertThat(yours).singleElement().isInstanceOf(Answer.Ok.class);

        callFor("mine", new Read.GetCounts("mine"), mine);
        cluster.world().runFor(SECOND);
        assertThat(mine).hasSize(20_001).last().isInstanceOf(Answer.Ok.class);
    }

    @Test
    void thirtyRoomsAdminsLeaveRemovalsForAnother() {
        setBudget(Capacity.LEAST);
        cluster.ok(new Write.CreateRoom("yours"));
        List<Answer<RoomInfo>> answers = new ArrayList<>();
        for (int greedy = 0; greedy < 30; greedy++) {
            cluster.ok(new Write.CreateRoom("greedy-" + greedy));
        }
        for (int greedy = 0; greedy < 30; greedy++) {
            String room = "greedy-" + greedy;
            answers.clear();
            for (int i = 0; answers.isEmpty() || answers.getLast() instanceof Answer.Ok; i++) {
                callFor(room, new Write.RemoveParticipant(room, name(i)), answers);
                cluster.world().runFor(greedy < 3 ? MS / 2 : 10 * MS);
            }
            cluster.world().runFor(SECOND / 5);
        }

        callFor("yours", new Write.RemoveParticipant("yours", name(0)), answers);
        cluster.world().runFor(SECOND);
        assertThat(answers.getLast()).isInstanceOf(Answer.Ok.class);
    }

    @ParameterizedTest
    @CsvSource({"30, true", "1500, false"})
    void manyRoomsAdminsLeaveOpenCallsForAnotherOrElseForTheBackend(int rooms, boolean namesARoom) {
        cluster.ok(new Write.CreateRoom("yours"));
        List<Answer<Read.Counts>> yours = new ArrayList<>();
        for (int greedy = 0; greedy < rooms; greedy++) {
            for (int i = 0; i < 18_000 / rooms; i++) {
                callFor("greedy-" + greedy, new Read.GetCounts("yours"), new ArrayList<>());
            }
        }
        SimNode member = cluster.nodes(Role.REGISTRY).getFirst();
        if (namesARoom) {
            callFor("yours", new Read.GetCounts("yours"), yours);
        } else {
            member.process()
                    .post(() -> member.machine(Registry.class).call("", new Read.GetCounts("yours"), yours::add));
        }
        cluster.world().runFor(3 * SECOND);

        assertThat(yours).singleElement().isInstanceOf(Answer.Ok.class);
    }

    @Test
    void endingARoomGivesBackAllThatItTook() {
        long before = catalogs().getFirst().weight();
        cluster.ok(new Write.CreateRoom("final"));
        cluster.ok(new Write.AssignCells("final", List.of(Layout.cellName(0))));
        cluster.ok(new Write.GrantFloor("final", "ann"));
        cluster.ok(new Write.RemoveParticipant("final", "bob"));
        cluster.ok(new Write.RemoveParticipant("final", "bob"));
        assertThat(catalogs().getFirst().weight()).isGreaterThan(before);

        cluster.ok(new Write.EndRoom("final"));

        assertThat(catalogs()).extracting(Catalog::weight).containsOnly(before);
    }

    private <A> void callFor(String room, Request<A> request, List<Answer<A>> answers) {
        SimNode member = cluster.nodes(Role.REGISTRY).getFirst();
        member.process().post(() -> member.machine(Registry.class).callFor(room, "", request, answers::add));
    }

    private void setBudget(long bytes) {
        for (SimNode member : cluster.nodes(Role.REGISTRY)) {
            member.setCatalogBudgetBytes(bytes);
            cluster.fleet().kill(member.node());
            cluster.fleet().start(member.node());
            cluster.world().runFor(6 * SECOND);
        }
    }

    /** Hundreds are in flight at once, at every member. */
    private List<Answer<RoomInfo>> fill() {
        List<Answer<RoomInfo>> answers = new ArrayList<>();
        int count = FITTING + 1000;
        for (int i = 0; i < count; i++) {
            cluster.call("room-" + i, new Write.CreateRoom(name(i)), answers::add);
            cluster.world().runFor(MS / 100);
        }
        assertThat(cluster.world().runUntil(() -> answers.size() == count, 10 * SECOND))
                .isTrue();
        return answers;
    }

    private Answer<RoomInfo> call(String requestId, Write<RoomInfo> write) {
        List<Answer<RoomInfo>> answers = new ArrayList<>();
        cluster.call(requestId, write, answers::add);
        cluster.world().runUntil(() -> !answers.isEmpty(), 10 * SECOND);
        return answers.getFirst();
    }

    private List<Catalog> catalogs() {
        cluster.world().runFor(SECOND);
        return cluster.nodes(Role.REGISTRY).stream()
                .map(member -> member.machine(Registry.class).catalog())
                .toList();
    }

    private static String refusal(Answer<RoomInfo> answer) {
        Answer.Failed<RoomInfo> failed = (Answer.Failed<RoomInfo>) answer;
        assertThat(failed.problem()).isEqualTo(Problem.LIMIT_REACHED);
        return failed.message();
    }

    private static String name(int number) {
        return "ж%0126d".formatted(number);
    }
}
