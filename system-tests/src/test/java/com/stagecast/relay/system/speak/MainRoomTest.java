package com.stagecast.relay.system.speak;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.testing.Slow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A large room beside small ones that offer more than the relay can take. */
class MainRoomTest {
    private static final int SMALL_ROOMS = 20;

    private static final int CROWD_OF_ROOMS = 200;

    private Stage stage = new Stage(1, Scale.of(2, 2, 400));
    private int heardInSmallRooms;

    @Test
    void aRoomThatGrowsLargeMovesToBrokersOfItsOwnAndLosesNoFrame() {
        List<Stage.Caster> hosts = openSmallRooms(SMALL_ROOMS);
        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(3 * SECOND);
        assertThat(room(Stage.ROOM).tier()).isEqualTo(Tier.STANDARD);

        grow();

        assertThat(room(Stage.ROOM).tier()).isEqualTo(Tier.MAIN);
        assertThat(brokersOf(Stage.ROOM)).hasSize(2).doesNotContainAnyElementsOf(brokersOf("small0"));
        hosts.forEach(host -> host.talking = false);
        assertThat(stage.finish(ann)).isNotEmpty().isEqualTo(ann.sent);
        assertThat(stage.longestGapMs()).isLessThanOrEqualTo(40);
        assertThat(heardInSmallRooms)
                .isEqualTo(hosts.stream().mapToInt(host -> host.sent.size()).sum());
    }

    @Test
    void aRoomThatIsCreatedAsMainGetsBrokersThatNoLaterStandardRoomIsGiven() {
        stage.cluster.ok(new Write.CreateRoom("semi", Tier.MAIN));
        stage.run(8 * SECOND);
        stage.cluster.ok(new Write.CreateRoom("next-semi", Tier.MAIN));
        stage.cluster.ok(new Write.CreateRoom("chat"));

        assertThat(brokersOf("semi")).isEqualTo(brokersOf("next-semi")).doesNotContainAnyElementsOf(brokersOf("chat"));
    }

    @Test
    void aLargeRoomLosesNoFrameWhileSmallRoomsFillTheirBrokersLinks() {
        openSmallRooms(SMALL_ROOMS);
        grow();
        Map<Address, Long> freeAtNs = new HashMap<>();
        stage.cluster
                .nodes(Role.BROKER)
                .forEach(broker -> freeAtNs.put(broker.process().address(), 0L));
        stage.delayNs = (from, _) -> freeAtNs.containsKey(from)
                ? freeAtNs.merge(from, 0L, (freeNs, _) -> Math.max(freeNs, stage.now()) + 2 * MS) - stage.now()
                : MS;
        stage.lost = (from, _) -> freeAtNs.getOrDefault(from, 0L) - stage.now() > 100 * MS;

        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(10 * SECOND);

        assertThat(stage.finish(ann)).hasSizeGreaterThan(450).isEqualTo(ann.sent);
    }

    @Test
    void theSpareThatCarriesMainRoomsStillTakesOverFromADeadBrokerUntilThatIsBack() {
        openSmallRooms(1);
        stage.cluster.ok(new Write.CreateRoom("semi", Tier.MAIN));
        stage.run(8 * SECOND);
        Node dead = stage.broker(Lane.A);

        stage.cluster.fleet().kill(dead);
        stage.run(2500 * MS);
        assertThat(brokersOf("small0").getFirst()).isEqualTo(brokersOf("semi").getFirst());
        assertThat(stage.cluster.node(brokersOf("semi").getFirst()).counter("frames_admitted_total"))
                .isPositive();

        stage.cluster.fleet().start(dead);
        stage.run(35 * SECOND);
        assertThat(brokersOf("semi")).doesNotContainAnyElementsOf(brokersOf("small0"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theSpareThatCarriesMainRoomsTakesOverFromABrokerThatNoBridgeReaches(boolean bothWays) {
        openSmallRooms(1);
        stage.cluster.ok(new Write.CreateRoom("semi", Tier.MAIN));
        stage.run(8 * SECOND);
        Address broker = stage.broker(Lane.A).addressOf(Role.BROKER);
        List<Address> bridges = stage.cluster.nodes(Role.BRIDGE).stream()
                .map(bridge -> bridge.node().addressOf(Role.BRIDGE))
                .toList();

        stage.lost = (from, to) -> (to.equals(broker) && bridges.contains(from))
                || (bothWays && from.equals(broker) && bridges.contains(to));
        stage.run((bothWays ? 4 : 7) * SECOND);

        assertThat(brokersOf("small0").getFirst()).isEqualTo(brokersOf("semi").getFirst());
    }

    @Test
    void aLanesLastBrokerGetsBothOfItsSlotsBackAfterAPause() {
        openSmallRooms(1);
        stage.cluster.ok(new Write.CreateRoom("semi", Tier.MAIN));
        stage.run(8 * SECOND);
        stage.cluster.fleet().kill(stage.broker(Lane.A));
        stage.run(8 * SECOND);
        SimNode last = stage.cluster.node(brokersOf("semi").getFirst());

        last.process().pause();
        stage.cluster.ok(new Write.GrantFloor("small0", "guest"));
        last.process().resume();
        stage.run(3 * SECOND);

        assertThat(brokersOf("small0").getFirst()).isEqualTo(last.node().name());
    }

    @Test
    void aSmallRoomsHolderWhoReachesOneBrokerDoesNotKeepAMainRoomThere() {
        Address host = openSmallRooms(1).getFirst().device.address();
        Address unreached = stage.broker(Lane.B).addressOf(Role.BROKER);
        stage.lost = (from, to) -> from.equals(host) && to.equals(unreached);
        stage.run(8 * SECOND);

        stage.cluster.ok(new Write.CreateRoom("semi", Tier.MAIN));
        stage.run(8 * SECOND);

        assertThat(brokersOf("semi")).doesNotContainAnyElementsOf(brokersOf("small0"));
    }

    @Slow
    @ParameterizedTest
    @CsvSource({
        "BROKER, frames_admitted_total, true, 1",
        "BROKER, frames_admitted_total, false, 1",
        "BROKER, frames_admitted_total, false, 2",
        "BRIDGE, frames_sent_total, true, 1"
    })
    void aLargeRoomLosesNoFrameWhileSmallRoomsOfferThreeTimesWhatARoleCanTake(
            Role role, String work, boolean hasSpares, int threads) {
        if (threads > 1) {
            stage = new Stage(1, Scale.of(2, 2, 400).with(new Servers(List.of(), 0, 0, threads)));
        }
        if (!hasSpares) {
            stage.cluster.nodes(Role.BROKER).stream()
                    .map(SimNode::node)
                    .filter(Node::spare)
                    .forEach(stage.cluster.fleet()::kill);
        }
        openSmallRooms(CROWD_OF_ROOMS);
        grow();
        List<SimNode> nodes = stage.cluster.nodes(role).stream()
                .filter(node -> hasSpares || !node.node().spare())
                .toList();
        Map<SimNode, Long> before = nodes.stream().collect(Collectors.toMap(node -> node, node -> node.counter(work)));
        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(SECOND);
        long offered = nodes.stream()
                .mapToLong(node -> node.counter(work) - before.get(node))
                .max()
                .orElseThrow();
        for (SimNode node : nodes) {
            node.process().setDatagramCostNs(5_000);
            node.process().setCostNs(work, 3 * SECOND * threads / offered);
        }
        heardInSmallRooms = 0;

        stage.run(4 * SECOND);

        assertThat(heardInSmallRooms)
                .as("the small rooms' frames")
                .isBetween(4 * 50 * CROWD_OF_ROOMS / 5, 4 * 50 * CROWD_OF_ROOMS * 9 / 10);
        assertThat(stage.finish(ann)).hasSizeGreaterThan(240).isEqualTo(ann.sent);
    }

    private void grow() {
        for (int i = 0; i < 600; i++) {
            stage.listen("fan" + i, Stage.ROOM, _ -> {});
        }
        stage.run(10 * SECOND);
    }

    private List<Stage.Caster> openSmallRooms(int count) {
        for (int i = 0; i < count; i++) {
            String room = "small" + i;
            stage.cluster.ok(new Write.CreateRoom(room));
            stage.cluster.ok(new Write.GrantFloor(room, "host"));
            stage.listen("guest", room, _ -> heardInSmallRooms++);
        }
        stage.run(SECOND);
        return IntStream.range(0, count)
                .mapToObj(i -> stage.cluster.token("host", "small" + i, Claims.Access.SPEAKER))
                .map(token -> stage.new Caster(token, SpeakerOptions.DEFAULT))
                .toList();
    }

    private RoomInfo room(String name) {
        return stage.cluster.ok(new Read.GetRoom(name));
    }

    private List<String> brokersOf(String room) {
        List<ClusterInfo.SlotInfo> slots =
                stage.cluster.ok(new Read.GetCluster()).slots();
        return room(room).slots().stream().map(id -> slots.get(id - 1).broker()).toList();
    }
}
