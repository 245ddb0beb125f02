package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.cells.Show.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Fault.Kind;
import com.stagecast.relay.drill.fault.Injection;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.system.cells.Show.Fan;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A roster that is kept by the documented recipe comes to equal the list, or is told that it has missed something. */
class PresenceTest {
    private static final String ONE = "cell-1";
    private static final String TWO = "cell-2";
    private static final List<Kind> FAULTS = List.of(
            Kind.CRASH,
            Kind.PAUSE,
            Kind.LOSSY,
            Kind.CUT_FROM_BROKERS,
            Kind.CUT_FROM_REGISTRY,
            Kind.CUT_FROM_VOICE_SERVERS);

    private Show show;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 8));
    }

    @Test
    void keepsSomebodyWhoseNewerDeviceLeavesAnotherCellUntilTheOlderLeavesToo() {
        show = new Show(Scale.of(2, 2, 100), 1);
        Roster prompt = new Roster(show);
        Roster slow = new Roster(show);
        Fan older = seat("ann", ONE);
        Fan newer = seat("ann", TWO);
        Roster late = new Roster(show);
        newer.leave();
        show.runFor(SECOND);
        assertAllHave(List.of(prompt, late), "ann");

        show.runFor(80 * SECOND);
        assertAllHave(List.of(prompt, slow, late), "ann");
        show.assertListsExactly(List.of(older));

        older.leave();
        show.runFor(SECOND);
        assertAllHave(List.of(prompt, slow, late));
        assertThat(prompt.restarts + slow.restarts + late.restarts).isZero();
    }

    @Test
    void keepsThemAlsoForAReaderThatBeganAfterTheOlderWasFirstReportedAgain() {
        show = new Show(Scale.of(2, 2, 100), 1);
        Roster early = new Roster(show);
        seat("ann", ONE);
        Fan newer = seat("ann", TWO);
        newer.phone.pause();
        show.runFor(9 * SECOND);
        early.poll();
        newer.phone.resume();
        show.runFor(2 * SECOND);
        Roster late = new Roster(show);
        newer.leave();
        show.runFor(SECOND);

        assertAllHave(List.of(late, early), "ann");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takesInSomebodyWhoHasLeftACellWithAFastClock(boolean everyClock) {
        show = new Show(Scale.of(2, 2, 100), 1);
        List<Roster> roster = List.of(seeAnnLeaveACellWithAFastClock(everyClock));

        Fan back = seat("ann", ONE);
        assertAllHave(roster, "ann");
        back.leave();
        show.runFor(SECOND);
        assertAllHave(roster);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takesThemInEvenIfItsReaderThenPausesForOverAMinute(boolean everyClock) {
        show = new Show(Scale.of(2, 2, 100), 1);
        Roster roster = seeAnnLeaveACellWithAFastClock(everyClock);

        seat("ann", ONE);
        show.runFor(80 * SECOND);
        roster.poll();
        assertThat(roster.present()).as("the roster after the pause").containsExactly("ann");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void takesInAPhoneThatIsBackAfterItsCellHasForgottenALaterDevice(int cells) {
        show = new Show(Scale.of(cells, 2, 100), 1);
        List<Roster> roster = List.of(new Roster(show));
        Fan phone = seat("ann", ONE);
        phone.phone.pause();
        show.runFor(10 * SECOND);
        seat("ann", ONE).leave();
        show.runFor(75 * SECOND);
        assertAllHave(roster);

        phone.phone.resume();
        show.runFor(3 * SECOND);
        show.assertListsExactly(List.of(phone));
        assertAllHave(roster, "ann");

        phone.leave();
        show.runFor(SECOND);
        assertAllHave(roster);
        assertThat(roster.getFirst().restarts).isZero();
    }

    @Test
    void beginsAndGoesOnWhileAnotherCellIsDead() {
        show = new Show(Scale.of(2, 2, 100), 1);
        Fan ann = seat("ann", ONE);
        Injection outage = show.inject(Kind.CRASH, show.nodes(TWO));
        show.runFor(2 * SECOND);
        List<Roster> roster = List.of(new Roster(show));
        assertAllHave(roster, "ann");

        seat("bob", ONE);
        ann.leave();
        show.runFor(SECOND);
        assertAllHave(roster, "bob");
        assertThat(roster.getFirst().restarts).isZero();

        outage.undo().run();
        show.runFor(5 * SECOND);
        seat("cat", TWO);
        assertAllHave(roster, "bob", "cat");
    }

    @Test
    void keepsThoseWhoCalledOffAMoveToAnotherCell() {
        show = new Show(Scale.of(2, 2, 200), 1);
        Roster roster = new Roster(show);
        List<Fan> fans = show.seat(150, ONE);
        show.inject(Kind.SLOW_DISK, show.nodes(Role.DIRECTORY, TWO));
        Injection blip = show.inject(Kind.CUT_FROM_BROKERS, show.nodes(ONE));
        show.runFor(2200 * MS);
        blip.undo().run();
        show.runFor(10 * SECOND);

        assertAllHave(List.of(roster), fans.stream().map(fan -> fan.name).toArray(String[]::new));
    }

    @Test
    void saysWhatAQuietDirectoryHasLostInARestart() {
        show = new Show(Scale.of(1, 2, 100), 1);
        Roster away = new Roster(show);
        seat("ann", ONE);
        for (int i = 0; i < 100; i++) { // fills the log, so that every member takes a snapshot after the join
            show.cluster.ok(new Read.GetAssignment(ROOM, "ann"));
        }
        Injection outage = show.inject(Kind.CRASH, show.nodes(Role.DIRECTORY, ONE));
        Roster begunMeanwhile = new Roster(show);
        outage.undo().run();
        show.runFor(3 * SECOND);

        assertAllHave(List.of(away, begunMeanwhile), "ann");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    @Slow
    void listsAndRostersStayTrueUnderRandomFaults(long seed) {
        show = new Show(Scale.of(3, 3, 100), seed);
        SplittableRandom random = new SplittableRandom(seed);
        List<Fan> fans = new ArrayList<>();
        List<Roster> rosters = new ArrayList<>();
        for (int round = 0; round < 6; round++) {
            Runnable heal = harm(random);
            for (int step = random.nextInt(4, 24); step > 0; step--) {
                comeAndGo(fans, random);
                show.runFor(random.nextLong(400 * MS));
                assertListed(fans);
                rosters.stream().filter(_ -> random.nextInt(4) == 0).forEach(Roster::poll);
            }
            rosters.add(new Roster(show));
            rosters.getLast().poll();
            heal.run();
            for (int step = 0; step < 10; step++) {
                show.runFor(random.nextLong(400 * MS));
                assertListed(fans);
            }
        }
        show.runFor(12 * SECOND);

        String[] hearing =
                fans.stream().filter(Fan::hears).map(fan -> fan.name).distinct().toArray(String[]::new);
        show.assertListsExactly(fans.stream().filter(Fan::hears).toList());
        assertThat(list().silentCells()).isEmpty();
        assertAllHave(rosters, hearing);
        List<List<String>> seats = list().listeners().stream()
                .map(seat -> List.of(seat.participant(), seat.cell()))
                .toList();
        assertThat(rosters).allSatisfy(roster -> assertThat(roster.seats()).hasSameElementsAs(seats));

        fans.forEach(Fan::leave);
        show.runFor(2 * SECOND);
        assertAllHave(rosters);
    }

    private Roster seeAnnLeaveACellWithAFastClock(boolean everyClock) {
        Roster roster = show.withFastClocks(everyClock, TWO, () -> {
            Roster reader = new Roster(show);
            seat("ann", TWO).leave();
            show.runFor(SECOND);
            return reader;
        });
        assertAllHave(List.of(roster));
        return roster;
    }

    private Runnable harm(SplittableRandom random) {
        String cell = Layout.cellName(random.nextInt(3));
        List<Node> members = show.nodes(Role.DIRECTORY, cell);
        List<Node> servers = show.nodes(Role.VOICE, cell);
        List<Node> victims = List.of(members, show.leaders(cell), servers, servers.subList(0, 1), show.nodes(cell))
                .get(random.nextInt(5));
        Kind kind = random.nextInt(4) > 0 ? FAULTS.get(random.nextInt(FAULTS.size())) : null;
        if (kind != null) {
            return show.inject(kind, victims).undo();
        }
        victims.forEach(victim -> show.cut(
                victim, members.stream().filter(each -> !each.equals(victim)).toList()));
        return () -> victims.forEach(victim -> show.cut(victim, List.of()));
    }

    /** There are few names, so most joins are of a second device. */
    private void comeAndGo(List<Fan> fans, SplittableRandom random) {
        for (int i = 0; i < 2; i++) {
            String cell = Layout.cellName(random.nextInt(3));
            fans.add(show.join("fan-" + random.nextInt(40), ListenerOptions.DEFAULT.preferring(cell)));
        }
        Fan leaver = fans.remove(random.nextInt(fans.size()));
        show.cluster.world().after(random.nextLong(20 * MS), random.nextBoolean() ? leaver::leave : leaver.phone::kill);
    }

    private void assertListed(List<Fan> fans) {
        List<Map.Entry<Fan, Seating>> before = fans.stream()
                .filter(Fan::hears)
                .map(fan -> Map.entry(fan, fan.seat()))
                .toList();
        Read.ListenerPage page = list();
        List<String> listed =
                page.listeners().stream().map(Read.Listener::participant).toList();
        for (Map.Entry<Fan, Seating> each : before) {
            Fan fan = each.getKey();
            Seating seat = each.getValue();
            boolean stayed = fan.hears() && fan.machine.state() != ListenerState.ENDED && seat.equals(fan.seat());
            if (stayed && !page.silentCells().contains(seat.cell())) {
                assertThat(listed.contains(fan.name))
                        .as("%s at %s is listed", fan, seat)
                        .isTrue();
            }
        }
    }

    private Read.ListenerPage list() {
        return show.cluster.ok(new Read.ListListeners(ROOM, "", 200));
    }

    private Fan seat(String name, String cell) {
        Fan fan = show.join(name, ListenerOptions.DEFAULT.preferring(cell));
        show.runFor(SECOND);
        assertThat(fan.seat().cell()).isEqualTo(cell);
        return fan;
    }

    private static void assertAllHave(List<Roster> rosters, String... names) {
        for (Roster roster : rosters) {
            roster.poll();
            assertThat(roster.present()).containsExactlyInAnyOrder(names);
            assertThat(roster.presentByGeneration()).containsExactlyInAnyOrder(names);
        }
    }
}
