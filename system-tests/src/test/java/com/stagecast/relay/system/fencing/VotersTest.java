package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.fencing.Stage.FAR;
import static com.stagecast.relay.system.fencing.Stage.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.config.Redundancy;
import com.stagecast.relay.system.fencing.Stage.Harm;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters that are removed, lost or restarted hold up neither the floor nor a lane. */
class VotersTest {
    @Test
    void refusesARemovalThatThoseWhoStayCouldNotConfirm() {
        Stage stage = new Stage(3, 1);
        stage.kill("cell-3-bridge-a1");
        stage.world.runFor(2 * SECOND);

        assertThat(stage.cluster.call(new Write.RemoveCell("cell-2")))
                .isInstanceOfSatisfying(
                        Answer.Failed.class,
                        failed -> assertThat(failed.message()).contains("cell-3-bridge-a1"));

        stage.cluster.ok(new Write.RemoveNode("cell-3-bridge-a1"));
        stage.world.runFor(SECOND);
        stage.cluster.ok(new Write.RemoveCell("cell-2"));
        assertThat(stage.grant("bob")).isLessThan(500 * MS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cell-2", "cell-3"})
    void pointsToARecoveryAndNotToAnotherRemovalWhenMostCellsAreGone(String cell) {
        Stage stage = new Stage(3, 1);
        stage.cluster.layout().nodes().stream()
                .filter(node -> node.cell().matches("cell-[23]"))
                .forEach(node -> stage.kill(node.name()));
        stage.world.runFor(12 * SECOND);

        assertThat(stage.cluster.call(new Write.RemoveCell(cell)))
                .isInstanceOfSatisfying(
                        Answer.Failed.class,
                        failed -> assertThat(failed.message())
                                .contains("cell-2-bridge-a1, cell-3-bridge-a1", "records recover")
                                .doesNotContain("Repair or remove"));
    }

    @Test
    void takesARemovedBridgesWordWhenAnotherHasOnlyJustDied() {
        Stage stage = new Stage(3, 1);
        stage.kill("cell-3-bridge-a1");

        stage.cluster.ok(new Write.RemoveCell("cell-2"));

        assertThat(stage.cluster.call(new Write.GrantFloor(ROOM, "bob"))).isInstanceOf(Answer.Ok.class);
    }

    /** With one machine for voice servers, the bridge has no seconds. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void movesTheOnlyCellsVoteToItsOtherBridge(int voiceServers) {
        Stage stage = oneCell(voiceServers);
        stage.addBridge("cell-1", Lane.A);
        stage.kill("cell-1-bridge-a1");
        stage.world.runFor(12 * SECOND);

        assertThat(stage.cluster.ok(new Read.GetCluster()).cells().getFirst().voters())
                .contains("cell-1-bridge-a2");
        stage.kill("broker-a1");
        assertThat(stage.grant("bob")).isLessThan(3 * SECOND);
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void handsOffInOneCellThatHasLostAHostWithALanesBrokerAndBridge(int host) {
        Stage stage = oneCell(3);
        String lane = host == 1 ? "a1" : "b1";
        List.of("broker-" + lane, "cell-1-bridge-" + lane, "cell-1-voice-" + host, "cell-1-directory-" + host)
                .forEach(stage::kill);
        stage.world.runFor(SECOND);

        assertThat(stage.cluster.call(new Write.GrantFloor(ROOM, "bob"))).isInstanceOf(Answer.Ok.class);
        stage.world.runFor(SECOND);
        assertThat(stage.turns(FAR)).containsExactly("ann", "bob");
    }

    @Test
    void handsOffInOneCellThatHasLostBothOfABridgesSeconds() {
        Stage stage = oneCell(5);
        List<String> lost = stage.catalog().cell("cell-1").seconds(Lane.A);
        lost.forEach(stage::kill);

        assertThat(stage.cluster.call(new Write.GrantFloor(ROOM, "bob"))).isInstanceOf(Answer.Ok.class);
        stage.world.runFor(12 * SECOND);
        assertThat(stage.catalog().cell("cell-1").seconds(Lane.A)).hasSize(2).doesNotContainAnyElementsOf(lost);
    }

    @Test
    void givesEachLaneItsOwnSecondsWhereThereAreEnough() {
        Cell cell = oneCell(5).catalog().cell("cell-1");

        assertThat(cell.seconds(Lane.A)).hasSize(2).doesNotContainAnyElementsOf(cell.seconds(Lane.B));
    }

    @Test
    void givesNoLeaseFromSecondsWhoMissedAFenceThatTheirBridgeForgot() {
        Stage stage = oneCell(3);
        String[] behind = {"cell-1-voice-2", "cell-1-voice-3", "broker-b2", "ann"};
        stage.isolate(behind);
        stage.grant("bob");

        stage.isolate(behind[0], behind[1], behind[2], behind[3], "broker-a1", "cell-1-bridge-a1");
        List.of("broker-a1", "cell-1-bridge-a1").forEach(stage::restart);
        stage.world.runFor(8 * SECOND);

        assertThat(stage.admittedInASecond("broker-a1")).isZero();
        assertThat(stage.cluster.node("broker-a1").counter("dropped_total:no_lease"))
                .isPositive();
    }

    @Test
    void endsTheLeaseOfSuchAHostWhenItIsOnlyCutOff() {
        Stage stage = oneCell(3);
        stage.isolate("broker-a1", "cell-1-bridge-a1", "cell-1-voice-1", "ann");

        stage.grant("bob");

        assertThat(stage.admittedInASecond("broker-a1")).isZero();
    }

    @Test
    void givesThatHostNoVoteFromASecondThatRestartedAndForgot() {
        Stage stage = oneCell(3);
        stage.isolate("broker-a1", "cell-1-bridge-a1", "ann");
        stage.grant("bob");

        stage.isolate("broker-a1", "cell-1-bridge-a1", "ann", "cell-1-voice-2");
        stage.restart("cell-1-voice-2");
        stage.world.runFor(8 * SECOND);

        assertThat(stage.admittedInASecond("broker-a1")).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    @Slow
    void carriesOnWhileEachNodeRestartsInTurnWithTheRegistryDown(int cells) {
        Stage stage = new Stage(Scale.of(cells, 3, 100), 1, RoomInfo.Handoff.BARRIER);
        stage.killRegistry();

        stage.cluster.layout().nodes().stream()
                .map(node -> node.name())
                .filter(name -> name.matches(cells == 1 ? ".*(broker|bridge|voice).*" : ".*(broker|bridge).*"))
                .forEach(name -> {
                    stage.restart(name);
                    stage.world.runFor(5 * SECOND);
                });

        assertThat(stage.longestGapNs("cell-1")).isLessThan(500 * MS);
        assertThat(stage.admittedInASecond("broker-a1")).isPositive();
        assertThat(stage.admittedInASecond("broker-b1")).isPositive();
    }

    @Test
    void countsNoReportOfABridgeThatHasSinceCaughtUpFromThoseWhoLackedTheFence() {
        Stage stage = new Stage(3, 1);
        String[] behind = {"cell-2", "cell-3", "broker-a1", "broker-b2", "ann"};
        stage.isolate(behind);
        stage.begin(new Write.RevokeFloor(ROOM));
        stage.world.runFor(SECOND); // cell 1 has reported the fence
        stage.isolate("cell-1", "cell-2", "cell-3", "broker-a1", "broker-b2", "ann");
        stage.cluster.layout().nodes().stream()
                .filter(node -> node.cell().equals("cell-1"))
                .forEach(node -> stage.kill(node.name()));
        stage.start("cell-1-bridge-a1");
        stage.world.runFor(5 * SECOND);

        stage.isolate("cell-1", "cell-2", "broker-a1", "broker-b2", "ann");
        stage.harm(Harm.between("broker-b1", "cell-2"));
        stage.world.runFor(5 * SECOND);

        assertThat(stage.admittedInASecond("broker-a1")).isPositive();
        assertThat(stage.cluster.ok(new Read.GetRoom(ROOM)).floor().pending()).isTrue();
    }

    @Test
    void carriesOnInTwoCellsWhenABridgeRestartsWithTheRegistryDown() {
        Stage stage = new Stage(2, 1);
        stage.killRegistry();

        stage.restart("cell-1-bridge-a1");
        stage.world.runFor(10 * SECOND);

        assertThat(stage.admittedInASecond("broker-a1"))
                .as("the lane of the restarted bridge")
                .isPositive();
    }

    @Test
    void carriesOnInOneCellWhenBothSecondsRestartTogetherWithTheRegistryDown() {
        Stage stage = oneCell(3);
        List<String> seconds = stage.catalog().cell("cell-1").seconds(Lane.A);
        stage.killRegistry();

        seconds.forEach(stage::restart);
        stage.world.runFor(10 * SECOND);

        assertThat(stage.admittedInASecond("broker-a1"))
                .as("the lane whose seconds restarted")
                .isPositive();
    }

    @Test
    void carriesOnInTwoCellsWhenBothOfOnesBridgesRestartTogetherWithTheRegistryDown() {
        Stage stage = new Stage(2, 1);
        stage.killRegistry();

        List.of("cell-1-bridge-a1", "cell-1-bridge-b1").forEach(stage::restart);
        stage.world.runFor(10 * SECOND);

        assertThat(stage.admittedInASecond("broker-a1") + stage.admittedInASecond("broker-b1"))
                .as("either lane")
                .isPositive();
    }

    @Test
    void carriesOnInTwoCellsWhenALanesTwoBridgesRestartTogetherWithTheRegistryDown() {
        Stage stage = new Stage(2, 1);
        stage.killRegistry();

        List.of("cell-1-bridge-a1", "cell-2-bridge-a1").forEach(stage::restart);
        stage.world.runFor(10 * SECOND);

        assertThat(stage.admittedInASecond("broker-a1"))
                .as("the lane of the restarted bridges")
                .isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void staysUnder500MsWhenACellsBridgesRestartASecondApartWithTheRegistryDown(int cells) {
        Stage stage = new Stage(Scale.of(cells, 3, 100), 1, RoomInfo.Handoff.BARRIER);
        stage.killRegistry();

        stage.restart("cell-1-bridge-a1");
        stage.world.runFor(SECOND);
        stage.restart("cell-1-bridge-b1");
        stage.world.runFor(4 * SECOND);

        assertThat(stage.longestGapNs("cell-1")).isLessThan(500 * MS);
    }

    @Test
    void handsOffWhileADeadDirectoryNodesReplacementHasYetToStart() {
        Stage stage = oneCell(3);
        stage.kill("cell-1-directory-3");
        stage.cluster.ok(new Write.PutNode(newRoomServer()));

        assertThat(stage.grant("bob")).isLessThan(500 * MS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cell-1-bridge-a1", "cell-1-(bridge|voice).*", "cell-1-(bridge|directory-1).*"})
    void handsOffWhenVotersRestartWhileMostOfTheirDirectoryIsDown(String restarted) {
        assertHandsOffWithOneRoomServerAfterRestarting(restarted);
    }

    /** Nobody is left who can tell that room server from a new one, of which the other two have yet to hear. */
    @Test
    @KnownIssue("BARRIER_PENDING")
    void handsOffWhenAllVotersRestartWithTheLastNodeOfTheirDirectory() {
        assertHandsOffWithOneRoomServerAfterRestarting("cell-1-(bridge|voice|directory-1).*");
    }

    private static void assertHandsOffWithOneRoomServerAfterRestarting(String restarted) {
        Stage stage = oneCell(3);
        List.of("cell-1-directory-2", "cell-1-directory-3").forEach(stage::kill);
        stage.cluster.ok(new Write.GrantFloor(ROOM, "cat"));

        stage.cluster.layout().nodes().stream()
                .map(Node::name)
                .filter(name -> name.matches(restarted))
                .forEach(stage::restart);
        stage.world.runFor(5 * SECOND);

        assertThat(stage.cluster.call(new Write.GrantFloor(ROOM, "bob"))).isInstanceOf(Answer.Ok.class);
    }

    /** Its next run might catch up from the others alone. */
    @Test
    void letsNoVoterReportThroughANewRoomServerThatTheOthersHaveNotHeardOf() {
        Stage stage = oneCell(3);
        stage.isolate("cell-1-directory-1", "cell-1-directory-2", "cell-1-directory-3");
        Node newcomer = stage.cluster.layout().adopt(newRoomServer());
        stage.cluster.ok(new Write.PutNode(newcomer));
        stage.start(newcomer.name());
        stage.world.runFor(3 * SECOND);

        assertThat(stage.cluster.call(new Write.RevokeFloor(ROOM))).isInstanceOf(Answer.Failed.class);
        stage.heal();
        assertThat(stage.cluster.call(new Write.GrantFloor(ROOM, "bob"))).isInstanceOf(Answer.Ok.class);
    }

    /** The lost room server may be the only one that passed on a report of theirs. */
    @Test
    @KnownIssue("either lane")
    void carriesOnWhenTwoBridgesRestartWithADirectoryDownToo() {
        Stage stage = new Stage(2, 1);
        stage.killRegistry();
        stage.kill("cell-1-directory-1");

        List.of("cell-1-bridge-a1", "cell-1-bridge-b1").forEach(stage::restart);
        stage.world.runFor(10 * SECOND);

        assertThat(stage.admittedInASecond("broker-a1") + stage.admittedInASecond("broker-b1"))
                .as("either lane")
                .isPositive();
    }

    /** A broker takes a whole catalog only from the registry or from another broker. */
    @Test
    @KnownIssue("either lane")
    void carriesOnWhenEveryBrokerRestartsWithTheRegistryDown() {
        Stage stage = new Stage(3, 1);
        stage.killRegistry();

        stage.cluster
                .nodes(Role.BROKER)
                .forEach(broker -> stage.restart(broker.node().name()));
        stage.world.runFor(10 * SECOND);

        assertThat(stage.admittedInASecond("broker-a1") + stage.admittedInASecond("broker-b1"))
                .as("either lane")
                .isPositive();
    }

    /** The room servers never get the fence. Only the first passes the reports on, and it may be lost or forget. */
    @ParameterizedTest
    @ValueSource(strings = {"runs", "dies", "restarts"})
    void letsNoBridgeCatchUpFromRoomServersToLessThanItReported(String first) {
        Stage stage = new Stage(2, 1);
        stage.harm((from, to, _) -> (from.startsWith("registry") && to.startsWith("cell-1"))
                        || (from.startsWith("cell-1-bridge") && to.matches("cell-1-directory-[23]"))
                ? Harm.LOST
                : 0);
        stage.isolate("cell-2", "broker-a1", "broker-b1", "ann");
        stage.begin(new Write.RevokeFloor(ROOM));
        stage.world.runFor(3 * SECOND);
        assertThat(stage.catalog().room(ROOM).floor().pending()).isFalse();

        stage.kill("cell-1-bridge-a1");
        stage.harm(Harm.NONE);
        stage.isolate(
                "cell-2",
                "broker-a1",
                "broker-b1",
                "ann",
                "cell-1-bridge-a1",
                "cell-1-directory-1",
                "cell-1-directory-2",
                "cell-1-directory-3");
        switch (first) {
            case "dies" -> stage.kill("cell-1-directory-1");
            case "restarts" -> stage.restart("cell-1-directory-1");
            default -> {}
        }
        stage.start("cell-1-bridge-a1");
        stage.world.runFor(5 * SECOND);

        assertThat(stage.admittedInASecond("broker-a1")).isZero();
        assertThat(stage.cluster.node("broker-a1").counter("dropped_total:no_lease"))
                .isPositive();
    }

    @Test
    void letsNoBridgeCatchUpFromAnotherLaneThatHasNoLease() {
        Stage stage = new Stage(2, 1);
        stage.isolate("cell-2", "broker-a1", "broker-b1", "ann");
        stage.cluster.ok(new Write.RevokeFloor(ROOM));

        stage.isolate("cell-2", "broker-a1", "broker-b1", "ann", "cell-1-bridge-a1");
        stage.restart("cell-1-bridge-a1");
        stage.world.runFor(8 * SECOND);

        assertThat(stage.admittedInASecond("broker-a1")).isZero();
        assertThat(stage.cluster.node("broker-a1").counter("dropped_total:no_lease"))
                .isPositive();
    }

    /** That bridge may restart, and catch up from those who lack the fence. */
    @Test
    void replacesNoBrokerOnTheWordOfOneBridgeOfFour() {
        Stage stage = new Stage(2, 1);
        String[] behind = {"cell-2", "cell-1-bridge-b1", "broker-a1", "broker-b1", "ann"};
        stage.harm(Harm.between("broker-a1", "registry"));
        stage.world.runUntil(() -> stage.slot(Lane.A).broker().isEmpty(), 3 * SECOND);
        stage.isolate(behind);
        stage.world.runFor(4 * SECOND);

        assertThat(stage.slot(Lane.A).deposed()).isEqualTo("broker-a1");
    }

    @Test
    void handsOffInOneCellThatHasLostALaneAndThenASecondOfTheOther() {
        Stage stage = oneCell(3);
        List.of("broker-b1", "broker-b2", "cell-1-bridge-b1", "cell-1-voice-2").forEach(stage::kill);
        stage.world.runFor(8 * SECOND);
        stage.kill("cell-1-voice-3");
        stage.world.runFor(3 * SECOND);

        assertThat(stage.cluster.call(new Write.GrantFloor(ROOM, "bob"))).isInstanceOf(Answer.Ok.class);
    }

    /** There a lane's bridge has no seconds, so its host's loss could not be told from a cut, and hand-offs would wait. */
    @Test
    void aLoneCellOfTwoMachinesIsRefusedOutsideDevelopment() {
        SimCluster cluster = oneCell(2).cluster;
        List<Node> nodes = Stream.of(Role.values())
                .flatMap(role -> cluster.nodes(role).stream())
                .map(SimNode::node)
                .toList();

        assertThat(Redundancy.shortfall(nodes)).get().asString().contains("voice servers on 2 of the 3 machines");
    }

    private static Node newRoomServer() {
        return new Node(
                "replacement",
                List.of(Role.DIRECTORY),
                "cell-1",
                Lane.A,
                false,
                "home",
                "new-machine",
                Address.ipv4(999_999, 7000),
                0,
                0);
    }

    /** The first voice server shares a machine with lane A's bridge, and the second with lane B's. */
    private static Stage oneCell(int voiceServers) {
        return new Stage(Scale.of(1, voiceServers, 100), 1, RoomInfo.Handoff.BARRIER);
    }
}
