package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.system.cells.Show.Fan;
import com.stagecast.relay.testing.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A listener who comes back in time has its seat, one whose seat was given away waits, and a failover is never refused. */
class CapThroughFaultsTest {
    private static final String LOUNGE = "lounge";
    private static final String ONE = "cell-1";
    private static final String TWO = "cell-2";

    private final Show show = new Show(Scale.of(2, 3, 100), 1);
    private final SimCluster cluster = show.cluster;
    private final List<Node> registry = show.nodes(Role.REGISTRY, "");

    @Test
    void aRoomFillsThroughAnElectionWhileTheRegistryIsAway() {
        create(10);
        List<Fan> fans = new ArrayList<>(join(2, ONE, 3));
        kill(registry);
        kill(show.leaders(ONE));
        show.runFor(2 * SECOND);
        fans.addAll(show.join(8, LOUNGE, ONE));
        fans.addAll(join(8, TWO, 12));

        assertThat(seated(fans)).hasSize(10).containsAll(fans.subList(0, 2));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 300})
    void aFullRoomKeepsItsListenersThroughAQuickRestartOfTheirServer(int downMs) {
        create(12);
        List<Fan> fans = join(12, ONE, 5);
        Node server = cluster.node(fans.getFirst().seat().server()).node();

        kill(List.of(server));
        show.runFor(downMs * Timing.MS);
        cluster.fleet().start(server);
        fans.forEach(fan -> fan.phone.pause()); // so that they are as slow to move as far ones
        List<Fan> newcomers = new ArrayList<>();
        for (int n = 0; n < 30; n++) {
            newcomers.addAll(show.join(1, LOUNGE, ONE));
            show.runFor(30 * Timing.MS);
        }
        fans.forEach(fan -> fan.phone.resume());
        show.runFor(15 * SECOND);

        assertThat(seated(newcomers)).isEmpty();
        assertThat(seated(fans)).isEqualTo(fans);
    }

    /** Those who are back first must not leave their seats to another room while the rest are awaited. */
    @Test
    void alsoInACellThatIsSoldOut() {
        Show small = new Show(Scale.of(1, 3, 6), 1);
        small.cluster.ok(new Write.CreateRoom(LOUNGE).withLimits(0, 18));
        small.runFor(SECOND);
        List<Fan> fans = small.join(18, LOUNGE, ONE);
        small.runFor(8 * SECOND);
        assertThat(seated(fans)).isEqualTo(fans);
        String name = fans.getFirst().seat().server();
        List<Fan> displaced =
                fans.stream().filter(fan -> fan.seat().server().equals(name)).toList();
        Node server = small.cluster.node(name).node();

        displaced.forEach(fan -> fan.phone.pause());
        small.cluster.fleet().kill(server);
        small.cluster.fleet().start(server);
        List<Fan> newcomers = new ArrayList<>();
        for (Fan fan : displaced) {
            for (int n = 0; n < 10; n++) {
                newcomers.addAll(small.join(1, ONE));
                small.runFor(30 * Timing.MS);
            }
            fan.phone.resume();
        }
        small.runFor(15 * SECOND);

        assertThat(seated(newcomers)).isEmpty();
        assertThat(seated(fans)).isEqualTo(fans);
    }

    /** Its former server still claims it at the restart, and lets it go before a third has it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alsoOneWhoHadOnlyJustMovedToThatServer(boolean isCapped) {
        Show small = new Show(Scale.of(1, 3, isCapped ? 100 : 2), 1);
        small.cluster.ok(new Write.CreateRoom(LOUNGE).withLimits(0, isCapped ? 6 : 0));
        small.runFor(SECOND);
        List<Fan> fans = small.join(6, LOUNGE, ONE);
        small.runFor(8 * SECOND);
        assertThat(seated(fans)).isEqualTo(fans);
        Fan mover = fans.getFirst();
        Node first = small.serverOf(mover);
        small.cluster.ok(new Write.Drain(Write.Target.NODE, first.name(), 30_000, true));
        assertThat(small.cluster.world().runUntil(() -> !small.serverOf(mover).equals(first), 20 * SECOND))
                .isTrue();
        small.cluster.ok(new Write.CancelDrain(Write.Target.NODE, first.name()));
        small.runFor(300 * Timing.MS);

        mover.phone.pause();
        small.cluster.fleet().kill(small.serverOf(mover));
        small.cluster.fleet().start(small.serverOf(mover));
        small.runFor(500 * Timing.MS);
        mover.phone.resume();
        small.runFor(Timing.MS); // enough to say goodbye to the first
        mover.phone.pause();
        List<Fan> newcomers = new ArrayList<>();
        for (int n = 0; n < 30; n++) {
            newcomers.addAll(small.join(1, LOUNGE, ONE));
            small.runFor(30 * Timing.MS);
        }
        mover.phone.resume();
        small.runFor(15 * SECOND);

        assertThat(seated(newcomers)).isEmpty();
        assertThat(seated(fans)).isEqualTo(fans);
    }

    @Test
    void aNewLeaderDoesNotFillSeatsThatTheLastGaveBack() {
        create(10);
        List<Fan> fans = new ArrayList<>(join(9, TWO, 3));
        kill(registry);
        kill(show.leaders(ONE));
        fans.addAll(join(8, ONE, 12));

        assertThat(seated(fans)).hasSizeBetween(9, 10);
    }

    @Test
    void norSeatsThatTheLastCouldNotRecordAsGivenBack() {
        create(10);
        Node leader = show.leaders(ONE).getFirst();
        List<Node> followers = show.nodes(Role.DIRECTORY, ONE).stream()
                .filter(member -> !member.equals(leader))
                .toList();
        followers.forEach(member -> show.cut(member, registry));
        show.cut(leader, followers);
        List<Fan> fans = new ArrayList<>(join(10, TWO, 3));
        fans.addAll(join(8, ONE, 12));

        assertThat(seated(fans)).hasSize(10);
    }

    @Test
    void aCellThatRestartsDoesNotFillAShareThatWasGivenAwayMeanwhile() {
        create(6);
        kill(show.nodes(ONE));
        List<Fan> fans = new ArrayList<>(join(6, TWO, 20));
        assertThat(seated(fans)).hasSize(6);

        for (Node node : show.nodes(ONE)) {
            cluster.fleet().start(node);
        }
        show.nodes(Role.DIRECTORY, ONE).forEach(member -> show.cut(member, registry));
        fans.addAll(join(3, ONE, 15));

        assertThat(seated(fans)).hasSize(6);
    }

    @Test
    void aTicketWhoseSeatWentToAnotherCellWaitsThoughTheRegistryIsAway() {
        create(4);
        List<Fan> first = join(4, ONE, 3);
        first.forEach(fan -> fan.phone.pause());
        show.runFor(12 * SECOND);
        List<Fan> second = join(4, TWO, 5);
        kill(registry);
        first.forEach(fan -> fan.phone.resume());
        show.runFor(15 * SECOND);

        assertThat(seated(first)).isEmpty();
        assertThat(seated(second)).isEqualTo(second);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTicketWhoseSeatNobodyTookKeepsItThoughNobodyCanSaySo(boolean registryReturns) {
        create(40);
        List<Fan> fans = join(4, ONE, 3);
        fans.forEach(fan -> fan.phone.pause());
        kill(show.nodes(Role.DIRECTORY, TWO));
        kill(registry);
        kill(show.nodes(Role.DIRECTORY, ONE));
        show.runFor(9 * SECOND);
        fans.forEach(fan -> fan.phone.resume());
        show.runFor(3 * SECOND);
        show.nodes(Role.DIRECTORY, ONE).forEach(cluster.fleet()::start);
        if (registryReturns) {
            registry.forEach(cluster.fleet()::start);
        }
        show.runFor(15 * SECOND);

        assertThat(seated(fans)).isEqualTo(fans).allMatch(fan -> fan.refusals == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCellThatWasEmptiedWithNoDirectoryKeepsNoShare(boolean isDrained) {
        create(6);
        List<Fan> first = join(2, ONE, 3);
        kill(show.nodes(Role.DIRECTORY, ONE));
        show.runFor(12 * SECOND);
        if (isDrained) {
            cluster.ok(new Write.Drain(Write.Target.CELL, ONE, 3000, true));
        } else {
            cluster.ok(new Write.AssignCells(LOUNGE, List.of(TWO)));
        }
        List<Fan> second = join(6, TWO, 20);

        assertThat(seated(first))
                .isEqualTo(first)
                .allMatch(fan -> fan.seat().cell().equals(TWO));
        assertThat(seated(second)).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesItFillItsOldShareIfItIsOpenedAgainWhileCutOff(boolean isDrained) {
        create(6);
        show.nodes(Role.DIRECTORY, ONE).forEach(member -> show.cut(member, registry));
        if (isDrained) {
            cluster.ok(new Write.Drain(Write.Target.CELL, ONE, 1000, true));
        } else {
            cluster.ok(new Write.AssignCells(LOUNGE, List.of(TWO)));
        }
        List<Fan> first = join(6, TWO, 18);
        assertThat(seated(first)).isEqualTo(first);
        if (isDrained) {
            cluster.ok(new Write.CancelDrain(Write.Target.CELL, ONE));
        } else {
            cluster.ok(new Write.AssignCells(LOUNGE, List.of(ONE, TWO)));
        }
        show.runFor(SECOND);

        assertThat(seated(join(3, ONE, 8))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aServerThatIsCutFromItsDirectoryClosesNoRoomThatHasSeats(boolean isOfOneCell, boolean leaderDies) {
        Fan bystander = show.seat(1, ONE).getFirst();
        show.cut(show.serverOf(bystander), show.nodes(Role.DIRECTORY, ONE));
        kill(leaderDies ? show.leaders(ONE) : List.of());
        show.runFor(5 * SECOND);
        cluster.ok(new Write.CreateRoom(LOUNGE, isOfOneCell ? List.of(ONE) : List.of(), RoomInfo.Handoff.BARRIER, "")
                .withLimits(0, 10));
        show.runFor(SECOND);
        List<Fan> fans = new ArrayList<>(join(4, ONE, 5));
        assertThat(seated(fans))
                .isEqualTo(fans)
                .allMatch(fan -> !isOfOneCell || fan.seat().cell().equals(ONE));

        fans.addAll(join(12, ONE, 10));
        assertThat(seated(fans)).hasSize(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesItKeepItsCellsShareFromGrowing(boolean areMovers) {
        create(20);
        List<Fan> first = join(14, ONE, 4);
        join(1, TWO, 2).forEach(Fan::leave);
        show.runFor(SECOND);
        show.cut(show.serverOf(show.seat(1, TWO).getFirst()), show.nodes(Role.DIRECTORY, TWO));
        first.stream().filter(_ -> !areMovers).forEach(Fan::leave);
        show.runFor(3 * SECOND);
        cluster.ok(new Write.Drain(Write.Target.CELL, ONE, 8000, true));
        List<Fan> fans = areMovers ? first : show.join(14, LOUNGE, TWO);
        show.runFor(12 * SECOND);

        assertThat(seated(fans))
                .isEqualTo(fans)
                .allMatch(fan -> fan.seat().cell().equals(TWO));
    }

    @Test
    void theSeatOfOneWhoMovesToSuchAServerIsNotGivenToAnotherCell() {
        create(2);
        Fan mover = join(1, ONE, 3).getFirst();
        Node standby = cluster.node(mover.machine.standby()).node();
        cluster.ok(new Write.Drain(Write.Target.NODE, mover.seat().server(), 30_000));
        assertThat(cluster.world().runUntil(() -> show.serverOf(mover).equals(standby), 5 * SECOND))
                .isTrue();
        show.cut(standby, show.nodes(Role.DIRECTORY, ONE));
        show.runFor(4 * SECOND);
        List<Fan> others = join(4, TWO, 10);

        assertThat(seated(List.of(mover))).hasSize(1);
        assertThat(seated(others)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thoseWhoWaitDoNotFillTheCellThatAFullRoomMovesToWhileItLacksTheRegistry(boolean isCutBefore) {
        cluster.ok(new Write.CreateRoom(LOUNGE, List.of(ONE), RoomInfo.Handoff.BARRIER, "").withLimits(0, 4));
        List<Fan> holders = join(4, ONE, 3);
        List<Fan> waiting = join(8, ONE, 3);
        holders.forEach(fan -> fan.phone.pause());
        List<Node> directory = show.nodes(Role.DIRECTORY, TWO);
        directory.forEach(member -> show.cut(member, isCutBefore ? registry : List.of()));
        cluster.ok(new Write.AssignCells(LOUNGE, List.of(TWO)));
        show.runFor(50 * Timing.MS);
        directory.forEach(member -> show.cut(member, registry));
        show.runFor(3 * SECOND);
        holders.forEach(fan -> fan.phone.resume());
        show.runFor(5 * SECOND);
        assertThat(seated(waiting)).isEmpty();

        directory.forEach(member -> show.cut(member, List.of()));
        show.runFor(15 * SECOND);
        assertThat(seated(waiting)).isEmpty();
        assertThat(seated(holders))
                .isEqualTo(holders)
                .allMatch(fan -> fan.seat().cell().equals(TWO));
    }

    /** The cell that it leaves is the last to speak to the new leader. */
    @Test
    void norWhileTheRegistryElects() {
        cluster.ok(new Write.CreateRoom(LOUNGE, List.of(ONE), RoomInfo.Handoff.BARRIER, "").withLimits(0, 4));
        List<Fan> holders = join(4, ONE, 3);
        List<Fan> waiting = join(8, ONE, 3);
        Node leader = cluster.node(cluster.ok(new Read.GetCluster()).leader()).node();
        holders.forEach(fan -> fan.phone.pause());
        cluster.ok(new Write.AssignCells(LOUNGE, List.of(TWO)));
        show.runFor(50 * Timing.MS);
        List<Node> directory = show.nodes(Role.DIRECTORY, ONE);
        directory.forEach(member -> show.cut(member, registry));
        kill(List.of(leader));
        cluster.ok(new Write.CreateRoom("shows-that-there-is-a-leader"));
        List<Fan> late = show.join(4, LOUNGE, TWO);
        show.runFor(800 * Timing.MS);
        directory.forEach(member -> show.cut(member, List.of()));
        holders.forEach(fan -> fan.phone.resume());
        show.runFor(15 * SECOND);

        assertThat(seated(Stream.concat(waiting.stream(), late.stream()).toList()))
                .isEmpty();
        assertThat(seated(holders))
                .isEqualTo(holders)
                .allMatch(fan -> fan.seat().cell().equals(TWO));
    }

    @Test
    void norIfThatCellWasCutOffBeforeTheRoomWasMade() {
        show.nodes(Role.DIRECTORY, TWO).forEach(member -> show.cut(member, registry));
        cluster.ok(new Write.CreateRoom(LOUNGE, List.of(ONE), RoomInfo.Handoff.BARRIER, "").withLimits(0, 4));
        List<Fan> fans = new ArrayList<>(join(4, ONE, 3));
        fans.forEach(fan -> fan.phone.pause());
        cluster.ok(new Write.AssignCells(LOUNGE, List.of(TWO)));
        fans.addAll(join(4, TWO, 2));
        fans.forEach(fan -> fan.phone.resume());
        show.runFor(8 * SECOND);

        assertThat(seated(fans)).as("those who hear").hasSize(4);
    }

    @Test
    void norIfThatCellWasCutOffWhileTheRoomLeftItAndCameBack() {
        cluster.ok(new Write.CreateRoom(LOUNGE, List.of(ONE), RoomInfo.Handoff.BARRIER, "").withLimits(0, 4));
        List<Fan> fans = new ArrayList<>(join(4, ONE, 3));
        show.nodes(Role.DIRECTORY, ONE).forEach(member -> show.cut(member, registry));
        cluster.ok(new Write.AssignCells(LOUNGE, List.of(TWO)));
        show.runFor(15 * SECOND);
        assertThat(fans).allMatch(fan -> fan.seat().cell().equals(TWO));
        fans.forEach(fan -> fan.phone.pause());
        cluster.ok(new Write.AssignCells(LOUNGE, List.of(ONE)));
        fans.addAll(join(4, ONE, 2));
        fans.forEach(fan -> fan.phone.resume());
        show.runFor(8 * SECOND);

        assertThat(seated(fans)).as("those who hear").hasSize(4);
    }

    @Test
    void norIfThatCellsWholeDirectoryRestartsInTheMoveAndThenLacksTheRegistry() {
        cluster.ok(new Write.CreateRoom(LOUNGE, List.of(ONE), RoomInfo.Handoff.BARRIER, "").withLimits(0, 4));
        List<Fan> fans = new ArrayList<>(join(4, ONE, 3));
        fans.forEach(fan -> fan.phone.pause());
        cluster.ok(new Write.AssignCells(LOUNGE, List.of(TWO)));
        show.runFor(50 * Timing.MS);
        List<Node> directory = show.nodes(Role.DIRECTORY, TWO);
        kill(directory);
        directory.forEach(cluster.fleet()::start);
        directory.forEach(member -> show.cut(member, registry));
        fans.addAll(join(4, TWO, 4));
        fans.forEach(fan -> fan.phone.resume());
        show.runFor(8 * SECOND);

        assertThat(seated(fans)).as("those who hear").hasSize(4);
    }

    @Test
    void norIfANewLeaderDoesNotHearTheFormerCellForSeconds() {
        cluster.ok(new Write.CreateRoom(LOUNGE, List.of(ONE), RoomInfo.Handoff.BARRIER, "").withLimits(0, 4));
        List<Fan> fans = new ArrayList<>(join(4, ONE, 3));
        Node leader = cluster.node(cluster.ok(new Read.GetCluster()).leader()).node();
        fans.forEach(fan -> fan.phone.pause());
        cluster.ok(new Write.AssignCells(LOUNGE, List.of(TWO)));
        show.runFor(50 * Timing.MS);
        List<Node> directory = show.nodes(Role.DIRECTORY, ONE);
        directory.forEach(member -> show.cut(member, registry));
        kill(List.of(leader));
        cluster.ok(new Write.CreateRoom("shows-that-there-is-a-leader"));
        fans.addAll(join(4, TWO, 4));
        directory.forEach(member -> show.cut(member, List.of()));
        fans.forEach(fan -> fan.phone.resume());
        show.runFor(8 * SECOND);

        assertThat(seated(fans)).as("those who hear").hasSize(4);
    }

    @Test
    void newcomersWhomACutOffCellRefusesTakeFreeSeatsInAnother() {
        create(4);
        show.nodes(Role.DIRECTORY, TWO).forEach(member -> show.cut(member, registry));
        List<Fan> fans = join(4, TWO, 15);

        assertThat(seated(fans)).as("those who prefer the cut cell").hasSize(4);
    }

    @Test
    void butOnceItHasMovedItNeedsNoRegistry() {
        cluster.ok(new Write.CreateRoom(LOUNGE, List.of(ONE), RoomInfo.Handoff.BARRIER, "").withLimits(0, 6));
        List<Fan> fans = new ArrayList<>(join(2, ONE, 3));
        cluster.ok(new Write.AssignCells(LOUNGE, List.of(TWO)));
        show.runFor(8 * SECOND);
        kill(registry);
        fans.addAll(join(6, TWO, 8));

        assertThat(seated(fans)).hasSize(6);
    }

    @Test
    void thoseWhoWaitDoNotPassForMoversFromACellThatHasNoDirectory() {
        cluster.ok(new Write.CreateRoom(LOUNGE, List.of(ONE), RoomInfo.Handoff.BARRIER, "").withLimits(0, 4));
        List<Fan> former = join(4, ONE, 3);
        former.forEach(fan -> fan.phone.pause());
        List<Fan> holders = join(4, ONE, 14);
        former.forEach(fan -> fan.phone.resume());
        show.runFor(5 * SECOND);
        kill(show.nodes(Role.DIRECTORY, ONE));
        show.runFor(3 * SECOND);

        holders.forEach(fan -> fan.phone.pause());
        cluster.ok(new Write.AssignCells(LOUNGE, List.of(TWO)));
        show.runFor(3 * SECOND);
        holders.forEach(fan -> fan.phone.resume());
        show.runFor(8 * SECOND);

        assertThat(seated(Stream.concat(former.stream(), holders.stream()).toList()))
                .as("those who keep their seats")
                .isEqualTo(holders);
    }

    @Test
    void aTicketWhoseSeatWasGivenAwayWaitsThoughItsCellHasNoDirectory() {
        cluster.ok(new Write.CreateRoom(LOUNGE, List.of(ONE), RoomInfo.Handoff.BARRIER, "").withLimits(0, 4));
        List<Fan> former = join(4, ONE, 3);
        former.forEach(fan -> fan.phone.pause());
        List<Fan> holders = join(4, ONE, 14);
        kill(show.nodes(Role.DIRECTORY, ONE));
        former.forEach(fan -> fan.phone.resume());
        show.runFor(8 * SECOND);

        assertThat(seated(holders)).isEqualTo(holders);
        assertThat(seated(former)).as("those who came back").isEmpty();
    }

    @Test
    void aTicketWhoseSeatWasGivenAwayWaitsThoughItsServerIsCutFromTheDirectory() {
        cluster.ok(new Write.CreateRoom(LOUNGE, List.of(ONE), RoomInfo.Handoff.BARRIER, "").withLimits(0, 4));
        List<Fan> former = join(4, ONE, 3);
        Node server = show.serverOf(former.getFirst());
        former.forEach(fan -> fan.phone.pause());
        List<Fan> holders = join(4, ONE, 14);
        show.cut(server, show.nodes(Role.DIRECTORY, ONE));
        former.forEach(fan -> fan.phone.resume());
        show.runFor(8 * SECOND);

        assertThat(seated(holders)).isEqualTo(holders);
        assertThat(seated(former)).as("those who came back").isEmpty();
    }

    /** Its servers have asked for no room, so they never miss their audio. */
    @Test
    void anIdleCellThatWasTakenForDeadDoesNotFillItsOldShareWhenOnlyItsAudioReturns() {
        create(6);
        List<Node> everybody = Stream.concat(registry.stream(), show.nodes(Role.BROKER, "").stream())
                .toList();
        show.nodes(ONE).forEach(node -> show.cut(node, everybody));
        List<Fan> fans = new ArrayList<>(join(6, TWO, 20));
        assertThat(seated(fans)).hasSize(6);

        show.nodes(ONE).forEach(node -> show.cut(node, registry));
        show.runFor(3 * SECOND);
        fans.addAll(join(3, ONE, 8));

        assertThat(seated(fans)).as("those who hear").hasSize(6);
    }

    @Test
    @KnownIssue("the last visitor")
    void visitorsDoNotUseUpARoomWhileAServerIsCutFromItsDirectory() {
        cluster.ok(new Write.CreateRoom(LOUNGE, List.of(ONE), RoomInfo.Handoff.BARRIER, "").withLimits(0, 4));
        show.cut(show.serverOf(show.seat(1, ONE).getFirst()), show.nodes(Role.DIRECTORY, ONE));
        show.runFor(5 * SECOND);
        List<Fan> visitors = join(4, ONE, 5);
        assertThat(seated(visitors)).isEqualTo(visitors);
        visitors.forEach(Fan::leave);

        assertThat(seated(join(1, ONE, 15))).as("the last visitor").hasSize(1);
    }

    @Test
    void aRoomTakesNewcomersAfterARestartOfItsWholeDirectoryWhileTheRegistryIsAway() {
        create(10);
        kill(registry);
        kill(show.nodes(Role.DIRECTORY, TWO));
        kill(show.nodes(Role.DIRECTORY, ONE));
        show.nodes(Role.DIRECTORY, ONE).forEach(cluster.fleet()::start);

        assertThat(seated(join(1, ONE, 10))).as("the newcomer").hasSize(1);
    }

    @Test
    @KnownIssue("the newcomer")
    void alsoIfOnlyAnotherCellsDirectoryReturns() {
        create(10);
        kill(registry);
        kill(show.nodes(Role.DIRECTORY, TWO));
        kill(show.nodes(Role.DIRECTORY, ONE));
        show.nodes(Role.DIRECTORY, TWO).forEach(cluster.fleet()::start);

        assertThat(seated(join(1, TWO, 10))).as("the newcomer").hasSize(1);
    }

    @Test
    void aRoomWhoseDirectoryDiesWithTheRegistrysLeaderTakesNewcomersAgainInAnotherCell() {
        create(30);
        List<Fan> fans = new ArrayList<>(join(4, ONE, 4));
        Node leader = cluster.node(cluster.ok(new Read.GetCluster()).leader()).node();
        kill(show.nodes(Role.DIRECTORY, ONE));
        kill(List.of(leader));
        fans.addAll(show.join(8, LOUNGE, TWO));
        show.runFor(30 * SECOND);

        assertThat(seated(fans)).isEqualTo(fans);
    }

    private void create(int maxListeners) {
        show.createCappedIn(ONE, LOUNGE, maxListeners);
        show.runFor(SECOND);
    }

    private List<Fan> join(int count, String cell, int thenSeconds) {
        List<Fan> fans = show.join(count, LOUNGE, cell);
        show.runFor(thenSeconds * SECOND);
        return fans;
    }

    private void kill(List<Node> nodes) {
        nodes.forEach(cluster.fleet()::kill);
    }

    private static List<Fan> seated(List<Fan> fans) {
        return fans.stream()
                .filter(fan -> fan.machine.state() == ListenerState.LISTENING)
                .toList();
    }
}
