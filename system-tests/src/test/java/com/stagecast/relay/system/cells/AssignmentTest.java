package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.cells.Show.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.fault.Fault.Kind;
import com.stagecast.relay.drill.fault.Injection;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.system.cells.Show.Fan;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an acknowledged join guarantees, through the real SDK, voice servers and directories. */
class AssignmentTest {
    private static final String ONE = "cell-1";
    private static final String TWO = "cell-2";
    private static final List<Kind> FAULTS =
            List.of(Kind.CRASH, Kind.PAUSE, Kind.LOSSY, Kind.DELAY, Kind.DEAF_TO_SERVERS, Kind.DISK_LOSS);

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    @Slow
    void leavesEachJoinWholeOrAbsentWhateverFailsInTheMiddle(long seed) {
        joinAndRestartAmidFaults(seed, false);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    @Slow
    void leavesEachRejoinByReceiptWholeOrAbsentWhateverFailsInTheMiddle(long seed) {
        joinAndRestartAmidFaults(seed, true);
    }

    private static void joinAndRestartAmidFaults(long seed, boolean withReceipts) {
        Show show = new Show(Scale.of(2, 3, 100), seed);
        SplittableRandom random = new SplittableRandom(seed);
        List<Fan> fans = new ArrayList<>();
        for (int round = 0; round < 5; round++) {
            fans.addAll(show.join(8, ONE));
            for (int i = 0; i < 4; i++) {
                Fan restarted = fans.remove(random.nextInt(fans.size()));
                restarted.phone.kill();
                fans.add(
                        withReceipts && restarted.seat() != null
                                ? restarted.restart(restarted.receiptOfTheSameDevice())
                                : show.join(restarted.name, ListenerOptions.DEFAULT.preferring(ONE)));
            }
            show.runFor(random.nextLong(8 * MS));
            List<Node> victims = random.nextBoolean()
                    ? show.leaders(ONE)
                    : List.of(show.nodes(Role.VOICE, ONE).get(random.nextInt(3)));
            Injection fault = show.inject(FAULTS.get(random.nextInt(FAULTS.size())), victims);
            show.runFor(random.nextLong(5 * SECOND));
            fault.undo().run();
            show.runFor(random.nextLong(2 * SECOND));
        }
        show.runFor(10 * SECOND);

        assertThat(fans).allMatch(Fan::hears);
        show.assertListsExactly(fans);
        assertThat(show.total(Role.VOICE, "listeners") + show.total(Role.VOICE, "joining"))
                .isEqualTo(fans.size());
    }

    @Test
    void keepsAssignmentsThroughAPowerCutOfTheWholeCell() {
        Show show = new Show(Scale.of(1, 2, 100), 1);
        Fan fan = show.seat(1, ONE).getFirst();
        fan.phone.kill();
        Injection cut = show.inject(Kind.POWER_LOSS, show.nodes(ONE));
        show.runFor(70 * SECOND);
        cut.undo().run();
        show.runFor(5 * SECOND);

        assertThat(show.cluster.ok(new Read.GetAssignment(ROOM, fan.name)))
                .isEqualTo(new Read.Assignment(fan.name, ONE, fan.seat().generation(), "", List.of(), List.of()));
    }

    @Test
    void learnsOfAFailoverThatHappenedWhileItWasDown() {
        Show show = new Show(Scale.of(1, 3, 100), 1);
        List<Fan> fans = show.seat(30, ONE);
        Injection outage = show.inject(Kind.CRASH, show.nodes(Role.DIRECTORY, ONE));
        show.inject(
                Kind.DESTROY,
                List.of(show.cluster.node(fans.getFirst().seat().server()).node()));
        show.runFor(15 * SECOND);
        assertThat(fans).allMatch(Fan::hears);

        outage.undo().run();
        show.runFor(6 * SECOND);
        show.assertListsExactly(fans);
    }

    @Test
    void sendsJoinsToAnotherCellWhileADirectoryHasNoMajority() {
        Show show = new Show(Scale.of(2, 2, 100), 1);
        List<Fan> seated = show.seat(10, ONE);
        show.inject(Kind.CRASH, show.nodes(Role.DIRECTORY, ONE));
        List<Fan> caught = show.join(10, ONE);
        show.runFor(4 * SECOND);
        List<Fan> later = show.join(10, ONE);
        show.runFor(300 * MS);

        assertThat(List.of(caught, later))
                .allSatisfy(fans -> assertThat(fans)
                        .allMatch(fan -> fan.hears() && fan.seat().cell().equals(TWO)));
        assertThat(seated).allMatch(fan -> fan.machine.stats().longestGapNs() < 100 * MS);
    }

    @Test
    void sendsJoinsToAnotherCellWhileADirectoryLeadsButCommitsNothing() {
        Show show = new Show(Scale.of(2, 2, 100), 1);
        Conditions hung = new Conditions(0, 0, 0, false, false, false, Set.of(), 0, 30 * SECOND);
        show.nodes(Role.DIRECTORY, ONE).forEach(member -> show.cluster.fleet().impose(member, hung));
        show.runFor(8 * SECOND);
        List<Fan> fans = show.join(10, ONE);
        show.runFor(300 * MS);

        assertThat(show.leaders(ONE)).isNotEmpty();
        assertThat(fans).allMatch(fan -> fan.hears() && fan.seat().cell().equals(TWO));

        show.nodes(Role.DIRECTORY, ONE).forEach(member -> show.cluster.fleet().impose(member, Conditions.NONE));
        show.runFor(30 * SECOND);
        assertThat(show.seat(10, ONE)).allMatch(fan -> fan.seat().cell().equals(ONE));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void givesTheSeatToTheLaterDeviceEvenIfTheEarlierMetAFastClock(boolean everyClock) {
        Show show = new Show(Scale.of(1, 3, 100), 1);
        List<Fan> earlier = show.withFastClocks(everyClock, ONE, () -> show.seat(80, ONE));
        if (!everyClock) {
            show.stepServersClocks(ONE, -30_000);
        }
        List<Fan> later = earlier.stream()
                .map(fan -> show.join(fan.name, ListenerOptions.DEFAULT))
                .toList();
        show.runFor(2 * SECOND);

        assertThat(earlier)
                .allMatch(fan -> fan.machine.state() == ListenerState.ENDED && fan.machine.cause() == Cause.REPLACED);
        show.assertListsExactly(later);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void raisesTheGenerationInAnotherCellByTheReceiptAlone(boolean everyClock) {
        Show show = new Show(Scale.of(2, 2, 100), 1);
        Fan before =
                show.withFastClocks(everyClock, ONE, () -> show.seat(1, ONE).getFirst());
        before.phone.kill();
        Fan after = show.join(before.name, new ListenerOptions(TWO, before.machine.receipt()));
        show.runFor(SECOND);

        assertThat(after.seat().generation()).isGreaterThan(before.seat().generation());
        assertThat(show.cluster.ok(new Read.GetAssignment(ROOM, after.name)).cell())
                .isEqualTo(TWO);
    }

    @Test
    void goesBackToTheRealSeatWithinTenSecondsOfALaterJoinElsewhereThatWasAbandoned() {
        Show show = new Show(Scale.of(2, 2, 100), 1);
        Fan real = show.seat(1, ONE).getFirst();
        Fan abandoned = show.join(real.name, ListenerOptions.DEFAULT.preferring(TWO));
        assertThat(show.cluster.world().runUntil(() -> abandoned.seat() != null, SECOND))
                .isTrue();
        abandoned.phone.kill();
        show.runFor(10 * SECOND);

        assertThat(show.cluster.ok(new Read.GetAssignment(ROOM, real.name)).cell())
                .isEqualTo(ONE);
        assertThat(real.machine.stats().lost()).isZero();
        show.assertListsExactly(List.of(real));
    }

    @Test
    void listsNobodyTwiceFromTheMomentThatACutOffOrFrozenCellReturns() {
        for (Kind kind : List.of(Kind.CUT_FROM_OTHER_CELLS, Kind.PAUSE)) {
            Show show = new Show(Scale.of(3, 2, 100), 1);
            List<Fan> fans = show.seat(30, ONE);
            Injection fault = show.inject(kind, show.nodes(ONE));
            show.runFor(12 * SECOND);
            assertThat(fans).allMatch(fan -> fan.hears() && !fan.seat().cell().equals(ONE));

            fault.undo().run();
            for (int i = 0; i < 50; i++) {
                assertThat(show.cluster
                                .ok(new Read.ListListeners(ROOM, "", 100))
                                .listeners())
                        .hasSize(fans.size())
                        .noneMatch(listener -> listener.cell().equals(ONE));
                show.runFor(200 * MS);
            }
            show.assertListsExactly(fans);
        }
    }

    @Test
    void correctsItsCountsWithinTenSecondsOfAMassExitAndThenForgetsEverybody() {
        Show show = new Show(Scale.of(1, 3, 100), 1);
        List<Fan> fans = show.seat(150, ONE);
        fans.subList(2, 150).forEach(fan -> fan.phone.kill());
        show.inject(Kind.DESTROY, List.of(show.nodes(Role.VOICE, ONE).getFirst()));
        show.runFor(10 * SECOND);
        show.assertListsExactly(fans.subList(0, 2));

        show.runFor(50 * SECOND);
        assertThat(show.total(Role.DIRECTORY, "directory_assignments")).isEqualTo(3 * 150);
        show.runFor(21 * SECOND);
        assertThat(show.total(Role.DIRECTORY, "directory_assignments")).isEqualTo(3 * 2);

        show.cluster.ok(new Write.EndRoom(ROOM));
        show.runFor(2 * SECOND);
        assertThat(show.total(Role.DIRECTORY, "directory_assignments")).isZero();
        assertThat(show.nodes(Role.VOICE, ONE).subList(1, 3))
                .allMatch(node -> show.cluster.node(node.name()).counter("directory_claims") == 0);
    }
}
