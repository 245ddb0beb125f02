package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fuzz.RandomCaps;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.system.cells.Show.Fan;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A capped room whose seats are in several cells, or move to another. */
@Slow
class QuotasTest {
    private static final String LOUNGE = "lounge";

    @Test
    void aCrowdThatPrefersOneCellFillsTheQuotasOfAllAndOutlivesThatCell() {
        Show show = new Show(Scale.of(4, 3, 12), 1);
        show.cluster.ok(new Write.CreateRoom(LOUNGE).withLimits(0, 80));
        show.startCasterIn(LOUNGE);
        List<Fan> crowd = show.join(100, LOUNGE, "cell-1");
        show.runFor(8 * SECOND);
        List<Fan> holders = crowd.stream().filter(Fan::hears).toList();
        assertThat(holders).hasSize(80);

        show.nodes(holders.getFirst().seat().cell()).forEach(show.cluster.fleet()::kill);
        show.runFor(10 * SECOND);

        assertThat(crowd).filteredOn(Fan::hears).isEqualTo(holders);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFullRoomMovesWithNoGapAndNoListenerTooMany(boolean isDrained) {
        Show show = new Show(Scale.of(2, 3, 100), 1);
        show.createCappedIn("cell-1", LOUNGE, 20);
        show.startCasterIn(LOUNGE);
        List<Fan> holders = show.join(20, LOUNGE, "");
        show.runFor(3 * SECOND);
        List<Fan> waiting = show.join(20, LOUNGE, "cell-2");

        if (isDrained) {
            show.cluster.ok(new Write.Drain(Write.Target.CELL, "cell-1", 60_000));
        } else {
            show.cluster.ok(new Write.AssignCells(LOUNGE, List.of("cell-2")));
        }

        for (int step = 0; step < 160; step++) {
            show.runFor(50 * MS);
            assertThat(holders).allMatch(Fan::hears);
            assertThat(waiting).noneMatch(Fan::hears);
        }
        assertThat(holders).allMatch(fan -> fan.seat().cell().equals("cell-2"));
    }

    /** Its directory's first counts still have the listeners who have moved. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aCellThatWakesUpNodeByNodeGetsTheSeatsThatFittedNowhere(long seed) {
        Show show = new Show(Scale.of(2, 3, 2), seed);
        show.cluster.ok(new Write.CreateRoom(LOUNGE).withLimits(0, 10));
        show.startCasterIn(LOUNGE);
        List<Fan> crowd = show.join(12, LOUNGE, "");
        show.runFor(8 * SECOND);
        List<Node> cell = show.nodes("cell-1");
        cell.forEach(node -> show.cluster.node(node.name()).process().pause());
        show.runFor(12 * SECOND);
        assertThat(crowd).filteredOn(Fan::hears).hasSize(6);

        cell.stream()
                .filter(node -> node.has(Role.BRIDGE)
                        || node.equals(show.nodes(Role.VOICE, "cell-1").getFirst()))
                .forEach(node -> show.cluster.node(node.name()).process().resume());
        show.runFor(6 * SECOND);
        cell.forEach(node -> show.cluster.node(node.name()).process().resume());
        show.runFor(15 * SECOND);

        assertThat(crowd).filteredOn(Fan::hears).hasSize(10);
    }

    @Test
    void failoversNeedNoDirectory() {
        Show show = new Show(Scale.of(1, 4, 100), 1);
        show.createCappedIn("cell-1", LOUNGE, 8);
        show.startCasterIn(LOUNGE);
        List<Fan> fans = show.join(8, LOUNGE, "");
        show.runFor(10 * SECOND);
        show.nodes(Role.DIRECTORY, "cell-1").forEach(show.cluster.fleet()::kill);

        for (int loss = 0; loss < 2; loss++) {
            show.runFor(6 * SECOND);
            show.cluster.fleet().kill(show.serverOf(fans.getFirst()));
            show.runFor(400 * MS);
            assertThat(fans).allMatch(Fan::hears);
        }
    }

    @Test
    void norDoesTheReturnFromADropoutThatBeganWithoutOne() {
        Show show = new Show(Scale.of(1, 3, 100), 1);
        show.createCappedIn("cell-1", LOUNGE, 8);
        show.startCasterIn(LOUNGE);
        List<Fan> fans = show.join(8, LOUNGE, "");
        show.runFor(5 * SECOND);
        show.nodes(Role.DIRECTORY, "cell-1").forEach(show.cluster.fleet()::kill);
        fans.forEach(fan -> fan.phone.pause());
        show.runFor(20 * SECOND);

        fans.forEach(fan -> fan.phone.resume());
        show.runFor(SECOND);

        assertThat(fans).allMatch(Fan::hears);
    }

    @Test
    void aSeatIsFreeThreeSecondsAfterAGoodbye() {
        Show show = new Show(Scale.of(1, 3, 100), 1);
        show.createCappedIn("cell-1", LOUNGE, 1);
        Fan first = show.join(1, LOUNGE, "").getFirst();
        show.runFor(3 * SECOND);
        first.leave();
        show.runFor(3 * SECOND);

        Fan next = show.join(1, LOUNGE, "").getFirst();
        show.runFor(300 * MS);

        assertThat(next.machine.state()).isEqualTo(ListenerState.LISTENING);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 56, 123, 127, 134})
    void theCapHoldsUnderRandomFaults(long seed) {
        assertThat(RandomCaps.run(seed).violations()).isEmpty();
    }
}
