package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.cells.Show.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.fault.Fault.Kind;
import com.stagecast.relay.drill.fault.Injection;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.system.cells.Show.Fan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the directory does without its log: rejoins by receipt, and the seats that a new leader learns afresh. */
class SeatsInMemoryTest {
    private static final String ONE = "cell-1";

    private final Show show = new Show(Scale.of(1, 3, 100), 1);
    private final List<Node> members = show.nodes(Role.DIRECTORY, ONE);
    private final List<Fan> fans = new ArrayList<>(show.seat(30, ONE));

    @Test
    void aRejoinByReceiptIsAcknowledgedWhileNoDiskAnswersAndIsNotLostInAPowerCut() {
        fans.set(0, restart(fans.getFirst()));
        show.runFor(SECOND);
        impose(new Conditions(0, 0, 0, false, false, false, Set.of(), 0, 2 * SECOND));

        fans.replaceAll(SeatsInMemoryTest::restart);
        show.runFor(200 * MS);
        assertThat(fans).allMatch(Fan::hears);

        fans.forEach(fan -> fan.phone.kill());
        Injection cut = show.inject(Kind.POWER_LOSS, show.nodes(ONE));
        impose(Conditions.NONE);
        cut.undo().run();
        show.runFor(5 * SECOND);
        assertThat(fans)
                .allSatisfy(fan -> assertThat(show.cluster
                                .ok(new Read.GetAssignment(ROOM, fan.name))
                                .generation())
                        .isGreaterThanOrEqualTo(fan.seat().generation()));
    }

    @Test
    void aRejoinWaitsForACommitIfItsAssignmentHasBeenForgotten() {
        fans.set(0, restart(fans.getFirst()));
        fans.getLast().phone.kill();
        show.runFor(90 * SECOND);
        impose(new Conditions(0, 0, 0, false, false, false, Set.of(), 0, SECOND));

        Fan back = restart(fans.getLast());
        show.runFor(500 * MS);
        assertThat(back.seat()).isNull();
        show.runFor(3 * SECOND);
        assertThat(back.hears()).isTrue();
    }

    @Test
    void anAppThatSavedAnEarlierReceiptStillGoesAboveItsLastSession() {
        Fan fan = fans.removeLast();
        byte[] saved = fan.receiptOfTheSameDevice();
        for (int restarts = 0; restarts < 3; restarts++) {
            long before = fan.seat().generation();
            fan.leave();
            show.runFor(SECOND);

            fan = fan.restart(saved);
            show.runFor(SECOND);

            assertThat(fan.hears()).isTrue();
            assertThat(fan.seat().generation()).isGreaterThan(before);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterAnElectionEveryCountIsRightOrNamesTheCell(boolean aServerDiesToo) {
        Roster roster = new Roster(show);
        show.inject(Kind.CRASH, show.leaders(ONE));
        if (aServerDiesToo) {
            show.inject(Kind.CRASH, List.of(show.serverOf(fans.getFirst())));
        }

        List<List<Answer<Read.Counts>>> calls = new ArrayList<>();
        for (int i = 0; i < 2000; i++) {
            calls.add(show.send(show.cluster.nodes(Role.REGISTRY).getFirst(), "", new Read.GetCounts(ROOM)));
            show.runFor(2 * MS);
        }
        show.runFor(SECOND);

        List<Read.Counts> counts = calls.stream()
                .map(call -> ((Answer.Ok<Read.Counts>) call.getFirst()).value())
                .toList();
        assertThat(counts)
                .allMatch(count ->
                        count.listeners() == fans.size() || count.silentCells().contains(ONE));
        assertThat(counts.getLast().silentCells()).isEmpty();
        show.assertListsExactly(fans);
        roster.poll();
        assertThat(roster.present()).hasSameSizeAs(fans);
        assertThat(roster.restarts).isOne();
    }

    @Test
    void aNewLeaderDoesNotVouchForItsListWhileADeadServersListenersHearFromTheirStandbys() {
        List<Address> phones = fans.stream().map(fan -> fan.phone.address()).toList();
        show.cluster.world().setNetwork((from, _, _, arriveAfterNs) -> {
            if (!phones.contains(from)) {
                arriveAfterNs.accept(MS / 10);
            }
        });
        show.inject(Kind.CRASH, List.of(show.leaders(ONE).getFirst(), show.serverOf(fans.getFirst())));
        show.runFor(2 * SECOND);

        assertThat(fans.getFirst().hears()).isTrue();
        assertThat(show.cluster.ok(new Read.GetCounts(ROOM)).silentCells()).containsExactly(ONE);
    }

    @Test
    void aDeposedLeaderTakesNoServerBackAndDropsItsSeatsOnceItKnows() {
        Node deposed = show.leaders(ONE).getFirst();
        Injection pause = show.inject(Kind.PAUSE, List.of(deposed));
        show.runFor(3 * SECOND);
        String cursor = show.cluster.ok(new Read.ListPresence(ROOM, "")).cursor();

        show.cut(deposed, members);
        pause.undo().run();
        show.runFor(2 * SECOND);
        show.cut(deposed, List.of());
        show.runFor(2 * SECOND);

        assertThat(show.cluster.ok(new Read.ListPresence(ROOM, cursor)))
                .isEqualTo(new Read.PresencePage(List.of(), cursor, false, List.of()));
        assertThat(show.total(Role.DIRECTORY, "directory_listed")).isEqualTo(fans.size());
    }

    @Test
    void aNewLeaderDoesNotVouchForItsListWhileAServerCannotHearIt() {
        Address deaf = show.serverOf(fans.getFirst()).addressOf(Role.VOICE);
        List<Address> directory =
                members.stream().map(member -> member.addressOf(Role.DIRECTORY)).toList();
        show.inject(Kind.CRASH, show.leaders(ONE));
        show.cluster.world().setNetwork((from, to, _, arriveAfterNs) -> {
            if (!to.equals(deaf) || !directory.contains(from)) {
                arriveAfterNs.accept(MS / 10);
            }
        });

        for (int i = 0; i < 800; i++) {
            assertThat(show.cluster.ok(new Read.GetCounts(ROOM)).silentCells()).containsExactly(ONE);
            show.runFor(100 * MS);
        }
        assertThat(fans)
                .allMatch(fan ->
                        show.cluster.ok(new Read.GetAssignment(ROOM, fan.name)).generation()
                                == fan.seat().generation());
    }

    private static Fan restart(Fan fan) {
        return fan.restart(fan.receiptOfTheSameDevice());
    }

    private void impose(Conditions conditions) {
        members.forEach(member -> show.cluster.fleet().impose(member, conditions));
    }
}
