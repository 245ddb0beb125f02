package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.control.registry.fleet.Joiners;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.drill.fault.Fault;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.Seating;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Voice servers that come with a join token, and are forgotten once they have gone. */
class JoinedServersTest {
    private static final String ONE = "cell-1";
    private final RefusedException expired = new RefusedException(Problem.UNAUTHENTICATED, "expired");

    private final Show show = new Show(Scale.of(2, 3, 10), 1);

    @Test
    void aJoinedServerTakesListenersOnlyOnceItIsServing() {
        Node asked = Joiner.describe(show.cluster.freshAddress(), ONE, 100);
        Node listed =
                Joiner.enrolled(show, List.of(asked), Joiners.Phase.STARTING).getFirst();
        show.cluster.fleet().start(show.cluster.layout().adopt(listed));
        show.runFor(2 * SECOND);
        assertThat(Show.tally(show.seat(35, ONE), Seating::server)).doesNotContainKey(asked.name());

        Joiner.enrolled(show, List.of(asked), Joiners.Phase.SERVING);
        show.runFor(SECOND);

        assertThat(Show.tally(show.seat(35, ONE), Seating::server)).containsKey(asked.name());
    }

    @Test
    void twoHundredJoinAtOnceAndLeaveNoTraceWhenTheyHaveGone() {
        List<Node> asked = Stream.generate(() -> Joiner.describe(show.cluster.freshAddress(), ONE, 100))
                .limit(200)
                .toList();
        long startNs = show.cluster.world().nowNs();

        Joiner.enrolled(show, asked, Joiners.Phase.STARTING);

        assertThat(show.cluster.world().nowNs() - startNs).isLessThan(SECOND);
        assertThat(joinedNames()).hasSize(200);
        show.runFor(Joined.LAPSES_AFTER_NS + 5 * SECOND);
        assertThat(joinedNames()).isEmpty();
        assertThat(show.cluster
                        .nodes(Role.REGISTRY)
                        .getFirst()
                        .machine(Registry.class)
                        .catalog()
                        .denials())
                .isEmpty();
    }

    @Test
    void twoHundredThatLeaveAtOnceAreAllWithdrawnWithinASecond() {
        List<Node> asked = Stream.generate(() -> Joiner.describe(show.cluster.freshAddress(), ONE, 100))
                .limit(200)
                .toList();
        Joiner.enrolled(show, asked, Joiners.Phase.STARTING);
        Joiner.enrolled(show, asked, Joiners.Phase.SERVING);
        long startNs = show.cluster.world().nowNs();

        Joiner.enrolled(show, asked, Joiners.Phase.LEAVING);

        assertThat(show.cluster.world().nowNs() - startNs).isLessThan(SECOND);
        assertThat(show.cluster.ok(new Read.GetCluster()).nodes())
                .filteredOn(node -> node.drainByMs() > Joined.STARTING)
                .hasSize(200);
    }

    @Test
    void oneThatSaysGoodbyeIsForgottenAtOnceAndOneThatOnlyFallsSilentIsNot() {
        List<Node> servers = Stream.generate(() -> Joiner.describe(show.cluster.freshAddress(), ONE, 100))
                .limit(2)
                .toList();
        Joiner.enrolled(show, servers, Joiners.Phase.SERVING);

        Joiner.enrolled(
                show,
                Collections.nCopies(show.cluster.nodes(Role.REGISTRY).size(), servers.getFirst()),
                Joiners.Phase.GONE);
        show.runFor(3 * SECOND);

        assertThat(joinedNames()).containsExactly(servers.getLast().name());
    }

    @Test
    void aFullCellTakesNoMoreAndLeavesRoomInTheOthers() {
        Joiner.enrolled(
                show,
                Stream.generate(() -> Joiner.describe(show.cluster.freshAddress(), ONE, 1))
                        .limit(Joiners.MOST_IN_A_CELL)
                        .toList(),
                Joiners.Phase.STARTING);

        assertThat(ask(Joiner.describe(show.cluster.freshAddress(), ONE, 1), null))
                .contains("LIMIT_REACHED");
        assertThat(ask(Joiner.describe(show.cluster.freshAddress(), "cell-2", 1), null))
                .startsWith("Ok");
    }

    @Test
    void aForgottenServersCertificateOpensNoLinkUntilItJoinsAgainWithAGoodToken() {
        Node server = Joiner.join(show, 1, ONE, 100).getFirst();
        assertThat(ask(server, expired)).startsWith("Ok");
        show.cluster.fleet().kill(server);
        show.runFor(Joined.LAPSES_AFTER_NS + 10 * SECOND);

        show.cluster.fleet().start(server);
        show.runFor(3 * SECOND);

        SimNode ghost = show.cluster.node(server.name());
        assertThat(ghost.counter("catalog_version")).isZero();
        assertThat(ask(server, expired)).contains("expired");
        assertThat(ask(server, null)).startsWith("Ok");
        show.runFor(3 * SECOND);
        assertThat(ghost.counter("links_up")).isPositive();
    }

    @Test
    void aRemovedServerCannotRenewOrJoinAgain() {
        Node server = Joiner.join(show, 1, ONE, 100).getFirst();

        show.cluster.ok(new Write.RemoveNode(server.name()));

        assertThat(ask(server, null)).contains("has been removed");
    }

    @Test
    void audioAndFailoverOnJoinedServersOutliveALongOutageOfTheRegistry() {
        List<Node> servers = Joiner.join(show, 3, ONE, 1000);
        List<Show.Fan> fans = show.seat(10, ONE);
        Node busiest = show.serverOf(fans.getFirst());
        assertThat(servers).contains(busiest);
        List<Node> registry = show.nodes(Role.REGISTRY, "");
        registry.forEach(show.cluster.fleet()::kill);
        show.runFor(Joined.LAPSES_AFTER_NS + 10 * SECOND);

        show.cluster.fleet().kill(busiest);
        show.runFor(2 * SECOND);
        registry.forEach(show.cluster.fleet()::start);
        show.runFor(10 * SECOND);

        assertThat(fans).allMatch(fan -> fan.hears() && fan.machine.stats().longestGapNs() < 500 * MS);
        assertThat(joinedNames()).hasSize(3);
    }

    @Test
    void listenersKeepTheirSeatsWhileServersThatARestoreHasLostJoinAgain() throws IOException {
        byte[] backup = backUp();
        List<Node> servers = Joiner.join(show, 4, ONE, 100);
        List<Show.Fan> fans = show.seat(100, ONE);
        List<Seating> seats = fans.stream().map(Show.Fan::seat).toList();

        restore(backup);
        show.runFor(6 * SECOND);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "caster"));
        show.runFor(3 * SECOND);
        assertThat(joinedNames()).isEmpty();
        assertThat(fans).allMatch(Show.Fan::hears);
        Joiner.enrolled(show, servers, Joiners.Phase.SERVING);
        show.runFor(Joined.LAPSES_AFTER_NS);

        assertThat(fans).allMatch(Show.Fan::hears).map(Show.Fan::seat).isEqualTo(seats);
    }

    @Test
    void aServerThatARestoreHasLostIsShutOutUnlessItJoinsAgain() throws IOException {
        byte[] backup = backUp();
        SimNode server =
                show.cluster.node(Joiner.join(show, 1, ONE, 100).getFirst().name());

        restore(backup);
        show.runFor(Joined.LAPSES_AFTER_NS + 10 * SECOND);

        assertThat(server.counter("links_up")).isZero();
    }

    @Test
    void aServerThatWasPausedUntilItWasForgottenCostsOnlyOneFailover() {
        Joiner.join(show, 3, ONE, 1000);
        List<Show.Fan> fans = show.seat(10, ONE);
        Node paused = show.serverOf(fans.getFirst());

        show.cluster.fleet().pause(paused);
        show.runFor(Joined.LAPSES_AFTER_NS + 5 * SECOND);
        assertThat(joinedNames()).hasSize(2);
        show.cluster.fleet().resume(paused);
        show.runFor(2 * SECOND);
        Joiner.enrolled(show, List.of(paused), Joiners.Phase.SERVING);
        show.runFor(8 * SECOND);

        assertThat(fans).allMatch(fan -> fan.hears() && fan.machine.stats().longestGapNs() < 500 * MS);
        assertThat(show.cluster.node(paused.name()).counter("cell_servers_live"))
                .isEqualTo(6);
        show.assertListsExactly(fans);
    }

    @Test
    void aCellThatIsCutOffKeepsItsJoinedServers() {
        Joiner.join(show, 2, ONE, 100);

        show.inject(Fault.Kind.CUT_FROM_OTHER_CELLS, show.nodes(ONE));
        show.runFor(Joined.LAPSES_AFTER_NS + 10 * SECOND);

        assertThat(joinedNames()).hasSize(2);
    }

    @Test
    void aServerSharesTheMachineOfAnyNodeAtItsAddressAndCannotTakeItsPorts() {
        Node host = show.nodes(Role.VOICE, ONE).getFirst();
        Node beside = Joiner.describe(host.address().withPort(9000), ONE, 1);
        Address elsewhere = show.cluster.freshAddress();

        assertThat(machineOf(beside)).isEqualTo(host.machine());
        assertThat(machineOf(Joiner.describe(elsewhere, ONE, 1)))
                .isEqualTo(machineOf(Joiner.describe(elsewhere.withPort(9000), ONE, 1)))
                .isNotEqualTo(machineOf(Joiner.describe(show.cluster.freshAddress(), ONE, 1)));
        assertThat(machineOf(Joiner.describe(elsewhere.withPort(9100), ONE, 1).withPlace("", "rack-7")))
                .isEqualTo("rack-7");
        assertThat(ask(Joiner.describe(host.address().withPort(host.address().port() + 7), ONE, 1), null))
                .contains("overlap", host.name());
        assertThat(ask(Joiner.describe(elsewhere.withPort(9200), "cell-9", 1), null))
                .contains("no cell");
    }

    private byte[] backUp() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        show.cluster.nodes(Role.REGISTRY).getFirst().records().snapshot().writeTo(bytes);
        return bytes.toByteArray();
    }

    private void restore(byte[] backup) throws IOException {
        NodeContext context = show.cluster.nodes(Role.REGISTRY).getFirst().context(show.cluster.client());
        RegistryState state = new RegistryState(context, new Mesh(context, Role.REGISTRY), RegistryState.Observer.NONE);
        state.restore(new ByteArrayInputStream(backup));
        state.onRecovered(show.cluster.wallMs());
        state.salvage(_ -> {}, List.of()).forEach(state::apply);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        state.snapshot().writeTo(bytes);
        List<Node> registry = show.nodes(Role.REGISTRY, "");
        registry.forEach(show.cluster.fleet()::kill);
        show.cluster.replaceRegistryRecords(bytes.toByteArray());
        registry.forEach(show.cluster.fleet()::start);
    }

    private String machineOf(Node asked) {
        return Joiner.enrolled(show, List.of(asked), Joiners.Phase.STARTING)
                .getFirst()
                .machine();
    }

    private String ask(Node server, @Nullable RefusedException tokenFault) {
        return Joiner.enrol(show, List.of(server), Joiners.Phase.SERVING, tokenFault)
                .getFirst()
                .toString();
    }

    private List<String> joinedNames() {
        return show.cluster.ok(new Read.GetCluster()).nodes().stream()
                .map(ClusterInfo.NodeInfo::name)
                .filter(Joined::isName)
                .toList();
    }
}
