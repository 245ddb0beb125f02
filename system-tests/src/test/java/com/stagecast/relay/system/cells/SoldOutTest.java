package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Fault;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.system.cells.Show.Fan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Ten listeners have lost their cell, and wait for seats in a sold-out one beside sixty newcomers. */
class SoldOutTest {
    private final Show show = new Show(Scale.of(2, 3, 10), 1);
    private final List<Fan> seated = new ArrayList<>();
    private final List<Fan> displaced;
    private final List<Fan> newcomers;

    SoldOutTest() {
        for (int i = 0; i < 30; i++) {
            seated.addAll(show.join(1, "cell-1"));
            show.runFor(SECOND / 4);
        }
        displaced = show.seat(10, "cell-2");
        show.inject(Fault.Kind.CRASH, show.nodes(Role.VOICE, "cell-2"));
        newcomers = show.join(60, "cell-1");
        show.runFor(12 * SECOND);
        assertThat(seated).allMatch(Fan::hears);
        assertThat(displaced).noneMatch(Fan::hears);
    }

    @Test
    void seatsThatComeFreeGoToTheDisplacedAndThenToNewcomers() {
        free(10);
        assertThat(displaced).allMatch(Fan::hears);
        assertThat(newcomers).noneMatch(Fan::hears);

        free(10);
        assertThat(newcomers).filteredOn(Fan::hears).hasSize(10);
    }

    @Test
    void noSeatIsKeptForThoseWhoHaveGivenUp() {
        displaced.forEach(fan -> fan.phone.kill());

        free(10);

        assertThat(newcomers).filteredOn(Fan::hears).hasSize(10);
    }

    @Test
    void appsThatLeftAndRestoreTheirResumptionsTakeNoMoreThanItsSeats() {
        List<Fan> leavers = List.copyOf(seated.subList(20, 30));
        free(10);

        leavers.forEach(fan -> fan.startAnotherApp(ListenerOptions.DEFAULT.restoring(fan.machine.resumption())));
        show.runFor(10 * SECOND);

        assertThat(show.cluster.ok(new Read.GetCounts(Show.ROOM)).listeners())
                .as("listeners in thirty seats")
                .isLessThanOrEqualTo(30);
    }

    @Test
    void norMoreThanAServersSeatsWhileTheCellHasRoom() {
        Node server = show.serverOf(seated.getFirst());
        List<Fan> leavers =
                seated.stream().filter(fan -> show.serverOf(fan).equals(server)).toList();
        seated.removeAll(leavers);
        seated.addAll(leavers);
        free(leavers.size());
        Stream.concat(displaced.stream(), newcomers.stream())
                .filter(fan -> !fan.hears())
                .forEach(fan -> fan.phone.kill());
        free(10);

        List<Fan> restored = leavers.stream()
                .map(fan -> fan.startAnotherApp(ListenerOptions.DEFAULT.restoring(fan.machine.resumption())))
                .toList();
        show.runFor(5 * SECOND);

        assertThat(restored).allMatch(Fan::hears);
        assertThat(restored).extracting(show::serverOf).doesNotContain(server);
    }

    private void free(int seats) {
        for (int i = 0; i < seats; i++) {
            seated.removeLast().leave();
            show.runFor(SECOND / 2);
        }
        show.runFor(5 * SECOND);
    }
}
