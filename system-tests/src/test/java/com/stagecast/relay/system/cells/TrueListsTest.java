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
import com.stagecast.relay.system.cells.Show.Fan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** An answer has every listener whose join was acknowledged and nobody who is long gone, or names the cell as silent. */
class TrueListsTest {
    private static final String ONE = "cell-1";

    private final Show show = new Show(Scale.of(1, 3, 100), 1);
    private final List<Node> members = show.nodes(Role.DIRECTORY, ONE);

    @Test
    void aServerThatIsCutFromItsDirectoryKeepsItsListenersListed() {
        List<Fan> fans = show.seat(10, ONE);
        show.cut(show.serverOf(fans.getFirst()), members);
        show.runFor(80 * SECOND);

        assertThat(fans).allMatch(Fan::hears);
        show.assertListsExactly(fans);
        assertThat(counts().silentCells()).containsExactly(ONE);
    }

    @Test
    void aDirectoryThatIsCutFromItsWholeCellForgetsNobodyAndOwnsUpUntilAllAreListedAgain() {
        List<Fan> fans = show.seat(60, ONE);
        List<Node> others = new ArrayList<>(show.nodes(ONE));
        others.removeAll(members);
        members.forEach(member -> show.cut(member, others));
        show.runFor(80 * SECOND);

        assertThat(fans).allMatch(Fan::hears).allSatisfy(this::assertAssigned);

        members.forEach(member -> show.cut(member, List.of()));
        assertCountedOrSilentFor(3 * SECOND, fans.size());
        show.assertListsExactly(fans);
        assertThat(counts().silentCells()).isEmpty();
    }

    @Test
    void aListenerKeepsItsAssignmentWhenItFailsOverToAServerThatIsCutOff() {
        Fan fan = show.seat(1, ONE).getFirst();
        show.cut(show.cluster.node(fan.machine.standby()).node(), members);
        show.inject(Kind.DESTROY, List.of(show.serverOf(fan)));
        show.runFor(80 * SECOND);

        assertThat(fan.hears()).isTrue();
        assertAssigned(fan);
    }

    @Test
    void aListenerThatStandsStillLosesItsSeatButNotItsAssignment() {
        Fan fan = show.seat(1, ONE).getFirst();
        fan.phone.pause();
        show.runFor(14 * SECOND);
        assertThat(counts().listeners()).isZero();
        assertAssigned(fan);

        fan.phone.resume();
        show.runFor(2 * SECOND);
        show.assertListsExactly(List.of(fan));
    }

    @Test
    void aLeaderThatHasBeenReplacedAnswersNothing() {
        List<Fan> fans = new ArrayList<>(show.seat(1, ONE));
        Node deposed = show.leaders(ONE).getFirst();
        show.cut(
                deposed,
                members.stream().filter(member -> !member.equals(deposed)).toList());
        for (int i = 0; i < 100; i++) {
            fans.addAll(show.join(1, ONE));
            show.runFor(20 * MS);
            long acknowledged = fans.stream().filter(fan -> fan.seat() != null).count();
            Read.Counts counts = counts();
            assertThat(counts.listeners() >= acknowledged
                            || !counts.silentCells().isEmpty())
                    .as("%s after %d joins", counts, acknowledged)
                    .isTrue();
        }
    }

    @Test
    void aCellThatComesBackDoesNotVouchForTheListenersOfAServerThatHasNot() {
        List<Fan> fans = show.seat(20, ONE);
        Node theirs = show.serverOf(fans.getFirst());
        show.inject(Kind.DESTROY, List.of(theirs));
        Injection outage = show.inject(
                Kind.POWER_LOSS,
                show.nodes(ONE).stream().filter(node -> !node.equals(theirs)).toList());
        fans.forEach(fan -> fan.phone.kill());
        show.runFor(15 * SECOND);
        outage.undo().run();

        assertCountedOrSilentFor(8 * SECOND, 0);
        assertThat(counts().silentCells()).isEmpty();
    }

    @Test
    void aHostThatIsCutFromItsCellWithItsBridgeIsNotTakenForDeadUntilItIs() {
        List<Fan> fans = show.seat(10, ONE);
        List<Node> host = List.of(
                show.serverOf(fans.getFirst()), show.nodes(Role.BRIDGE, ONE).getFirst());
        List<Node> rest =
                show.nodes(ONE).stream().filter(node -> !host.contains(node)).toList();
        host.forEach(node -> show.cut(node, rest));

        assertCountedOrSilentFor(8 * SECOND, fans.size());
        assertThat(fans).allMatch(Fan::hears);

        show.inject(Kind.DESTROY, host);
        show.runFor(6 * SECOND);
        show.assertListsExactly(fans);
        assertThat(counts().silentCells()).isEmpty();
    }

    @Test
    void itsListenersAreStillCounted() {
        List<Fan> fans = show.seat(10, ONE);
        List<Node> host = List.of(
                show.serverOf(fans.getFirst()), show.nodes(Role.BRIDGE, ONE).getFirst());
        List<Node> rest =
                show.nodes(ONE).stream().filter(node -> !host.contains(node)).toList();
        host.forEach(node -> show.cut(node, rest));
        show.runFor(12 * SECOND);

        assertThat(counts().listeners()).as("those who are counted").isEqualTo(fans.size());
        assertThat(counts().silentCells()).containsExactly(ONE);
    }

    @Test
    void theDepartedAreForgottenOnceAHostWithABridgeIsDeadButNotWhileItPlaysOn() {
        Fan fan = show.seat(1, ONE).getFirst();
        List<Node> host =
                List.of(show.serverOf(fan), show.nodes(Role.BRIDGE, ONE).getFirst());
        List<Node> rest =
                show.nodes(ONE).stream().filter(node -> !host.contains(node)).toList();
        host.forEach(node -> show.cut(node, rest));
        show.runFor(80 * SECOND);
        assertThat(fan.hears()).isTrue();
        assertAssigned(fan);

        fan.phone.kill();
        show.inject(Kind.DESTROY, host);
        show.runFor(80 * SECOND);

        assertThat(members)
                .allSatisfy(
                        member -> assertThat(show.cluster.node(member.name()).counter("directory_assignments"))
                                .isZero());
    }

    @Test
    void aListenerStaysListedWhileItMovesToAServerThatCannotSaySo() {
        Fan fan = show.seat(1, ONE).getFirst();
        Node next = show.cluster.node(fan.machine.standby()).node();
        show.cluster.ok(new Write.Drain(Write.Target.NODE, fan.seat().server(), 30_000));
        assertThat(show.cluster.world().runUntil(() -> show.serverOf(fan).equals(next), 5 * SECOND))
                .isTrue();
        show.cut(next, members);

        assertCountedOrSilentFor(3 * SECOND, 1);
        assertThat(fan.hears()).isTrue();
    }

    @Test
    void listenersStayListedWhileTheyMoveThroughHeavyLoss() {
        List<Fan> fans = show.seat(60, ONE);
        Node theirs = show.serverOf(fans.getFirst());
        Conditions lossy = new Conditions(0.4, 0, 0, false, false, false, Set.of(), 0, 0);
        show.nodes(Role.VOICE, ONE).stream()
                .filter(server -> !server.equals(theirs))
                .forEach(server -> show.cluster.fleet().impose(server, lossy));
        show.cluster.ok(new Write.Drain(Write.Target.NODE, theirs.name(), 30_000));

        assertCountedOrSilentFor(6 * SECOND, fans.size());
        assertThat(fans).filteredOn(fan -> !show.serverOf(fan).equals(theirs)).hasSizeGreaterThan(fans.size() / 2);
    }

    private void assertAssigned(Fan fan) {
        assertThat(show.cluster.ok(new Read.GetAssignment(ROOM, fan.name)).generation())
                .isEqualTo(fan.seat().generation());
    }

    private void assertCountedOrSilentFor(long durationNs, int listeners) {
        long untilNs = show.cluster.world().nowNs() + durationNs;
        while (show.cluster.world().nowNs() < untilNs) {
            Read.Counts counts = counts();
            assertThat(counts.listeners() == listeners || !counts.silentCells().isEmpty())
                    .as("%s", counts)
                    .isTrue();
            show.runFor(5 * MS);
        }
    }

    private Read.Counts counts() {
        return show.cluster.ok(new Read.GetCounts(ROOM));
    }
}
