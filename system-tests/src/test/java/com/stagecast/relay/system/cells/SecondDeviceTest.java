package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.cells.Show.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.system.cells.Show.Fan;
import com.stagecast.relay.testing.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One participant in two cells, which cannot see into each other. */
class SecondDeviceTest {
    private static final String ONE = "cell-1";
    private static final String TWO = "cell-2";

    private final Show show = new Show(Scale.of(2, 3, 100), 1);

    @Test
    void devicesInTwoCellsBothHearAndAreCounted() {
        Fan older = show.seat(1, ONE).getFirst();
        Fan newer = show.join(older.name, ListenerOptions.DEFAULT.preferring(TWO));
        show.runFor(20 * SECOND);

        assertThat(List.of(older, newer)).allMatch(Fan::hears);
        assertThat(count()).isEqualTo(2);
    }

    @Test
    void aSeatThatOutlivesItsDeviceEndsNobodyEvenWithTheHigherGeneration() {
        Fan gone = show.withFastClocks(true, TWO, () -> show.seat(1, TWO).getFirst());
        gone.phone.kill();
        Fan next = show.join(gone.name, ListenerOptions.DEFAULT.preferring(ONE));

        show.runFor(20 * SECOND);

        assertThat(next.seat().generation()).isLessThan(gone.seat().generation());
        assertThat(next.hears()).isTrue();
    }

    @Test
    void anOlderDeviceThatChangesCellByItselfDoesNotEndTheNewer() {
        Show three = new Show(Scale.of(3, 2, 100), 1);
        Fan older = three.seat(1, ONE).getFirst();
        Fan newer = three.join(older.name, ListenerOptions.DEFAULT.preferring(TWO));
        three.runFor(3 * SECOND);

        older.phone.post(() -> older.machine.moveTo("cell-3"));
        three.runFor(16 * SECOND);
        assertThat(older.seat().generation()).isGreaterThan(newer.seat().generation());
        assertThat(newer.hears()).isTrue();

        older.phone.stepWallClock(120_000); // It renews at once, and must not show its token then either.
        three.runFor(8 * SECOND);
        assertThat(newer.hears()).isTrue();
    }

    @Test
    @KnownIssue("the newer device hears")
    void norDoesOneThatMovesIntoTheNewersCell() {
        Fan older = show.seat(1, ONE).getFirst();
        Fan newer = show.join(older.name, ListenerOptions.DEFAULT.preferring(TWO));
        show.runFor(3 * SECOND);

        show.cluster.ok(new Write.Drain(Write.Target.CELL, ONE, 60_000, false));
        show.runFor(3 * SECOND);

        assertThat(newer.hears()).as("the newer device hears").isTrue();
    }

    private long count() {
        return show.cluster.ok(new Read.GetCounts(ROOM)).listeners();
    }
}
