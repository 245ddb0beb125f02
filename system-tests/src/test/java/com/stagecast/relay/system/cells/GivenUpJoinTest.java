package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.fault.Fault.Kind;
import com.stagecast.relay.drill.fault.Injection;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.system.cells.Show.Fan;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A join that is refused, or that its client gives up, ends no other session of its participant. */
class GivenUpJoinTest {
    private static final String ONE = "cell-1";

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aRefusedJoinThatCommitsLaterLeavesTheFirstDeviceAlone(int servers) {
        Show show = new Show(Scale.of(1, servers, 100), 1);
        List<Fan> phones = show.seat(70, ONE);
        Injection outage = show.inject(Kind.PAUSE, show.nodes(Role.DIRECTORY, ONE));
        List<Fan> laptops = again(show, phones);
        show.runFor(4 * SECOND);
        assertThat(laptops).allMatch(fan -> fan.seat() == null);
        laptops.forEach(Fan::leave);
        show.runFor(SECOND);
        outage.undo().run();
        show.runFor(8 * SECOND);

        assertThat(phones).allMatch(fan -> fan.hears() && fan.machine.stats().lost() == 0);
        show.assertListsExactly(phones);
    }

    @Test
    void aDeviceThatDiesAtAnyMomentOfItsJoinReplacesTheFirstOnlyIfItWasSeated() {
        Show show = new Show(Scale.of(1, 3, 200), 2);
        List<Fan> phones = show.seat(100, ONE);
        List<Fan> laptops = again(show, phones);
        for (int i = 0; i < laptops.size(); i++) {
            show.cluster.world().after(i * MS / 2, laptops.get(i).phone::kill);
        }
        show.runFor(10 * SECOND);

        List<Fan> unchallenged = IntStream.range(0, phones.size())
                .filter(i -> laptops.get(i).seat() == null)
                .mapToObj(phones::get)
                .toList();
        assertThat(unchallenged).isNotEmpty().allMatch(Fan::hears);
        show.assertListsExactly(phones.stream().filter(Fan::hears).toList());
    }

    @Test
    void aRefusedJoinDoesNotBarAListenerWhoIsBetweenSeats() {
        Show show = new Show(Scale.of(1, 3, 100), 3);
        List<Fan> phones = show.seat(5, ONE);
        phones.forEach(fan -> fan.phone.pause());
        show.runFor(9 * SECOND);
        Injection outage = show.inject(Kind.PAUSE, show.nodes(Role.DIRECTORY, ONE));
        List<Fan> laptops = again(show, phones);
        show.runFor(4 * SECOND);
        laptops.forEach(Fan::leave);
        outage.undo().run();
        show.runFor(3 * SECOND);
        phones.forEach(fan -> fan.phone.resume());
        show.runFor(5 * SECOND);

        assertThat(phones).allMatch(Fan::hears);
        show.assertListsExactly(phones);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aRefusedJoinDoesNotBarATicketWhoseAssignmentIsForgotten(int backAfterSeconds) {
        Show show = new Show(Scale.of(1, 3, 100), 3);
        List<Fan> phones = show.seat(5, ONE);
        phones.forEach(fan -> fan.phone.pause());
        show.runFor(90 * SECOND);
        assertThat(show.total(Role.DIRECTORY, "directory_assignments")).isZero();
        Injection outage = show.inject(Kind.PAUSE, show.nodes(Role.DIRECTORY, ONE));
        List<Fan> laptops = again(show, phones);
        show.runFor(4 * SECOND);
        laptops.forEach(Fan::leave);
        outage.undo().run();
        show.runFor(backAfterSeconds * SECOND);
        phones.forEach(fan -> fan.phone.resume());
        show.runFor(5 * SECOND);

        assertThat(phones).allMatch(Fan::hears);
        show.assertListsExactly(phones);
    }

    private static List<Fan> again(Show show, List<Fan> fans) {
        return fans.stream()
                .map(fan -> show.join(fan.name, ListenerOptions.DEFAULT))
                .toList();
    }
}
