package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.cells.Show.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.drill.fault.Fault.Kind;
import com.stagecast.relay.drill.fault.Injection;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.system.cells.Show.Fan;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Listeners lose their feed and ask another cell. Their own is fed again before that one answers, and it never learns so. */
class CalledOffMoveTest {
    private static final String OWN = "cell-1";
    private static final String OTHER = "cell-2";

    private final Show show = new Show(Scale.of(2, 2, 200), 1);
    private final List<Fan> fans = show.seat(40, OWN);

    @BeforeEach
    void callTheMoveOff() {
        Injection unfed = show.inject(Kind.PAUSE, show.nodes(Role.BRIDGE, OWN));
        show.runFor(1400 * MS);
        Injection slow = show.inject(Kind.PAUSE, show.nodes(Role.DIRECTORY, OTHER));
        show.runFor(SECOND);
        cutThePhonesFromTheOtherCell();
        unfed.undo().run();
        show.runFor(400 * MS);
        slow.undo().run();
        show.runFor(SECOND);
        assertThat(fans).allMatch(fan -> fan.hears() && fan.seat().cell().equals(OWN));
    }

    @Test
    void theyAreListedWhereTheyHearWithinFiveSeconds() {
        show.runFor(4 * SECOND);

        show.assertListsExactly(fans);
    }

    @Test
    void theyAreListedWhereTheyHearWhileTheOtherCellStillHoldsTheirJoins() {
        assertThat(show.cluster.ok(new Read.ListListeners(ROOM, "", 100)).listeners())
                .as("listed where they hear")
                .hasSameSizeAs(fans)
                .allMatch(listed -> listed.cell().equals(OWN));
        assertThat(fans)
                .allSatisfy(fan -> assertThat(show.cluster
                                .ok(new Read.GetAssignment(ROOM, fan.name))
                                .seats())
                        .extracting(Read.Listener::cell)
                        .containsExactly(OWN));
    }

    @Test
    void aLookUpGivesTheSeatThatHearsOrNamesTheCellOfTheUnansweredJoin() {
        List<List<Answer<Read.Assignment>>> calls = new ArrayList<>();
        for (Fan fan : fans) {
            calls.add(show.send(
                    show.cluster.nodes(Role.REGISTRY).getFirst(), "", new Read.GetAssignment(ROOM, fan.name)));
            show.runFor(100 * MS);
        }
        show.runFor(3 * SECOND);

        assertThat(calls)
                .extracting(call -> ((Answer.Ok<Read.Assignment>) call.getFirst()).value())
                .allMatch(found -> found.cell().equals(OWN)
                        ? found.silentCells().isEmpty()
                        : found.silentCells().contains(OTHER));
    }

    private void cutThePhonesFromTheOtherCell() {
        List<Address> phones = fans.stream().map(fan -> fan.phone.address()).toList();
        List<Address> servers = show.nodes(Role.VOICE, OTHER).stream()
                .map(node -> node.addressOf(Role.VOICE))
                .toList();
        show.cluster.world().setNetwork((from, to, _, arriveAfterNs) -> {
            if (!(phones.contains(from) && servers.contains(to)) && !(phones.contains(to) && servers.contains(from))) {
                arriveAfterNs.accept(MS);
            }
        });
    }
}
