package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.RoomTotals;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RoomLimitsTest {
    private static final String LOUNGE = "lounge";

    private final Show show = new Show(Scale.of(2, 3, 100), 1);
    private final SimCluster cluster = show.cluster;

    @Test
    void aRoomEndsOnceItHasBeenEmptyForItsWholeTimeout() {
        create(10, 0);
        show.runFor(8 * SECOND);
        Show.Fan fan = show.join(1, LOUNGE, "cell-2").getFirst();
        show.runFor(30 * SECOND);
        fan.leave();
        show.runFor(8 * SECOND);
        Show.Fan brief = show.join(1, LOUNGE, "cell-1").getFirst();
        show.runFor(100 * MS);
        brief.leave();

        assertEndsAfter(10);
        assertThat(totalsOf(LOUNGE))
                .matches(totals -> totals.timedOut() && totals.complete() && totals.peakListeners() == 1);
        assertThat(isOpen(Show.ROOM)).isTrue();
    }

    @Test
    void aCellThatHasNoNodesYetKeepsNoRoomOpen() {
        cluster.ok(new Write.PutCell("planned", 1));
        create(8, 0);

        assertEndsAfter(8);

        assertThat(totalsOf(LOUNGE).complete()).isTrue();
    }

    @Test
    void aConnectedSpeakerKeepsARoomOpen() {
        create(5, 0);
        SimProcess desk = connectAnn(LOUNGE);
        show.runFor(20 * SECOND);
        desk.kill();
        show.runFor(2 * SECOND);

        assertEndsAfter(5);
    }

    @Test
    void soDoesAVoiceThatIsConnectedOnlyByItsMonitor() {
        create(2, 0);
        cluster.ok(new Write.SetStage(LOUNGE, List.of(new StageVoice("ann", 0, false)), Write.ANY_GRANT));
        SimProcess desk = connectAnn(LOUNGE, SpeakerOptions.MONITOR);
        show.runFor(20 * SECOND);
        assertThat(isOpen(LOUNGE)).as("open while it is monitored").isTrue();
        desk.kill();
        show.runFor(8 * SECOND);

        assertThat(isOpen(LOUNGE)).isFalse();
    }

    @Test
    void aStageWhoseVoicesHaveGoneKeepsNoRoomOpen() {
        create(5, 0);
        cluster.ok(new Write.SetStage(LOUNGE, List.of(new StageVoice("ann", 0, false)), Write.ANY_GRANT));

        assertEndsAfter(5);
    }

    @Test
    void noRoomEndsWhileACellThatHasSeatedAListenerIsCutOffFromTheRegistry() {
        create(2, 0);
        List<Node> directory = show.nodes(Role.DIRECTORY, "cell-2");
        directory.forEach(member -> show.cut(member, show.nodes(Role.REGISTRY, "")));
        Show.Fan fan = show.join(1, LOUNGE, "cell-2").getFirst();
        show.runFor(20 * SECOND);
        assertThat(fan.seat().cell()).isEqualTo("cell-2");
        directory.forEach(member -> show.cut(member, List.of()));
        show.runFor(10 * SECOND);
        fan.leave();

        assertEndsAfter(2);
        assertThat(totalsOf(LOUNGE).complete()).isFalse();
    }

    @Test
    void newLeadersEndNoRoomThatHasAListenerAndEndThoseThatHaveNone() {
        create(1, 0);
        Show.Fan fan = show.join(1, LOUNGE, "cell-1").getFirst();
        cluster.ok(new Write.CreateRoom("unused").withLimits(10, 0));
        show.runFor(3 * SECOND);
        for (int round = 0; round < 3; round++) {
            List<Node> leaders = List.of(show.leaders("cell-1").getFirst(), registryLeader());
            leaders.forEach(cluster.fleet()::kill);
            show.runFor(2 * SECOND);
            leaders.forEach(cluster.fleet()::start);
            show.runFor(3 * SECOND);
        }
        show.runFor(8 * SECOND);
        assertThat(isOpen("unused")).isFalse();
        fan.leave();

        assertEndsAfter(1);
    }

    @Test
    void totalsAddUpAllCellsAndSurviveTheLeader() {
        List<Show.Fan> early = show.join(6, "cell-1");
        show.runFor(20 * SECOND);
        show.join(4, "cell-2");
        show.runFor(10 * SECOND);
        cluster.fleet().kill(registryLeader());
        early.forEach(Show.Fan::leave);
        show.runFor(20 * SECOND);

        cluster.ok(new Write.EndRoom(Show.ROOM));

        RoomTotals totals = totalsOf(Show.ROOM);
        assertThat(totals).matches(each -> each.peakListeners() == 10 && each.complete() && !each.timedOut());
        assertThat(totals.listenerSeconds()).isCloseTo(300, withinPercentage(3));
        assertThat(totals.bytes()).isCloseTo(300 * 50 * 80, withinPercentage(5));
    }

    @Test
    void totalsSayThatTheyAreIncompleteAfterTheWholeRegistryHasRestarted() {
        show.seat(3, "cell-1");
        show.nodes(Role.REGISTRY, "").forEach(cluster.fleet()::kill);
        show.nodes(Role.REGISTRY, "").forEach(cluster.fleet()::start);
        show.runFor(5 * SECOND);

        cluster.ok(new Write.EndRoom(Show.ROOM));

        assertThat(totalsOf(Show.ROOM)).matches(totals -> totals.peakListeners() == 3 && !totals.complete());
    }

    @Test
    void aCrowdFillsARoomOfOneCellExactlyThroughFaultsAndTheNextGetsInWhenOneLeaves() {
        cluster.ok(new Write.CreateRoom(LOUNGE, List.of("cell-1"), RoomInfo.Handoff.BARRIER, "").withLimits(0, 5));
        List<Show.Fan> crowd = show.join(30, LOUNGE, "");
        show.runFor(4 * SECOND);
        List<Show.Fan> first = seated(crowd);
        assertThat(first).hasSize(5);

        cluster.fleet().kill(show.leaders("cell-1").getFirst());
        cluster.fleet().kill(show.serverOf(first.getFirst()));
        show.runFor(15 * SECOND);
        assertThat(seated(crowd)).isEqualTo(first);

        first.getLast().leave();
        show.runFor(10 * SECOND);
        assertThat(seated(crowd)).hasSize(5).doesNotContain(first.getLast());
    }

    @Test
    void aNewLeaderThatCannotHearTheSeatedListenersServerAdmitsNoMore() {
        cluster.ok(new Write.CreateRoom(LOUNGE, List.of("cell-1"), RoomInfo.Handoff.BARRIER, "").withLimits(0, 1));
        List<Show.Fan> crowd = show.join(10, LOUNGE, "");
        show.runFor(4 * SECOND);
        List<Show.Fan> first = seated(crowd);

        show.cut(show.serverOf(first.getFirst()), show.nodes(Role.DIRECTORY, "cell-1"));
        cluster.fleet().kill(show.leaders("cell-1").getFirst());
        show.runFor(15 * SECOND);

        assertThat(seated(crowd)).hasSize(1).isEqualTo(first);
    }

    @Test
    void listenersWhoseSeatsWereGivenAwayInADropoutWaitAndHearNothing() {
        createInOneCell(4);
        List<Show.Fan> first = show.join(4, LOUNGE, "");
        show.runFor(3 * SECOND);
        List<Show.Fan> second = show.join(4, LOUNGE, "");
        first.forEach(fan -> fan.phone.pause());
        show.runFor(14 * SECOND);
        first.forEach(fan -> fan.phone.resume());
        show.runFor(5 * SECOND);
        long takeovers = show.total(Role.VOICE, "takeovers_total");
        show.runFor(15 * SECOND);

        assertThat(seated(first)).isEmpty();
        assertThat(seated(second)).isEqualTo(second);
        assertThat(show.total(Role.VOICE, "takeovers_total")).isEqualTo(takeovers);
        assertThat(cluster.ok(new Read.GetCounts(LOUNGE)).listeners()).isEqualTo(4);

        second.forEach(Show.Fan::leave);
        show.runFor(15 * SECOND);
        assertThat(seated(first)).isEqualTo(first);
    }

    @Test
    void aTicketWhoseSeatWasGivenAwayPlaysNoFrameBeforeTheDirectoryRules() {
        createInOneCell(4);
        show.startCasterIn(LOUNGE);
        List<Show.Fan> first = show.join(4, LOUNGE, "");
        show.runFor(3 * SECOND);
        List<Show.Fan> second = show.join(4, LOUNGE, "");
        first.forEach(fan -> fan.phone.pause());
        show.runFor(14 * SECOND);
        assertThat(second).allMatch(Show.Fan::hears);

        first.forEach(fan -> fan.phone.resume());

        for (int i = 0; i < 100; i++) {
            show.runFor(50 * MS);
            assertThat(first).as("those who hear").noneMatch(Show.Fan::hears);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewLeaderPutsNobodyOutForThoseWhoComeBackFromADropout(boolean serverDiesToo) {
        createInOneCell(8);
        List<Show.Fan> first = show.join(8, LOUNGE, "");
        show.runFor(3 * SECOND);
        List<Show.Fan> second = show.join(8, LOUNGE, "");
        first.forEach(fan -> fan.phone.pause());
        show.runFor(16 * SECOND);

        cluster.fleet().kill(show.leaders("cell-1").getFirst());
        first.forEach(fan -> fan.phone.resume());
        if (serverDiesToo) {
            cluster.fleet().kill(show.serverOf(second.getFirst()));
        }
        show.runFor(15 * SECOND);

        assertThat(seated(first)).isEmpty();
        assertThat(seated(second)).isEqualTo(second);
    }

    @Test
    void thoseWhoHaveLeftCostNobodyASeatWhenACutOffLeadersHostComesBack() {
        createInOneCell(6);
        List<Show.Fan> visitors = show.join(6, LOUNGE, "");
        show.runFor(3 * SECOND);
        visitors.forEach(Show.Fan::leave);
        show.runFor(3 * SECOND);
        Show.Fan fan = show.join(1, LOUNGE, "").getFirst();
        show.runFor(3 * SECOND);
        Seating before = fan.seat();
        List<Node> host = List.of(
                show.serverOf(fan),
                show.nodes(Role.BRIDGE, "cell-1").getFirst(),
                show.leaders("cell-1").getFirst());
        List<Node> others = show.nodes("cell-1").stream()
                .filter(node -> !host.contains(node))
                .toList();

        host.forEach(node -> show.cut(node, others));
        show.runFor(10 * SECOND);
        host.forEach(node -> show.cut(node, List.of()));
        show.runFor(5 * SECOND);

        assertThat(show.total(Role.VOICE, "ended_total:overloaded")).isZero();
        assertThat(fan.seat().generation()).isEqualTo(before.generation());
    }

    @Test
    void theSeatsOfAHostThatIsCutOffAndMayBePlayingAreNotGivenAway() {
        assertKeepsTheSeatsOfACutOffHost(false);
    }

    @Test
    void norAreTheyIfTheDirectoryLosesItsLeaderToo() {
        assertKeepsTheSeatsOfACutOffHost(true);
    }

    @Test
    void aNewLeaderAdmitsNobodyByAReceiptBeforeItKnowsAllSeats() {
        createInOneCell(1);
        Show.Fan former = show.join(1, LOUNGE, "").getFirst();
        show.runFor(3 * SECOND);
        byte[] receipt = former.receiptOfTheSameDevice();
        former.leave();
        show.runFor(3 * SECOND);
        Show.Fan holder = show.join(1, LOUNGE, "").getFirst();
        show.runFor(3 * SECOND);

        show.cut(show.serverOf(holder), show.nodes(Role.DIRECTORY, "cell-1"));
        cluster.fleet().kill(show.leaders("cell-1").getFirst());
        Show.Fan returning = former.startAnotherApp(receipt, "cell-1");
        show.runFor(15 * SECOND);

        assertThat(seated(List.of(holder, returning))).containsExactly(holder);
    }

    @Test
    void aDirectoryThatHasNotHeardOfARoomKeepsItsCap() {
        show.nodes(Role.DIRECTORY, "cell-1").forEach(member -> show.cut(member, show.nodes(Role.REGISTRY, "")));
        createInOneCell(4);
        List<Show.Fan> crowd = show.join(30, LOUNGE, "");
        show.runFor(10 * SECOND);

        assertThat(seated(crowd)).hasSize(4);
    }

    @Test
    void aRoomOfOneCellThatEmptiesWithoutTheRegistryFillsAgain() {
        createInOneCell(4);
        List<Show.Fan> first = show.join(4, LOUNGE, "");
        show.runFor(4 * SECOND);
        show.nodes(Role.REGISTRY, "").forEach(cluster.fleet()::kill);
        first.forEach(Show.Fan::leave);
        List<Show.Fan> second = show.join(6, LOUNGE, "");
        show.runFor(15 * SECOND);

        assertThat(seated(second)).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"assigned", "dead", "unfed"})
    void listenersWhoChangeCellsCountOnceInThePeak(String cause) {
        List<Show.Fan> fans = show.seat(10, "cell-1");
        if (cause.equals("unfed")) {
            show.nodes(Role.BRIDGE, "cell-1").forEach(bridge -> show.cut(bridge, show.nodes(Role.BROKER, "")));
        } else if (cause.equals("dead")) {
            show.nodes("cell-1").forEach(cluster.fleet()::kill);
        } else {
            cluster.ok(new Write.AssignCells(Show.ROOM, List.of("cell-2")));
        }
        show.runFor(30 * SECOND);
        assertThat(fans).allMatch(fan -> fan.seat().cell().equals("cell-2"));

        cluster.ok(new Write.EndRoom(Show.ROOM));

        assertThat(totalsOf(Show.ROOM).peakListeners()).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPeakJustBeforeACellIsLeftIsKeptOrOwnedUpTo(boolean isPlanned) {
        show.runFor(3 * SECOND);
        create(0, 0);
        List<Show.Fan> fans = new ArrayList<>(show.join(5, LOUNGE, "cell-1"));
        fans.addAll(show.join(5, LOUNGE, "cell-2"));
        show.runFor(2 * SECOND);
        fans.forEach(Show.Fan::leave);
        if (isPlanned) {
            cluster.ok(new Write.AssignCells(LOUNGE, List.of("cell-2")));
        } else {
            show.nodes(Role.DIRECTORY, "cell-1").forEach(member -> show.cut(member, show.nodes(Role.REGISTRY, "")));
        }
        show.join(1, LOUNGE, "cell-2");
        show.runFor(2500 * MS);
        show.nodes(Role.DIRECTORY, "cell-1").forEach(member -> show.cut(member, List.of()));
        show.runFor(5 * SECOND);

        cluster.ok(new Write.EndRoom(LOUNGE));

        RoomTotals totals = totalsOf(LOUNGE);
        assertThat(totals.peakListeners() >= 10 || (!isPlanned && !totals.complete()))
                .as("%s", totals)
                .isTrue();
    }

    @Test
    void theCapHoldsAcrossCellsWhileOneIsCutOffFromTheRegistry() {
        create(0, 4);
        List<Show.Fan> fans = new ArrayList<>(show.join(4, LOUNGE, "cell-1"));
        show.runFor(8 * SECOND);
        show.nodes(Role.DIRECTORY, "cell-1").forEach(member -> show.cut(member, show.nodes(Role.REGISTRY, "")));
        fans.addAll(show.join(4, LOUNGE, "cell-2"));
        show.runFor(20 * SECOND);

        assertThat(seated(fans)).as("listeners in all cells").hasSize(4);
    }

    @Test
    void aNewLeaderOfTheRegistryGivesAwayNoSeatThatASilentCellMayHold() {
        create(0, 4);
        List<Show.Fan> first = show.join(4, LOUNGE, "cell-1");
        show.runFor(8 * SECOND);
        List<Node> directory = show.nodes(Role.DIRECTORY, "cell-1");
        directory.forEach(member -> show.cut(member, show.nodes(Role.REGISTRY, "")));
        show.nodes(Role.REGISTRY, "").forEach(cluster.fleet()::kill);
        show.nodes(Role.REGISTRY, "").forEach(cluster.fleet()::start);
        List<Show.Fan> second = show.join(4, LOUNGE, "cell-2");
        show.runFor(20 * SECOND);
        assertThat(seated(second)).isEmpty();

        directory.forEach(member -> show.cut(member, List.of()));
        first.getFirst().leave();
        show.runFor(10 * SECOND);
        assertThat(seated(second)).hasSize(1);
    }

    @Test
    void aRoomThatHasHadNoListenerFillsWithoutTheRegistry() {
        create(0, 10);
        show.runFor(SECOND);
        show.nodes(Role.REGISTRY, "").forEach(cluster.fleet()::kill);
        List<Show.Fan> crowd = new ArrayList<>(show.join(8, LOUNGE, "cell-1"));
        crowd.addAll(show.join(8, LOUNGE, "cell-2"));
        show.runFor(10 * SECOND);

        assertThat(seated(crowd)).hasSize(10);
    }

    @Test
    void aRoomKeepsItsSeatsAndItsFailoversThroughAnElectionBesideASilentCell() {
        create(0, 30);
        List<Show.Fan> fans = new ArrayList<>(show.join(4, LOUNGE, "cell-1"));
        show.runFor(4 * SECOND);
        show.nodes(Role.DIRECTORY, "cell-2").forEach(cluster.fleet()::kill);
        cluster.fleet().kill(registryLeader());
        show.runFor(8 * SECOND);
        fans.addAll(show.join(8, LOUNGE, "cell-1"));
        show.runFor(4 * SECOND);
        assertThat(seated(fans)).isEqualTo(fans);

        cluster.fleet().kill(show.leaders("cell-1").getFirst());
        cluster.fleet().kill(show.serverOf(fans.getFirst()));
        show.runFor(10 * SECOND);

        assertThat(seated(fans)).isEqualTo(fans).allMatch(fan -> fan.refusals == 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"drained", "drained with no directory", "assigned", "unfed", "cut off"})
    void theListenersOfAFullRoomKeepTheirSeatsWhenTheyMustChangeCells(String cause) {
        create(0, 6);
        List<Show.Fan> first = new ArrayList<>(show.join(4, LOUNGE, "cell-1"));
        first.addAll(show.join(2, LOUNGE, "cell-2"));
        show.runFor(8 * SECOND);
        List<Show.Fan> waiting = show.join(20, LOUNGE, "cell-1");
        List<Node> outside = new ArrayList<>(show.nodes(Role.BROKER, ""));
        outside.addAll(cause.equals("cut off") ? show.nodes(Role.REGISTRY, "") : List.of());
        if (cause.endsWith("no directory")) {
            show.nodes(Role.DIRECTORY, "cell-1").forEach(cluster.fleet()::kill);
            show.runFor(3 * SECOND);
        }
        switch (cause) {
            case "drained", "drained with no directory" ->
                cluster.ok(new Write.Drain(Write.Target.CELL, "cell-1", 20_000, true));
            case "assigned" -> cluster.ok(new Write.AssignCells(LOUNGE, List.of("cell-2")));
            default -> show.nodes("cell-1").forEach(node -> show.cut(node, outside));
        }
        show.runFor(25 * SECOND);
        show.nodes("cell-1").forEach(node -> show.cut(node, List.of()));
        show.runFor(10 * SECOND);

        assertThat(seated(first))
                .isEqualTo(first)
                .allMatch(fan -> fan.seat().cell().equals("cell-2"));
        assertThat(seated(waiting)).isEmpty();
    }

    @Test
    void thoseWhoWaitWithOldReceiptsDoNotPassForMovers() {
        createInOneCell(12);
        List<Show.Fan> former = show.join(12, LOUNGE, "");
        show.runFor(3 * SECOND);
        List<Show.Fan> holders = show.join(12, LOUNGE, "");
        former.forEach(fan -> fan.phone.pause());
        show.runFor(14 * SECOND);
        former.forEach(fan -> fan.phone.resume());
        show.runFor(5 * SECOND);

        holders.forEach(fan -> fan.phone.pause());
        cluster.ok(new Write.AssignCells(LOUNGE, List.of("cell-2")));
        show.runFor(2 * SECOND);
        holders.forEach(fan -> fan.phone.resume());
        show.runFor(8 * SECOND);

        assertThat(seated(former)).isEmpty();
        assertThat(seated(holders))
                .isEqualTo(holders)
                .allMatch(fan -> fan.seat().cell().equals("cell-2"));
    }

    @Test
    void listenersWhoseSeatsWentToAnotherCellInADropoutWait() {
        create(0, 4);
        List<Show.Fan> first = show.join(4, LOUNGE, "cell-1");
        show.runFor(8 * SECOND);
        first.forEach(fan -> fan.phone.pause());
        show.runFor(12 * SECOND);
        List<Show.Fan> second = show.join(4, LOUNGE, "cell-2");
        show.runFor(8 * SECOND);
        first.forEach(fan -> fan.phone.resume());
        show.runFor(15 * SECOND);

        assertThat(seated(first)).isEmpty();
        assertThat(seated(second)).isEqualTo(second);
    }

    @Test
    void theCapHoldsAcrossCellsAndLetsTheListenersOfADeadCellMove() {
        create(0, 5);
        show.runFor(SECOND);
        List<Show.Fan> fans = new ArrayList<>();
        for (int i = 0; i < 12; i++) {
            fans.addAll(show.join(1, LOUNGE, "cell-" + (1 + i % 2)));
            show.runFor(200 * MS);
        }
        show.runFor(5 * SECOND);
        assertThat(seated(fans)).isEqualTo(fans.subList(0, 5));

        show.nodes("cell-1").forEach(cluster.fleet()::kill);
        show.runFor(15 * SECOND);

        assertThat(seated(fans)).isEqualTo(fans.subList(0, 5));
    }

    @ParameterizedTest
    @CsvSource({"2, 40, false", "3, 40, false", "3, 5, false", "3, 40, true"})
    void aCrowdThatReachesAllCellsAtOnceFillsTheRoomExactly(int cells, int cap, boolean registryDies) {
        Show wide = new Show(Scale.of(cells, 2, 400), cap);
        wide.cluster.ok(new Write.CreateRoom(LOUNGE).withLimits(0, cap));
        List<Show.Fan> crowd = new ArrayList<>(wide.join(cap / 4, LOUNGE, "cell-1"));
        wide.runFor(3 * SECOND);
        if (registryDies) {
            wide.nodes(Role.REGISTRY, "").forEach(wide.cluster.fleet()::kill);
        }
        for (int cell = 1; cell <= cells; cell++) {
            crowd.addAll(wide.join(cap, LOUNGE, "cell-" + cell));
        }
        wide.runFor(20 * SECOND);
        assertThat(seated(crowd).size()).isBetween(registryDies ? cap / 2 : cap, cap);

        wide.nodes(Role.REGISTRY, "").forEach(wide.cluster.fleet()::start);
        wide.runFor(20 * SECOND);

        assertThat(seated(crowd)).hasSize(cap);
    }

    @Test
    void aPartyThatFillsItsRoomAtOnceAllGetsIn() {
        create(0, 8);
        show.runFor(SECOND);
        List<Show.Fan> party = show.join(8, LOUNGE, "cell-1");
        show.runFor(SECOND);

        assertThat(seated(party)).isEqualTo(party).allMatch(fan -> fan.refusals == 0);
    }

    @Test
    void noRoomEndsWhileItsHolderWaitsInACrowdOfSpeakersToBePutOnRecord() {
        SimNode member = cluster.node(registryLeader().name());
        List<String> rooms = IntStream.range(0, 4000).mapToObj(i -> "room-" + i).toList();
        long dueNs = cluster.world().nowNs() + 10 * SECOND;
        for (boolean grants : List.of(false, true)) {
            dueNs = cluster.world().nowNs() + 10 * SECOND;
            for (String room : rooms) {
                show.send(
                        member,
                        grants + room,
                        grants ? new Write.GrantFloor(room, "ann") : new Write.CreateRoom(room).withLimits(10, 0));
                show.runFor(MS / 5);
            }
        }
        show.runFor(dueNs - 1500 * MS - cluster.world().nowNs());
        rooms.reversed().forEach(this::connectAnn);
        show.runFor(8 * SECOND);

        assertThat(rooms.stream()
                        .filter(room -> member.machine(Registry.class).catalog().room(room) == null)
                        .count())
                .isZero();
    }

    @Test
    void aLimitOutOfRangeIsRefusedByName() {
        assertThat(cluster.call(new Write.CreateRoom(LOUNGE).withLimits(-1, 0)))
                .asString()
                .contains("INVALID", "empty_timeout_s");
        assertThat(cluster.call(new Write.CreateRoom(LOUNGE).withLimits(0, -1)))
                .asString()
                .contains("INVALID", "max_listeners");
        assertThat(isOpen(LOUNGE)).isFalse();
    }

    @Test
    void manyRoomsEndAndThoseWithListenersStay() {
        for (int i = 0; i < 600; i++) {
            cluster.ok(new Write.CreateRoom("room-" + i).withLimits(5, 0));
            show.join(i % 3 == 0 ? 1 : 0, "room-" + i, "cell-1");
        }
        cluster.fleet().kill(show.leaders("cell-1").getFirst());
        show.runFor(15 * SECOND);

        assertThat(cluster.ok(new Read.ListRooms("room", 1000)).rooms())
                .hasSize(200)
                .allMatch(room -> Integer.parseInt(room.name().substring(5)) % 3 == 0);
    }

    @Test
    void aRoomLivesForItsTimeoutAfterEveryGrantAndLittleLonger() {
        int rooms = 1300;
        for (int i = 0; i < rooms; i++) {
            cluster.call("", new Write.CreateRoom("room-" + i).withLimits(4, 0), _ -> {});
        }
        show.runFor(SECOND);
        for (int i = 0; i < rooms; i++) {
            cluster.call("", new Write.GrantFloor("room-" + i, "ann"), _ -> {});
            show.runFor(i < 100 ? 30 * MS : MS);
        }
        show.runFor(10 * SECOND);

        List<Long> livesMs = new ArrayList<>();
        for (int i = 0; i < rooms; i++) {
            List<Event> events =
                    cluster.ok(new Read.ListEvents("room-" + i, 0, 10)).events();
            if (events.size() == 3) {
                livesMs.add(events.get(2).atMs() - events.get(1).atMs());
            }
        }
        assertThat(livesMs).hasSizeBetween(101, rooms - 1);
        assertThat(Collections.min(livesMs)).isGreaterThanOrEqualTo(4000);
        assertThat(Collections.max(livesMs.subList(0, 100))).isLessThan(5600);
    }

    private SimProcess connectAnn(String room) {
        return connectAnn(room, SpeakerOptions.DEFAULT);
    }

    private SimProcess connectAnn(String room, SpeakerOptions options) {
        SimProcess desk = cluster.client();
        desk.run(new SpeakerMachine(
                desk,
                cluster.relay(),
                cluster.token("ann", room, Claims.Access.SPEAKER),
                options,
                new SpeakerEvents() {}));
        return desk;
    }

    private void create(int emptyTimeoutS, int maxListeners) {
        if (maxListeners == 0) {
            cluster.ok(new Write.CreateRoom(LOUNGE).withLimits(emptyTimeoutS, 0));
        } else {
            show.createCappedIn("cell-1", LOUNGE, maxListeners);
        }
    }

    private void assertKeepsTheSeatsOfACutOffHost(boolean leaderDies) {
        createInOneCell(4);
        List<Show.Fan> crowd = show.join(12, LOUNGE, "");
        show.runFor(4 * SECOND);
        List<Show.Fan> first = seated(crowd);
        List<Node> host = List.of(
                show.serverOf(first.getFirst()),
                show.nodes(Role.BRIDGE, "cell-1").getFirst());
        List<Node> others = show.nodes("cell-1").stream()
                .filter(node -> !host.contains(node))
                .toList();

        host.forEach(node -> show.cut(node, others));
        if (leaderDies) {
            cluster.fleet().kill(show.leaders("cell-1").getFirst());
        }
        show.runFor(12 * SECOND);
        assertThat(seated(crowd)).as("those who hear during the cut").isEqualTo(first);

        host.forEach(node -> show.cut(node, List.of()));
        show.runFor(5 * SECOND);
        assertThat(seated(crowd)).isEqualTo(first);
    }

    private void createInOneCell(int maxListeners) {
        cluster.ok(new Write.CreateRoom(LOUNGE, List.of("cell-1"), RoomInfo.Handoff.BARRIER, "")
                .withLimits(0, maxListeners));
    }

    private void assertEndsAfter(int seconds) {
        show.runFor(seconds * SECOND - 100 * MS);
        assertThat(isOpen(LOUNGE)).as("open just before its timeout").isTrue();
        show.runFor(3 * SECOND);
        assertThat(isOpen(LOUNGE)).as("open after its timeout").isFalse();
    }

    private boolean isOpen(String room) {
        return cluster.ok(new Read.ListRooms("", 10)).rooms().stream()
                .anyMatch(each -> each.name().equals(room));
    }

    private RoomTotals totalsOf(String room) {
        return cluster.ok(new Read.ListEvents(room, 0, 100)).events().getLast().totals();
    }

    private Node registryLeader() {
        return cluster.node(cluster.ok(new Read.GetCluster()).leader()).node();
    }

    private static List<Show.Fan> seated(List<Show.Fan> fans) {
        return fans.stream()
                .filter(fan -> fan.machine.state() == ListenerState.LISTENING)
                .toList();
    }
}
