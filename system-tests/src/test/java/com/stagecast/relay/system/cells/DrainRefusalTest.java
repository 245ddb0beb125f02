package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.cells.Show.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Operations;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.system.cells.Show.Fan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No drain, removal or assignment leaves listeners with nowhere to go, unless it is forced. */
class DrainRefusalTest {
    private static final String ONE = "cell-1";
    private static final String TWO = "cell-2";

    private final Show show = new Show(Scale.of(2, 2, 20), 1);

    @ParameterizedTest
    @EnumSource(names = {"VOICE", "BRIDGE"})
    void keepsTheLastCellThatWorks(Role lostInTheOther) {
        List<Fan> fans = show.seat(5, ONE);
        show.nodes(lostInTheOther, TWO).forEach(show.cluster.fleet()::kill);
        show.runFor(8 * SECOND);

        assertRefused(drainOf(ONE), "no other voice server", fans);
        show.cluster.ok(drainOf(TWO));
        show.cluster.ok(new Write.Drain(Write.Target.CELL, ONE, 1000, true));
    }

    @Test
    void keepsARoomsOnlyCellAndThatCellsLastServer() {
        show.cluster.ok(new Write.AssignCells(ROOM, List.of(ONE)));
        List<Fan> fans = show.seat(5, ONE);
        List<Node> servers = show.nodes(Role.VOICE, ONE);

        assertRefused(drainOf(ONE), ROOM, fans);
        show.cluster.ok(drainOf(servers.getFirst()));
        assertRefused(drainOf(servers.getLast()), ROOM, fans);
    }

    @Test
    void drainsTheOnlyCellOfARoomThatHasNoListeners() {
        show.cluster.ok(new Write.AssignCells(ROOM, List.of(ONE)));

        assertThat(show.cluster.call(drainOf(ONE))).isInstanceOf(Answer.Ok.class);
    }

    @Test
    void drainsTheOnlyCellOfHundredsOfRoomsThatHaveNoListeners() {
        for (int n = 0; n < 400; n++) {
            show.cluster.ok(new Write.CreateRoom("side-" + n));
            show.cluster.ok(new Write.AssignCells("side-" + n, List.of(ONE)));
        }

        assertThat(show.cluster.call(drainOf(ONE))).isInstanceOf(Answer.Ok.class);
    }

    @Test
    void keepsTheLastOfServersThatAreDrainedInTurn() {
        List<Fan> fans = show.seat(5, ONE);
        List<Node> servers =
                show.cluster.nodes(Role.VOICE).stream().map(SimNode::node).toList();
        servers.subList(1, servers.size()).forEach(server -> show.cluster.ok(drainOf(server)));

        assertRefused(drainOf(servers.getFirst()), "no other voice server", fans);
        assertRefused(new Write.RemoveNode(servers.getFirst().name()), "no other voice server", fans);
        assertRefused(new Write.RemoveCell(ONE), "no other voice server", fans);
    }

    @Test
    void removesADeadServerThoughNoOtherWorks() {
        List<Node> servers =
                show.cluster.nodes(Role.VOICE).stream().map(SimNode::node).toList();
        servers.forEach(show.cluster.fleet()::kill);
        show.runFor(8 * SECOND);

        assertThat(show.cluster.call(new Write.RemoveNode(servers.getFirst().name())))
                .isInstanceOf(Answer.Ok.class);
    }

    @Test
    void keepsEnoughSeatsForEverybody() {
        List<Fan> fans = new ArrayList<>(show.seat(24, ONE));
        fans.addAll(show.seat(24, TWO));

        assertRefused(drainOf(ONE), "40 seats for 48 listeners", fans);
    }

    @Test
    void assignsNoRoomWithListenersToDrainedCellsAlone() {
        List<Fan> fans = show.seat(5, ONE);
        show.cluster.ok(drainOf(TWO));

        assertRefused(new Write.AssignCells(ROOM, List.of(TWO)), "is drained", fans);
        show.cluster.ok(new Write.CreateRoom("empty"));
        show.cluster.ok(new Write.AssignCells("empty", List.of(TWO)));
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "0, 2", "1, 2"})
    void refusesOneOfTwoDrainsThatReachTheRegistryTogether(int firstMember, int secondMember) {
        List<Answer<Write.Change>> answers = new ArrayList<>();
        // The leader pauses after each log entry, so both members now catch up by the same one.
        show.cluster.ok(new Write.PutCell(ONE, 100));
        send(firstMember, drainOf(ONE), answers);
        send(secondMember, drainOf(TWO), answers);
        show.runFor(2 * SECOND);

        assertThat(answers).hasSize(2).filteredOn(Answer.Ok.class::isInstance).hasSize(1);
        assertThat(answers).asString().contains("CONFLICT");
        show.seat(5, "");
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "1, 2", "2, 0"})
    void refusesAnAssignmentOrADrainThatTogetherWouldLeaveARoomNoCell(int drainsAt, int assignsAt) {
        List<Fan> fans = show.seat(5, ONE);
        Set<Boolean> winners = new HashSet<>();
        for (long lateNs = -10 * MS; lateNs < 10 * MS; lateNs += MS) {
            List<Answer<Write.Change>> drain = new ArrayList<>();
            List<Answer<RoomInfo>> assignment = new ArrayList<>();
            Runnable drains = () -> send(drainsAt, new Write.Drain(Write.Target.CELL, TWO, 60_000), drain);
            Runnable assigns = () -> send(assignsAt, new Write.AssignCells(ROOM, List.of(TWO)), assignment);
            (lateNs < 0 ? assigns : drains).run();
            show.runFor(Math.abs(lateNs));
            (lateNs < 0 ? drains : assigns).run();
            show.runFor(SECOND / 2);

            assertThat(List.<Answer<?>>of(drain.getFirst(), assignment.getFirst()))
                    .as("the assignment comes %d ms after the drain", lateNs / MS)
                    .satisfiesOnlyOnce(answer -> assertThat(answer).isInstanceOf(Answer.Ok.class))
                    .satisfiesOnlyOnce(answer -> assertThat(answer).asString().contains("CONFLICT"));
            winners.add(drain.getFirst() instanceof Answer.Ok);
            show.cluster.ok(new Write.CancelDrain(Write.Target.CELL, TWO));
            show.cluster.ok(new Write.AssignCells(ROOM, List.of()));
        }

        assertThat(winners).as("each won at some time").hasSize(2);
        assertThat(fans).allMatch(Fan::hears);
    }

    @Test
    void drainsACellAmidAssignmentsThatLeaveTheirRoomAnother() {
        List<Answer<Write.Change>> drain = new ArrayList<>();
        List<Answer<RoomInfo>> assignments = new ArrayList<>();
        for (int i = 0; i < 500; i++) {
            send(i % 3, new Write.AssignCells(ROOM, List.of(ONE, TWO)), assignments);
            if (i == 100) {
                send(0, drainOf(ONE), drain);
            }
            show.runFor(MS);
        }

        assertThat(drain).singleElement().isInstanceOf(Answer.Ok.class);
        show.runFor(SECOND / 2);
        assertThat(assignments).hasSize(500).allMatch(Answer.Ok.class::isInstance);
    }

    @Test
    void takesDrainsTogetherThatLeaveAServer() {
        List<Answer<Write.Change>> answers = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            send(i, drainOf(show.cluster.nodes(Role.VOICE).get(i).node()), answers);
        }
        show.runFor(SECOND);

        assertThat(answers).hasSize(3).allMatch(Answer.Ok.class::isInstance);
    }

    @Test
    void answersARetriedDrainAsAtFirstThoughItsCellIsNowTheLast() {
        List<Answer<Write.Change>> answers = new ArrayList<>();
        show.cluster.call("once", drainOf(ONE), answers::add);
        show.runFor(SECOND);
        show.cluster.ok(new Write.CancelDrain(Write.Target.CELL, ONE));
        show.cluster.ok(drainOf(TWO));

        show.cluster.call("once", drainOf(ONE), answers::add);
        show.runFor(SECOND);

        assertThat(answers.getFirst()).isInstanceOf(Answer.Ok.class);
        assertThat(answers).containsExactly(answers.getFirst(), answers.getFirst());
    }

    @Test
    void drainsTheOnlyCellOfThousandsOfEmptyRoomsWhileAnotherCellIsSilent() {
        pinEmptyRooms(1500);
        show.cluster.ok(new Write.PutCell("dead", 0));

        assertThat(show.cluster.call(drainOf(ONE))).isInstanceOf(Answer.Ok.class);
    }

    @Test
    void answersEachOfManyDrainsThatAreSentTogether() {
        pinEmptyRooms(600);
        List<Answer<Write.Change>> answers = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            send(0, drainOf(ONE), answers);
            show.runFor(MS / 2);
        }
        show.runFor(5 * SECOND);

        assertThat(answers).hasSize(40).allMatch(Answer.Ok.class::isInstance);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void givesARefusalAgainUnderItsKeyThoughItsCauseIsGone(boolean assigns) {
        show.seat(5, ONE);
        show.cluster.ok(drainOf(TWO));
        Write<?> write = assigns ? new Write.AssignCells(ROOM, List.of(TWO)) : drainOf(ONE);

        Answer<?> first = callAt(0, "once", write);
        long version =
                show.cluster.ok(new Write.CancelDrain(Write.Target.CELL, TWO)).version();

        assertThat(first).asString().contains("CONFLICT");
        assertThat(callAt(1, "once", write)).isEqualTo(first);
        assertThat(callAt(2, "once", new Write.Drain(Write.Target.CELL, ONE, 1000, true)))
                .asString()
                .contains("REQUEST_ID_REUSED");
        assertThat(show.cluster.ok(new Read.GetCluster()).version()).isEqualTo(version);
    }

    @Test
    void takesNoSilentCellToBeEmpty() {
        show.cluster.ok(new Write.AssignCells(ROOM, List.of(ONE)));
        List<Fan> fans = show.seat(5, ONE);
        show.cluster.ok(drainOf(TWO));
        silence(ONE);

        assertRefused(new Write.AssignCells(ROOM, List.of(TWO)), "does not answer", fans);
    }

    @Test
    void expectsNobodyInASilentCellWhoseDrainIsOver() {
        show.cluster.ok(drainOf(TWO));
        silence(TWO);

        assertThat(show.cluster.call(new Write.AssignCells(ROOM, List.of(TWO)))).isInstanceOf(Answer.Ok.class);
    }

    @Test
    void expectsNobodyInASilentCellThatWasDrainingBeforeTheRoomWasMade() {
        show.cluster.ok(new Write.Drain(Write.Target.CELL, TWO, 60_000));
        show.cluster.ok(new Write.CreateRoom("newer"));
        silence(TWO);

        assertThat(show.cluster.call(new Write.AssignCells("newer", List.of(TWO))))
                .isInstanceOf(Answer.Ok.class);
        assertRefused(new Write.AssignCells(ROOM, List.of(TWO)), "does not answer", List.of());
    }

    @Test
    void keepsSeatsForTheListenersOfASilentCell() {
        List<Fan> fans = new ArrayList<>(show.seat(24, ONE));
        fans.addAll(show.seat(24, TWO));
        silence(ONE);

        assertRefused(drainOf(ONE), "40 seats for 64 listeners", fans);
    }

    @Test
    void removesNoRunningServerOfASilentCellUntilItIsDrained() {
        List<Fan> fans = show.seat(5, ONE);
        Node server = show.serverOf(fans.getFirst());
        silence(ONE);

        assertThat(show.cluster.call(new Write.RemoveNode(server.name())))
                .asString()
                .contains("UNAVAILABLE", "drain it first");
        show.cluster.ok(drainOf(server));
        show.cluster.ok(new Write.RemoveNode(server.name()));
    }

    @Test
    void removesADeadServerOfASilentCell() {
        Node server = show.nodes(Role.VOICE, ONE).getFirst();
        show.cluster.fleet().kill(server);
        silence(ONE);
        show.runFor(5 * SECOND);

        assertThat(show.cluster.call(new Write.RemoveNode(server.name()))).isInstanceOf(Answer.Ok.class);
    }

    @Test
    void keepsTheLastBrokerThatWorks() {
        List<Fan> fans = show.seat(5, ONE);
        List<Node> dead = show.rig.nodes().stream()
                .filter(node -> node.has(Role.BROKER) && node.lane() == Lane.B)
                .toList();
        dead.forEach(show.cluster.fleet()::kill);
        show.runFor(8 * SECOND);
        String working = show.cluster.ok(new Read.GetCluster()).slots().stream()
                .filter(slot -> slot.lane() == Lane.A && slot.rooms() > 0)
                .findFirst()
                .orElseThrow()
                .broker();

        assertRefused(new Write.RemoveNode(working), "other lane", fans);
        show.cluster.ok(new Write.RemoveNode(dead.getFirst().name()));
    }

    @Test
    void keepsTheLastBridgeOfACellThatWorks() {
        List<Fan> fans = show.seat(5, ONE);
        List<Node> bridges = show.nodes(Role.BRIDGE, ONE);
        show.cluster.fleet().kill(bridges.getLast());
        show.runFor(8 * SECOND);

        assertRefused(new Write.RemoveNode(bridges.getFirst().name()), "last bridge", fans);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheOnlyBridgeOfACellThatABrokerFeeds(boolean othersBrokersAreDead) {
        List<Fan> fans = show.seat(5, ONE);
        Node fed = show.nodes(Role.BRIDGE, ONE).getFirst();
        Node unfed = show.nodes(Role.BRIDGE, ONE).getLast();
        List<Node> brokers = show.rig.nodes().stream()
                .filter(node -> node.has(Role.BROKER) && node.lane() == unfed.lane())
                .toList();
        if (othersBrokersAreDead) {
            brokers.forEach(show.cluster.fleet()::kill);
        } else {
            show.cut(unfed, brokers);
        }
        show.runFor(8 * SECOND);

        assertRefused(new Write.RemoveNode(fed.name()), "last bridge", fans);
        show.cluster.ok(new Write.RemoveNode(unfed.name()));
    }

    @Test
    void keepsItInASilentCellWhoseOtherBridgeSendsButHearsNothing() {
        List<Fan> fans = show.seat(5, ONE);
        List<Node> bridges = show.nodes(Role.BRIDGE, ONE);
        show.cluster.fleet().impose(bridges.getLast(), new Conditions(0, 0, 0, true, false, false, Set.of(), 0, 0));
        silence(ONE);
        show.runFor(6 * SECOND);
        assertThat(fans).allMatch(Fan::hears);

        assertThat(show.cluster.call(new Write.RemoveNode(bridges.getFirst().name())))
                .asString()
                .as("the only bridge that is fed")
                .contains("CONFLICT", "last bridge");
    }

    @Test
    void removesOneOfTwoBridgesThatWork() {
        List<Fan> fans = show.seat(5, ONE);

        show.cluster.ok(
                new Write.RemoveNode(show.nodes(Role.BRIDGE, ONE).getFirst().name()));
        show.runFor(2 * SECOND);

        assertThat(fans).allMatch(Fan::hears);
    }

    @Test
    void keepsTheLastMemberOfADirectoryThatWorksUntilItsCellIsDrained() {
        List<Fan> fans = show.seat(5, ONE);
        List<Node> members = show.nodes(Role.DIRECTORY, ONE);
        Write<?> removal = new Write.RemoveNode(members.getFirst().name());
        assertRefused(removal, "still a member", fans);
        members.stream().skip(1).forEach(show.cluster.fleet()::kill);
        show.runFor(5 * SECOND);

        assertRefused(removal, "last member", fans);
        show.cluster.ok(drainOf(ONE));
        assertThat(show.cluster.call(removal)).isInstanceOf(Answer.Ok.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"VOICE", "BRIDGE", "DIRECTORY"})
    void takesNoCellsLastNodeForDeadAtAMemberThatHearsNeitherItNorTheBrokers(Role role) {
        show.cluster.ok(new Write.AssignCells(ROOM, List.of(ONE)));
        List<Node> nodes = show.nodes(role, ONE);
        show.seat(5, ONE);
        nodes.stream().skip(1).forEach(show.cluster.fleet()::kill);
        SimNode member = show.cluster.nodes(Role.REGISTRY).getLast();
        cutFromBrokersAnd(ONE, member.node());

        var answers =
                show.send(member, "", new Write.RemoveNode(nodes.getFirst().name()));
        show.runFor(4 * SECOND);

        assertThat(answers).singleElement().asString().contains("UNAVAILABLE", "another member");
    }

    @Test
    void removesTheNodesOfADeadCellThoughABrokerDiedWithIt() {
        show.rig.nodes().stream()
                .filter(node -> node.cell().equals(ONE) || (node.has(Role.BROKER) && node.lane() == Lane.B))
                .forEach(show.cluster.fleet()::kill);
        show.runFor(8 * SECOND);

        for (Role role : List.of(Role.DIRECTORY, Role.BRIDGE, Role.VOICE)) {
            assertThat(show.cluster.call(new Write.RemoveNode(
                            show.nodes(role, ONE).getFirst().name())))
                    .as("its %s", role)
                    .isInstanceOf(Answer.Ok.class);
        }
    }

    @Test
    void drainsADeadCellAtAMemberThatMissesOneLanesBrokers() {
        show.seat(5, TWO);
        show.nodes(ONE).forEach(show.cluster.fleet()::kill);
        SimNode member = show.cluster.nodes(Role.REGISTRY).getLast();
        show.cut(
                member.node(),
                show.rig.nodes().stream()
                        .filter(node -> node.has(Role.BROKER) && node.lane() == Lane.B)
                        .toList());
        show.runFor(8 * SECOND);

        var answers = show.send(member, "", drainOf(ONE));
        show.runFor(4 * SECOND);

        assertThat(answers).singleElement().isInstanceOf(Answer.Ok.class);
    }

    @Test
    void keepsSeatsForASilentCellAtAMemberThatHearsNoBroker() {
        show.seat(24, ONE);
        show.seat(24, TWO);
        SimNode member = show.cluster.nodes(Role.REGISTRY).getLast();
        cutFromBrokersAnd(ONE, member.node());

        var answers = show.send(member, "", drainOf(ONE));
        show.runFor(4 * SECOND);

        assertThat(answers).singleElement().asString().contains("40 seats for 64 listeners");
    }

    private void cutFromBrokersAnd(String cell, Node member) {
        Set<String> beyond = show.rig.nodes().stream()
                .filter(node -> node.has(Role.BROKER) || node.cell().equals(cell))
                .map(Node::name)
                .collect(Collectors.toSet());
        show.cluster.fleet().impose(member, new Conditions(0, 0, 0, false, false, false, beyond, 0, 0));
        show.runFor(8 * SECOND);
    }

    @Test
    void countsNoSeatsInCellsThatARoomMayNotUse() {
        Show wide = new Show(Scale.of(3, 2, 10), 1);
        wide.cluster.ok(new Write.AssignCells(ROOM, List.of(ONE, TWO)));
        wide.seat(12, ONE);
        wide.seat(12, TWO);

        assertThat(wide.cluster.call(drainOf(ONE))).asString().contains("CONFLICT", "8 free seats for 12");

        wide.cluster.ok(new Write.AssignCells(ROOM, List.of(ONE, TWO, "cell-3")));
        wide.cluster.ok(drainOf(ONE));
    }

    @Test
    void keepsACellWhoseListenersHaveBeenAssignedToADeadOne() {
        List<Fan> fans = show.seat(5, ONE);
        show.cluster.ok(new Write.PutCell("bare", 100));
        show.cluster.ok(new Write.AssignCells(ROOM, List.of("bare")));

        assertRefused(drainOf(ONE), "0 free seats for 5", fans);
    }

    private void silence(String cell) {
        show.nodes(Role.DIRECTORY, cell).forEach(show.cluster.fleet()::kill);
        show.runFor(2 * SECOND);
    }

    private void pinEmptyRooms(int count) {
        List<Answer<RoomInfo>> answers = new ArrayList<>();
        for (int n = 0; n < count; n++) {
            send(0, new Write.CreateRoom("side-" + n, List.of(ONE), RoomInfo.Handoff.BARRIER, ""), answers);
            show.runFor(MS / 2);
        }
        show.runFor(SECOND);
        assertThat(answers).hasSize(count).allMatch(Answer.Ok.class::isInstance);
    }

    private Answer<?> callAt(int member, String key, Write<?> write) {
        var answers = show.send(show.cluster.nodes(Role.REGISTRY).get(member), key, write);
        show.runFor(SECOND);
        return answers.getFirst();
    }

    private <A> void send(int member, Write<A> write, List<Answer<A>> answers) {
        SimNode node = show.cluster.nodes(Role.REGISTRY).get(member);
        node.process().post(() -> node.machine(Operations.class).call("", write, answers::add));
    }

    private void assertRefused(Write<?> write, String why, List<Fan> fans) {
        assertThat(show.cluster.call(write)).isInstanceOfSatisfying(Answer.Failed.class, failed -> {
            assertThat(failed.problem()).isEqualTo(Problem.CONFLICT);
            assertThat(failed.message()).contains(why);
        });
        show.runFor(2 * SECOND);
        assertThat(fans).allMatch(Fan::hears);
    }

    private static Write.Drain drainOf(String cell) {
        return new Write.Drain(Write.Target.CELL, cell, 1000);
    }

    private static Write.Drain drainOf(Node server) {
        return new Write.Drain(Write.Target.NODE, server.name(), 1000);
    }
}
