package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.cells.Show.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.ClusterInfo.Health;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.directory.Vitals;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.system.cells.Show.Fan;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A voice server that is cut from its directory is not judged by its last heartbeat. */
class CutServerTest {
    private static final String ONE = "cell-1";
    private static final String TWO = "cell-2";

    private final Show show = new Show(Scale.of(2, 2, 20), 1);
    private final List<Node> servers = show.nodes(Role.VOICE, TWO);
    private final Node server = servers.getFirst();

    @Test
    void isNotRemovedUntilItIsDrained() {
        cutFromTheDirectory(List.of(server));

        assertThat(show.cluster.call(new Write.RemoveNode(server.name())))
                .asString()
                .contains("UNAVAILABLE", "drain it first");
        show.cluster.ok(new Write.Drain(Write.Target.NODE, server.name(), 1000));
        show.cluster.ok(new Write.RemoveNode(server.name()));
    }

    @Test
    void isNoPlaceToDrainAnotherCellInto() {
        show.seat(5, ONE);
        cutFromTheDirectory(servers);

        assertThat(show.cluster.call(new Write.Drain(Write.Target.CELL, ONE, 1000)))
                .asString()
                .contains("CONFLICT", "no other voice server");
        show.cluster.ok(new Write.Drain(Write.Target.CELL, TWO, 1000));
        show.cluster.ok(new Write.RemoveCell(TWO));
    }

    @Test
    void leavesItsNeighbourToBeDrainedIntoAndRemoved() {
        show.seat(5, ONE);
        cutFromTheDirectory(List.of(server));

        show.cluster.ok(new Write.Drain(Write.Target.CELL, ONE, 1000));
        show.cluster.ok(new Write.CancelDrain(Write.Target.CELL, ONE));
        assertThat(show.cluster.call(new Write.RemoveNode(servers.getLast().name())))
                .isInstanceOf(Answer.Ok.class);
    }

    @Test
    void isShownAsUnknownWithItsCellUntilItIsBack() {
        cutFromTheDirectory(List.of(server));
        assertHealth(Health.UNKNOWN, Health.UNKNOWN, Health.UP);

        show.cut(server, List.of());
        show.runFor(3 * SECOND);
        assertHealth(Health.UP, Health.UP, Health.UP);
    }

    @Test
    void isDownAndCanBeRemovedOnceItHasDiedWithItsBridges() {
        cutFromTheDirectory(List.of(server));
        show.cluster.fleet().kill(server);
        show.nodes(Role.BRIDGE, TWO).forEach(show.cluster.fleet()::kill);
        show.runFor(8 * SECOND);

        assertHealth(Health.UP, Health.DOWN, Health.UP);
        show.cluster.ok(new Write.RemoveNode(server.name()));
    }

    @Test
    void countsNoListenersOnceItHasDiedWithItsBridges() {
        List<Fan> fans = show.seat(3, TWO);
        servers.forEach(show.cluster.fleet()::kill);
        show.nodes(Role.BRIDGE, TWO).forEach(show.cluster.fleet()::kill);
        show.runFor(8 * SECOND);

        assertThat(fans).allMatch(Fan::hears);
        ClusterInfo cluster = show.cluster.ok(new Read.GetCluster());
        assertThat(cluster.cells()).extracting(ClusterInfo.CellInfo::listeners).containsExactly(3L, 0L);
        assertThat(cluster.nodes())
                .filteredOn(node -> node.cell().equals(TWO))
                .allMatch(node -> node.vitals().equals(Vitals.UNKNOWN));
    }

    @Test
    void isNotSaidToServeItsListenerWell() {
        Fan fan = show.seat(1, TWO).getFirst();
        cutFromTheDirectory(servers);

        assertThat(show.cluster.ok(new Read.Diagnose(ROOM, fan.name)))
                .asString()
                .contains("does not say how " + fan.seat().server());
    }

    private void assertHealth(Health ofCell, Health ofServer, Health ofNeighbour) {
        ClusterInfo cluster = show.cluster.ok(new Read.GetCluster());
        assertThat(cluster.nodes())
                .filteredOn(node -> node.cell().equals(TWO) && node.roles().contains(Role.VOICE))
                .extracting(ClusterInfo.NodeInfo::health)
                .containsExactly(ofServer, ofNeighbour);
        assertThat(cluster.cells()).extracting(ClusterInfo.CellInfo::health).containsExactly(Health.UP, ofCell);
    }

    private void cutFromTheDirectory(List<Node> cut) {
        cut.forEach(each -> show.cut(each, show.nodes(Role.DIRECTORY, TWO)));
        show.runFor(7 * SECOND);
    }
}
