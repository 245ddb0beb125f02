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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An acknowledged change of a room needs nothing more from the registry. */
class AcknowledgementTest {
    private final Stage stage = new Stage(3, 1);

    @Test
    void waitsWhileOnlyTheRegistryKnowsThatTheBarrierHasPassed() {
        List<Answer<RoomInfo>> answers = askLeader("", new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(200 * MS); // all have confirmed the fence, and Ann's last frame is ageing
        isolateRegistry();
        stage.world.runFor(SECOND);

        assertThat(answers).isEmpty();

        stage.heal();
        assertThat(stage.await(each -> each.speaker().equals("bob"))).isLessThan(3 * SECOND);
        stage.world.runFor(SECOND);
        assertThat(answers).singleElement().isInstanceOf(Answer.Ok.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300, 900})
    void aGrantOfAnIdleFloorWaitsWhileOnlyTheRegistryKnowsOfIt(int afterCutMs) {
        stage.cluster.ok(new Write.RevokeFloor(ROOM));
        isolateRegistry();
        stage.world.runFor(afterCutMs * MS);
        List<Answer<RoomInfo>> answers = askLeader("", new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(SECOND);

        assertThat(answers).isEmpty();

        stage.heal();
        assertThat(stage.world.runUntil(() -> !answers.isEmpty(), 3 * SECOND)).isTrue();
        isolateRegistry();
        assertThat(answers).singleElement().isInstanceOf(Answer.Ok.class);
        assertThat(stage.await(each -> each.speaker().equals("bob"))).isLessThan(500 * MS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"first", "another"})
    void aRepeatedGrantWaitsForAsLongAsTheFirst(String key) {
        stage.cluster.ok(new Write.RevokeFloor(ROOM));
        isolateRegistry();
        askLeader("first", new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(100 * MS);
        List<Answer<RoomInfo>> answers = askLeader(key, new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(5 * SECOND);

        assertThat(answers).singleElement().asString().contains("BARRIER_PENDING");
    }

    @Test
    void aCreationAndAnAssignmentWaitWhileOnlyTheRegistryKnowsOfThem() {
        isolateRegistry();
        List<Answer<RoomInfo>> created = askLeader("", new Write.CreateRoom("next"));
        List<Answer<RoomInfo>> assigned = askLeader("", new Write.AssignCells(ROOM, List.of("cell-1")));
        stage.world.runFor(SECOND);

        assertThat(created).isEmpty();
        assertThat(assigned).isEmpty();

        stage.heal();
        stage.world.runFor(3 * SECOND);
        assertThat(created).singleElement().isInstanceOf(Answer.Ok.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"broker-a1", "broker-b1", "cell-2"})
    void aGrantOfAnIdleFloorDoesNotWaitForOneLostBrokerOrCell(String lost) {
        stage.cluster.ok(new Write.RevokeFloor(ROOM));
        stage.isolate(lost);

        assertThat(stage.grant("bob")).isLessThan(100 * MS);
        assertThat(stage.await(each -> each.speaker().equals("bob"))).isLessThan(100 * MS);
    }

    @Test
    void aGrantOfAnIdleFloorIsAnsweredOnTheBrokersWordWhileNoCellReports() {
        stage.cluster.ok(new Write.RevokeFloor(ROOM));
        stage.cluster
                .nodes(Role.DIRECTORY)
                .forEach(member -> stage.kill(member.node().name()));

        assertThat(stage.grant("bob")).isLessThan(300 * MS);
        stage.killRegistry();
        assertThat(stage.await(each -> each.speaker().equals("bob"))).isLessThan(100 * MS);
    }

    private List<Answer<RoomInfo>> askLeader(String key, Write<RoomInfo> write) {
        List<Answer<RoomInfo>> answers = new ArrayList<>();
        SimNode leader = stage.cluster.node(stage.leader());
        leader.process().post(() -> leader.machine(Registry.class).call(key, write, answers::add));
        return answers;
    }

    private void isolateRegistry() {
        stage.isolate(stage.cluster.nodes(Role.REGISTRY).stream()
                .map(member -> member.node().name())
                .toArray(String[]::new));
    }
}
