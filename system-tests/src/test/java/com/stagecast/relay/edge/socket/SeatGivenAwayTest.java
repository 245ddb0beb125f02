package com.stagecast.relay.edge.socket;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.control.cell.RoomServer;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A capped room, and players that stay connected where the SDK would look for another seat. */
class SeatGivenAwayTest {
    private static final String ROOM = "lounge";
    private static final String ONE = "cell-1";

    private final SimCluster cluster = SimCluster.start(Scale.of(2, 3, 20), 1);
    private final SimSockets sockets = new SimSockets(cluster);
    private int playersSoFar;

    private final class Player implements SimSockets.Events {
        final String name = "fan-" + playersSoFar++;
        final SimSockets.Line line;
        String ticket = "";

        Player(String server) {
            line = sockets.listen(server, cluster.token(name, ROOM, Claims.Access.LISTENER), this);
        }

        @Override
        public void onText(SimSockets.Line from, JsonNode message) {
            ticket = message.path("ticket").asText(ticket);
        }

        @Override
        public void onAudio(long sequence) {}
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 3, 6})
    void aCellThatWasTakenForDeadEndsTheSeatsThatHaveGoneToAnother(int newcomers) {
        create(6);
        join(4, ONE);
        cutOff(Set.of(Role.BROKER, Role.REGISTRY));
        run(15);
        List<Player> second = join(newcomers, "cell-2");
        cutOff(Set.of());
        run(15);

        assertThat(listed()).isEqualTo(names(second));
        assertThat(listenersOn(server(ONE, 0))).isZero();
    }

    @ParameterizedTest
    @CsvSource({"6, 0", "6, 5", "3, 0", "2, 0"})
    void alsoIfTheRegistryChangesItsLeaderJustAsThatCellReturns(int newcomers, int afterSeconds) {
        create(6);
        join(4, ONE);
        cutOff(Set.of(Role.BROKER, Role.REGISTRY));
        run(15);
        List<Player> second = join(newcomers, "cell-2");
        Node leader = registrysLeader();
        cutOff(Set.of());
        run(afterSeconds);
        cluster.fleet().kill(leader);
        run(25);

        assertThat(listed()).isEqualTo(names(second));
        assertThat(listenersOn(server(ONE, 0))).isZero();
    }

    @Test
    void alsoIfThatCellsDirectoryChangesItsLeaderToo() {
        create(6);
        join(4, ONE);
        cutOff(Set.of(Role.BROKER, Role.REGISTRY));
        run(15);
        join(6, "cell-2");
        cutOff(Set.of());
        run(5);
        cluster.fleet().kill(registrysLeader());
        killDirectorysLeader();
        run(25);

        assertThat(listed()).as("those who are listed").hasSize(6);
    }

    @Test
    void alsoIfItDoesSoTwice() {
        create(6);
        join(4, ONE);
        cutOff(Set.of(Role.BROKER, Role.REGISTRY));
        run(15);
        join(6, "cell-2");
        Node first = registrysLeader();
        cutOff("cell-2", Set.of(Role.REGISTRY));
        cluster.fleet().kill(first);
        cutOff(Set.of());
        run(4);
        cutOff("cell-2", Set.of());
        cluster.fleet().start(first);
        run(4);
        cluster.fleet().kill(registrysLeader());
        run(25);

        assertThat(listed()).as("those who are listed").hasSize(6);
    }

    @Test
    void aStandbyThatOutlastsItsSeatDoesNotPassForAFailoverUnderANewLeader() {
        create(1);
        Player first = join(1, ONE).getFirst();
        SimSockets.Line standby = sockets.standBy(server(ONE, 1), first.ticket, first);
        run(3);
        first.line.close();
        run(3);
        List<Player> second = join(1, ONE);

        killDirectorysLeader();
        standby.say("!take");
        run(5);

        assertThat(listed()).isEqualTo(names(second));
        assertThat(listenersOn(server(ONE, 1))).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "0, 4, 15, false",
        "2, 4, 15, false",
        "3, 3, 15, false",
        "6, 0, 15, false",
        "6, 0, 100, false",
        "2, 4, 15, true",
        "6, 0, 15, true"
    })
    void aServerThatWasTakenForDeadKeepsOnlyTheSeatsThatNobodyElseTook(
            int newcomers, int kept, int seconds, boolean leaderDies) {
        create(6);
        join(4, ONE);
        isolate(server(ONE, 0), true);
        if (leaderDies) {
            killDirectorysLeader();
        }
        run(seconds);
        List<Player> second = joinAt(newcomers, server(ONE, 1));
        isolate(server(ONE, 0), false);
        run(5);

        assertThat(listed()).hasSize(newcomers + kept).containsAll(names(second));
        assertThat(listenersOn(server(ONE, 0))).isEqualTo(kept);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 0"})
    void alsoOfThoseWhoMovedToItMeanwhile(int newcomers, int kept) {
        create(1);
        Player first = joinAt(1, server(ONE, 1)).getFirst();
        SimSockets.Line standby = sockets.standBy(server(ONE, 0), first.ticket, first);
        run(3);
        isolate(server(ONE, 0), true);
        standby.say("!take");
        first.line.close();
        run(100);
        List<Player> second = joinAt(newcomers, server(ONE, 1));
        isolate(server(ONE, 0), false);
        run(5);

        assertThat(listed()).hasSize(1).containsAll(names(second));
        assertThat(listenersOn(server(ONE, 0))).isEqualTo(kept);
    }

    @Test
    void alsoIfTheDirectoryChangesItsLeaderJustAsThatServerReturns() {
        create(6);
        join(4, ONE);
        isolate(server(ONE, 0), true);
        run(15);
        joinAt(6, server(ONE, 1));
        killDirectorysLeader();
        isolate(server(ONE, 0), false);
        run(25);

        assertThat(listed()).as("those who are listed").hasSize(6);
    }

    private void create(int maxListeners) {
        cluster.ok(new Write.PutCell("cell-2", 0));
        cluster.ok(new Write.CreateRoom(ROOM).withLimits(0, maxListeners));
        cluster.ok(new Write.PutCell("cell-2", 100));
        run(1);
    }

    private List<Player> join(int count, String cell) {
        return joinAt(count, server(cell, 0));
    }

    private List<Player> joinAt(int count, String server) {
        List<Player> players =
                IntStream.range(0, count).mapToObj(_ -> new Player(server)).toList();
        run(2);
        assertThat(listed()).containsAll(names(players));
        return players;
    }

    /** Cuts the first cell from the nodes of these roles, in place of any earlier cut. */
    private void cutOff(Set<Role> roles) {
        cutOff(ONE, roles);
    }

    private void cutOff(String cell, Set<Role> roles) {
        Set<String> names = roles.stream()
                .flatMap(role -> cluster.nodes(role).stream())
                .map(each -> each.node().name())
                .collect(Collectors.toSet());
        for (Node node : cluster.fleet().nodes()) {
            if (node.cell().equals(cell)) {
                cluster.fleet().impose(node, new Conditions(0, 0, 0, false, false, false, names, 0, 0));
            }
        }
    }

    /** Cuts a server from every other node, but not from its players. */
    private void isolate(String server, boolean isCut) {
        Set<String> names = cluster.fleet().nodes().stream()
                .map(Node::name)
                .filter(name -> isCut && !name.equals(server))
                .collect(Collectors.toSet());
        cluster.fleet().impose(cluster.node(server).node(), new Conditions(0, 0, 0, false, false, false, names, 0, 0));
    }

    private void killDirectorysLeader() {
        cluster.nodes(Role.DIRECTORY).stream()
                .filter(member -> member.node().cell().equals(ONE)
                        && member.machine(RoomServer.class).isLeader())
                .map(SimNode::node)
                .toList()
                .forEach(cluster.fleet()::kill);
    }

    private Node registrysLeader() {
        return cluster.node(cluster.ok(new Read.GetCluster()).leader()).node();
    }

    private List<String> listed() {
        return cluster.ok(new Read.ListListeners(ROOM, "", 20)).listeners().stream()
                .map(Read.Listener::participant)
                .toList();
    }

    private long listenersOn(String server) {
        return cluster.node(server).counter("listeners");
    }

    private static List<String> names(List<Player> players) {
        return players.stream().map(player -> player.name).toList();
    }

    private String server(String cell, int index) {
        return cluster.layout().nodes(Role.VOICE, cell).get(index).name();
    }

    private void run(int seconds) {
        cluster.world().runFor(seconds * SECOND);
    }
}
