package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.drill.rig.Pools;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.testing.Slow;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Wherever brokers run in two regions, no room has both lanes in one. In the usual layout here, slots 1 and 2 and the
 * spares are in "eu", and slots 3 and 4 in "us". Odd slots are lane A's.
 */
class LanesApartTest {
    private static final List<String> BOTH_LANES_IN_EACH = List.of("eu", "eu", "us", "us");

    @Test
    void givesARoomOneLaneInItsRegionAndOneElsewhere() {
        Stage stage = stage(4, List.of("eu", "eu", "us", "asia"));

        for (String region : List.of("eu", "eu", "eu", "us", "us", "asia", "asia")) {
            RoomInfo room = stage.cluster.ok(creation("room-" + stage.world.nowNs(), region));
            assertThat(regionsOf(stage, room.name())).contains(region).doesNotHaveDuplicates();
        }
    }

    /** Lane A's brokers are in "eu" and "us", and lane B's in "uk" and "asia". Asians would hear each other by way of Europe. */
    @Test
    void givesARoomTheBrokersWhoseWorstPathIsShortest() {
        Stage stage = stage(4, List.of("eu", "uk", "us", "asia"));
        Set<String> far = stage.cluster.layout().nodes().stream()
                .filter(node -> node.region().equals("asia"))
                .map(Node::name)
                .collect(Collectors.toSet());
        stage.harm((from, to, _) -> far.contains(from) == far.contains(to) ? 0 : 100 * MS);
        stage.cluster
                .nodes(Role.BRIDGE)
                .forEach(bridge ->
                        stage.restart(bridge.node().name())); // so that the round trips of before are forgotten
        stage.world.runFor(6 * SECOND);

        for (int room = 0; room < 4; room++) {
            stage.cluster.ok(creation("room-" + room, ""));

            assertThat(regionsOf(stage, "room-" + room)).contains("asia");
        }
    }

    /** Lane A's brokers are in "eu" and "us", and lane B's in "uk" and "asia". All four are 70 ms apart, so no pair suits everybody. */
    @Test
    void givesARoomWithNoRegionABrokerBesideItsOnlyCell() {
        Stage stage = stage(4, List.of("eu", "uk", "us", "asia"));
        Map<String, String> regions =
                stage.cluster.layout().nodes().stream().collect(Collectors.toMap(Node::name, Node::region));
        stage.harm((from, to, _) -> Objects.equals(regions.get(from), regions.get(to)) ? 0 : 70 * MS);
        stage.cluster
                .nodes(Role.BRIDGE)
                .forEach(bridge -> stage.restart(bridge.node().name()));
        stage.world.runFor(6 * SECOND);

        for (int room = 0; room < 4; room++) {
            stage.cluster.ok(new Write.CreateRoom("room-" + room, List.of("cell-3"), RoomInfo.Handoff.BARRIER, ""));

            assertThat(regionsOf(stage, "room-" + room)).contains("us");
        }
    }

    @Test
    void aFarPhoneHearsASpeakerOfItsOwnRegionThoughNeitherBrokerWasThere() {
        Stage stage = stage(4, List.of("eu", "uk", "us", "asia"));
        Set<String> far = stage.cluster.layout().nodes().stream()
                .filter(node -> node.region().equals("asia"))
                .map(Node::name)
                .collect(Collectors.toCollection(HashSet::new));
        far.add("dan");
        stage.harm((from, to, _) -> from.equals("phone") || to.equals("phone")
                ? 100 * MS
                : far.contains(from) == far.contains(to) ? 0 : 100 * MS);
        stage.cluster
                .nodes(Role.BRIDGE)
                .forEach(bridge -> stage.restart(bridge.node().name()));
        stage.world.runFor(3 * SECOND);
        stage.speak("dan");
        stage.grant("dan");
        stage.cluster.ok(new Write.AssignCells(Stage.ROOM, List.of("cell-4")));
        stage.listen("phone", "cell-4");
        stage.world.runFor(4 * SECOND);
        int before = stage.heardBy("phone").size();

        stage.world.runFor(2 * SECOND);

        assertThat(stage.heardBy("phone").size() - before)
                .as("frames that the phone played")
                .isGreaterThanOrEqualTo(99);
    }

    /** The hand-off has the broker deposed before any bridge has said that it is gone. */
    @Test
    @Slow
    void aDeadBrokersSlotStaysInItsRegionThoughTheSpareThereHasAMainRoom() {
        Stage stage = new Stage(
                new Scale(
                        4,
                        2,
                        100,
                        List.of("eu", "us", "asia", "brazil"),
                        0,
                        0,
                        0,
                        Servers.DEFAULT,
                        new Pools(0, 0, true)),
                1,
                RoomInfo.Handoff.BARRIER);
        int slot = stage.catalog().room(Stage.ROOM).slotA();
        Node holder = stage.catalog().broker(stage.catalog().room(Stage.ROOM), Lane.A);
        String spare = stage.catalog().nodes(Role.BROKER).stream()
                .filter(node ->
                        node.spare() && node.lane() == Lane.A && node.region().equals(holder.region()))
                .findFirst()
                .orElseThrow()
                .name();
        SimNode leader = stage.cluster.node(stage.leader());
        Command main = new Command.AddMainSlot(stage.catalog().slots().size() + 1, spare);
        leader.process().post(() -> leader.log().submit(Command.toLogEntry(List.of(main)), _ -> {}));
        stage.world.runFor(100 * MS);
        stage.cluster.ok(new Write.CreateRoom("show", List.of(), RoomInfo.Handoff.BARRIER, holder.region(), Tier.MAIN));
        assertThat(stage.catalog().broker(stage.catalog().room("show"), Lane.A).name())
                .isEqualTo(spare);

        stage.kill(holder.name());
        stage.grant("bob");
        stage.world.runFor(SECOND);

        assertThat(stage.catalog().slot(slot).isHeldBy(spare)).isTrue();
        stage.world.runFor(30 * SECOND);
        assertThat(stage.catalog().slots())
                .as("nor does either slot go to an idle spare elsewhere")
                .filteredOn(each -> each.isHeldBy(spare))
                .hasSize(2);
    }

    @Test
    void spreadsRoomsThatAreCreatedTogether() {
        Stage stage = stage(4, BOTH_LANES_IN_EACH);
        IntStream.range(1, 100).forEach(n -> stage.begin(creation("room-" + n, "eu")));
        stage.world.runFor(SECOND);

        assertThat(stage.cluster.ok(new Read.GetCluster()).slots()).allMatch(slot -> slot.rooms() == 50);
    }

    @Test
    void losesNoAudioWithARegionsBrokersAndPartsTheLanesWhenTheyReturn() {
        Stage stage = stage(4, BOTH_LANES_IN_EACH);
        List<String> european = List.of("broker-a1", "broker-b1", "broker-a3", "broker-b3");
        european.forEach(stage::kill);
        stage.world.runFor(5 * SECOND);
        assertThat(stage.longestGapNs("cell-3")).isLessThan(100 * MS);
        assertThat(regionsOf(stage, Stage.ROOM)).containsExactly("us", "us");

        european.forEach(stage::start);
        stage.world.runFor(5 * SECOND);

        assertThat(regionsOf(stage, Stage.ROOM)).doesNotHaveDuplicates();
        assertThat(stage.longestGapNs("cell-3")).isLessThan(100 * MS);
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @Test
    @Slow
    void passesOverASpareInTheOtherLanesRegion() {
        Stage stage = stage(4, BOTH_LANES_IN_EACH);
        assertThat(regionsOf(stage, Stage.ROOM)).containsExactly("eu", "us");
        stage.cluster.ok(
                new Write.PutNode(in("us", stage.cluster.node("broker-b1").node())));

        stage.kill("broker-b2");
        stage.world.runUntil(
                () -> !List.of("", "broker-b2").contains(stage.catalog().slot(4).broker()), 5 * SECOND);

        assertThat(stage.catalog().slot(4).broker()).isEqualTo("broker-b1");
        assertThat(stage.world.runUntil(() -> stage.catalog().slot(4).broker().isEmpty(), 35 * SECOND))
                .as("the slot is moved to the idle spare")
                .isFalse();
    }

    @Test
    void movesALaneToASpareWhenOnlySparesAreInTheSecondRegion() {
        Stage stage = stage(3, BOTH_LANES_IN_EACH);

        assertThat(regionsOf(stage, Stage.ROOM)).containsExactlyInAnyOrder("eu", "us");
        assertThat(stage.longestGapNs("cell-1")).isLessThan(100 * MS);
    }

    /** Every slot has rooms whose lanes are apart already, so moving whole slots would not do. */
    @Test
    void partsTheLanesOfRoomsThatAnEarlierReleasePlaced() {
        Stage stage = stage(4, BOTH_LANES_IN_EACH);
        List<String> apart = List.of("side-1", "side-2");
        apart.forEach(name -> stage.cluster.ok(creation(name, "")));
        stage.cluster.ok(new Write.EndRoom(Stage.ROOM));
        stage.kill("cell-4-bridge-a1"); // so that nothing moves before the room is on air
        stage.kill("cell-3-bridge-b1");
        stage.world.runFor(2 * SECOND);
        createAsOldLogsDo(stage, creation(Stage.ROOM, "eu"));
        createAsOldLogsDo(stage, creation("old", "us"));
        stage.cluster.ok(new Write.GrantFloor(Stage.ROOM, "dan"));
        stage.played.clear();
        stage.speak("dan");
        stage.listen("fan", "cell-1");
        stage.world.runFor(2 * SECOND);
        assertThat(regionsOf(stage, Stage.ROOM)).containsExactly("eu", "eu");
        assertThat(regionsOf(stage, "old")).containsExactly("us", "us");

        List.of("cell-4-bridge-a1", "cell-3-bridge-b1").forEach(stage::start);
        for (int step = 0; step < 120; step++) {
            stage.world.runFor(100 * MS);
            apart.forEach(name -> assertThat(regionsOf(stage, name)).doesNotHaveDuplicates());
        }

        assertThat(stage.catalog().rooms())
                .extracting(Room::name)
                .allSatisfy(name -> assertThat(regionsOf(stage, name)).containsExactlyInAnyOrder("eu", "us"));
        assertThat(stage.catalog().slots()).extracting(Slot::broker).doesNotHaveDuplicates();
        List.of("broker-a1", "broker-b1", "broker-a3", "broker-b3").forEach(stage::kill);
        stage.world.runFor(SECOND);
        assertThat(stage.longestGapNs("fan")).isLessThan(100 * MS);
        assertThat(stage.fencedFrames()).isEmpty();
    }

    private static void createAsOldLogsDo(Stage stage, Write.CreateRoom write) {
        SimNode leader = stage.cluster.node(stage.leader());
        Command call = new Command.Call(1, new UUID(1, stage.world.nowNs()), stage.cluster.wallMs(), write);
        leader.process().post(() -> leader.log().submit(Command.toLogEntry(List.of(call)), _ -> {}));
        stage.world.runFor(20 * MS);
    }

    private static Stage stage(int cells, List<String> regions) {
        return new Stage(new Scale(cells, 2, 100, regions, 0, 0, 0, Servers.DEFAULT), 1, RoomInfo.Handoff.BARRIER);
    }

    private static Write.CreateRoom creation(String name, String region) {
        return new Write.CreateRoom(name, List.of(), RoomInfo.Handoff.BARRIER, region);
    }

    private static List<String> regionsOf(Stage stage, String room) {
        Catalog catalog = stage.catalog();
        return Stream.of(Lane.values())
                .flatMap(lane -> Stream.ofNullable(catalog.broker(catalog.room(room), lane)))
                .map(Node::region)
                .toList();
    }

    private static Node in(String region, Node node) {
        return new Node(
                node.name(), node.roles(), "", node.lane(), node.spare(), region, node.machine(), node.address(), 0, 0);
    }
}
