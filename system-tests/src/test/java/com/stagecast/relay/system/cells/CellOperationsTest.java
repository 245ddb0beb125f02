package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.cells.Show.ROOM;
import static com.stagecast.relay.system.cells.Show.tally;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.Build;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Fault.Kind;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.system.cells.Show.Fan;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What an operator does to cells during a show. */
class CellOperationsTest {
    private static final String ONE = "cell-1";

    private final Show show = new Show(Scale.of(3, 3, 200), 1);

    @Test
    void drainsAServerWithinItsCellAndLosesNoFrame() {
        List<Fan> fans = show.seat(100, ONE);
        String server = fans.getFirst().seat().server();
        show.cluster.ok(new Write.Drain(Write.Target.NODE, server, 5000));
        show.runFor(5 * SECOND);
        show.cluster.fleet().kill(show.cluster.node(server).node());
        show.runFor(SECOND);

        assertThat(tally(fans, Seating::server)).doesNotContainKey(server);
        assertThat(tally(fans, Seating::cell)).containsOnlyKeys(ONE);
        assertUndisturbed(fans);
    }

    @Test
    void drainsACellIntoTheOthersAndLosesNoFrame() {
        List<Fan> fans = show.seat(100, ONE);
        show.cluster.ok(new Write.Drain(Write.Target.CELL, ONE, 5000));
        show.runFor(5 * SECOND);

        assertThat(tally(fans, Seating::cell)).doesNotContainKey(ONE);
        assertUndisturbed(fans);
        assertThat(tally(show.seat(10, ONE), Seating::cell)).doesNotContainKey(ONE);
    }

    @Test
    void drainsACellThatIsNoLongerInTouchWithTheRegistry() {
        List<Fan> fans = show.seat(30, ONE);
        show.inject(Kind.DESTROY, show.nodes(Role.DIRECTORY, ONE));
        show.cluster.ok(new Write.Drain(Write.Target.CELL, ONE, 5000));
        show.runFor(5 * SECOND);

        assertThat(tally(fans, Seating::cell)).doesNotContainKey(ONE);
        assertUndisturbed(fans);
    }

    @Test
    void keepsJoinsAwayFromADrainedCellThatNeverHeardOfItsDrain() {
        show.inject(Kind.CUT_FROM_OTHER_CELLS, show.nodes(ONE));
        show.cluster.ok(new Write.Drain(Write.Target.CELL, ONE, 5000));

        assertThat(tally(show.seat(30, ONE), Seating::cell)).doesNotContainKey(ONE);
    }

    @Test
    void movesARoomToTheCellsThatItIsAssignedAndLosesNoFrame() {
        List<Fan> fans = show.seat(30, ONE);
        show.cluster.ok(new Write.AssignCells(ROOM, List.of("cell-3")));
        show.runFor(3 * SECOND);

        assertThat(tally(fans, Seating::cell)).containsOnlyKeys("cell-3");
        assertUndisturbed(fans);
    }

    @Test
    void putsANewCellAndANewServerToWorkByWeight() {
        String added = show.rig.addCell();
        Node server = show.cluster.layout().addVoiceServer(added);
        show.cluster.fleet().start(server);
        show.cluster.ok(new Write.PutNode(server));
        List.of(ONE, "cell-2", "cell-3").forEach(cell -> show.cluster.ok(new Write.PutCell(cell, 0)));
        show.runFor(4 * SECOND);
        List<Fan> fans = show.seat(300, "");

        assertThat(tally(fans, Seating::cell)).containsOnlyKeys(added);
        assertThat(tally(fans, Seating::server)).containsKey(server.name());
    }

    @Test
    void showsTheBuildOfEveryNodeThatIsUp() {
        Node lost = show.nodes(Role.VOICE, ONE).getFirst();
        show.cluster.fleet().kill(lost);
        show.runFor(SECOND);

        assertThat(show.cluster.ok(new Read.GetCluster()).nodes())
                .allSatisfy(node ->
                        assertThat(node.build()).isEqualTo(node.name().equals(lost.name()) ? "" : Build.VERSION));
    }

    private void assertUndisturbed(List<Fan> fans) {
        assertThat(fans).allSatisfy(fan -> {
            assertThat(fan.hears()).isTrue();
            assertThat(fan.machine.stats().lost()).isZero();
            assertThat(fan.machine.stats().longestGapNs()).isLessThan(100 * MS);
        });
        show.assertListsExactly(fans);
    }
}
