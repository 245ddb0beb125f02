package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.drill.rig.Pools;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A room moves to brokers near its people, one lane at a time. */
class RoomMoveTest {
    /** Each has one cell. Lane A's brokers are in "eu" and "us", and lane B's in "uk" and "asia". */
    private static final List<String> REGIONS = List.of("eu", "uk", "us", "asia");

    @Test
    void aRoomComesToItsPeopleWithNoLossAndStaysThere() {
        Stage stage = farApart(Pools.DEFAULT);
        String home = regionsWithoutABroker(stage).getFirst();
        String fan = "fan-" + home;

        stage.listen(fan, Layout.cellName(REGIONS.indexOf(home)));
        stage.speak("dan-" + home);
        stage.grant("dan-" + home);
        stage.world.runFor(4 * SECOND);

        assertThat(regionsWithoutABroker(stage)).hasSize(2).doesNotContain(home);
        List<Long> heard = stage.heardBy(fan).stream()
                .filter(each -> each.speaker().startsWith("dan"))
                .map(each -> each.frame().sequence())
                .toList();
        assertThat(heard).hasSizeGreaterThan(150).hasSize((int) (heard.getLast() - heard.getFirst() + 1));
        Room moved = room(stage);
        stage.world.runFor(8 * SECOND);
        assertThat(room(stage)).isEqualTo(moved);
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @Test
    void aMainRoomGoesStraightToASpareBesideItsSpeaker() {
        Stage stage = farApart(new Pools(0, 0, true));
        stage.cluster.ok(new Write.CreateRoom("side", List.of(), RoomInfo.Handoff.BARRIER, ""));
        String home = regionsWithoutABroker(stage).getFirst();
        submit(stage, new Command.Promote(room(stage).id(), 1));

        stage.listen("fan-" + home, Layout.cellName(REGIONS.indexOf(home)));
        stage.speak("dan-" + home);
        stage.grant("dan-" + home);
        stage.world.runFor(5 * SECOND);

        assertThat(room(stage).slots())
                .map(stage.catalog()::slot)
                .filteredOn(Slot::isMain)
                .map(slot -> stage.catalog().node(slot.broker()).region())
                .contains(home);
        assertThat(stage.catalog().slots())
                .filteredOn(slot -> !slot.isMain())
                .allMatch(slot -> slot.epoch() < room(stage).id(), "keeps its broker");
    }

    /** The slot that it comes back to has had its broker all along, in an epoch that is older than the move. */
    @Test
    void eachLaneCarriesAloneAfterMovesThereAndBack() {
        Stage stage = new Stage(4, 1);
        for (int moves = 0; moves < 2; moves++) {
            move(stage);
            assertThat(stage.world.runUntil(() -> !room(stage).moves().isUnderWay(), SECOND))
                    .isTrue();
        }

        stage.kill(stage.catalog().broker(room(stage), Lane.B).name());
        stage.world.runFor(SECOND);

        assertThat(stage.longestGapNs("cell-1")).isLessThan(50 * MS);
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300, 700})
    void losingTheOtherBrokerMeanwhileCostsNothing(int afterMs) {
        Stage stage = new Stage(4, 1);
        move(stage);
        stage.world.runFor(afterMs * MS);

        stage.kill(stage.catalog().broker(room(stage), Lane.B).name());
        stage.world.runFor(SECOND);

        assertThat(stage.longestGapNs("cell-1")).isLessThan(50 * MS);
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @Test
    void aHandOffMeanwhileTakesNoLonger() {
        Stage stage = new Stage(4, 1);
        move(stage);

        assertThat(stage.grant("bob")).isLessThan(500 * MS);
        stage.world.runFor(SECOND);

        assertThat(stage.turns("cell-1")).containsExactly("ann", "bob");
        assertThat(stage.longestGapNs("cell-1")).isLessThan(120 * MS);
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @Test
    void norDoesItWaitOutTheLeaseOfAFormerBrokerThatAnswersLast() {
        Stage stage = new Stage(4, 1);
        String former = stage.catalog().broker(room(stage), Lane.A).name();
        stage.harm((from, to, _) -> from.equals(former) && to.startsWith("registry") ? 60 * MS : 0);
        move(stage);

        assertThat(stage.grant("bob")).isLessThan(600 * MS);
        assertThat(stage.fencedFrames()).isEmpty();
    }

    /** Ann hears nothing of the move, and nor does the broker that the room leaves, which airs her until its lease ends. */
    @ParameterizedTest
    @ValueSource(strings = {"grant", "revoke", "end"})
    void aCallWaitsForTheFormerBrokerThoughThatKnowsOfNoMove(String call) {
        Stage stage = new Stage(4, 1);
        stage.deafen("ann");
        stage.starve(stage.catalog().broker(room(stage), Lane.A).name());
        move(stage);

        stage.cluster.ok(
                switch (call) {
                    case "grant" -> new Write.GrantFloor(Stage.ROOM, "bob");
                    case "revoke" -> new Write.RevokeFloor(Stage.ROOM);
                    default -> new Write.EndRoom(Stage.ROOM);
                });
        long answeredNs = stage.world.nowNs();
        stage.world.runFor(2 * SECOND);

        assertThat(stage.played)
                .noneMatch(each -> each.atNs() > answeredNs && each.speaker().equals("ann"));
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @Test
    void aNewLeaderFinishesTheMove() {
        Stage stage = new Stage(4, 1);
        move(stage);

        stage.kill(stage.leader());
        stage.world.runFor(4 * SECOND);

        assertThat(room(stage).moves().isUnderWay()).isFalse();
        assertThat(stage.admittedInASecond(
                        stage.catalog().broker(room(stage), Lane.A).name()))
                .isGreaterThan(45);
        assertThat(stage.longestGapNs("cell-1")).isLessThan(50 * MS);
    }

    /** Regions are 70 ms apart. A client is in the region that its name ends with, or else beside the room's broker in lane A. */
    private static Stage farApart(Pools pools) {
        Stage stage =
                new Stage(new Scale(4, 2, 100, REGIONS, 0, 0, 0, Servers.DEFAULT, pools), 1, RoomInfo.Handoff.BARRIER);
        Map<String, String> regions =
                stage.cluster.layout().nodes().stream().collect(Collectors.toMap(Node::name, Node::region));
        String others = stage.catalog().broker(room(stage), Lane.A).region();
        UnaryOperator<String> regionOf = name -> regions.getOrDefault(
                name, REGIONS.stream().filter(name::endsWith).findFirst().orElse(others));
        stage.harm((from, to, _) -> regionOf.apply(from).equals(regionOf.apply(to)) ? 0 : 70 * MS);
        // So that the round trips of before are forgotten.
        stage.cluster
                .nodes(Role.BRIDGE)
                .forEach(bridge -> stage.restart(bridge.node().name()));
        stage.world.runFor(6 * SECOND);
        return stage;
    }

    private static List<String> regionsWithoutABroker(Stage stage) {
        return REGIONS.stream()
                .filter(region -> Stream.of(Lane.values())
                        .noneMatch(lane -> stage.catalog()
                                .broker(room(stage), lane)
                                .region()
                                .equals(region)))
                .toList();
    }

    private static void move(Stage stage) {
        submit(stage, moveOf(stage));
        assertThat(stage.world.runUntil(() -> room(stage).moves().isUnderWay(), SECOND))
                .isTrue();
    }

    /** Lane A has slots 1 and 3. */
    private static Command moveOf(Stage stage) {
        return new Command.Move(
                room(stage).id(), room(stage).slotA(), 4 - room(stage).slotA());
    }

    private static void submit(Stage stage, Command command) {
        SimNode leader = stage.cluster.node(stage.leader());
        leader.process().post(() -> leader.log().submit(Command.toLogEntry(List.of(command)), _ -> {}));
    }

    private static Room room(Stage stage) {
        return stage.catalog().room(Stage.ROOM);
    }
}
