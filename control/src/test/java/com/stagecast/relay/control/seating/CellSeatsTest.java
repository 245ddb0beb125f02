package com.stagecast.relay.control.seating;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.directory.Command;
import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.core.directory.DirectoryMessage.Verdict;
import com.stagecast.relay.core.directory.Seat;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CellSeatsTest implements CellSeats.Watcher {
    private static final long ROOM = 7;
    private static final Seat ANA = new Seat(ROOM, "ana");
    private static final Seat BO = new Seat(ROOM, "bo");

    private final List<String> events = new ArrayList<>();
    private final Directory directory = new Directory();
    private final CellSeats table = new CellSeats(directory, this);
    private final ServerLease a = table.open("a", 1);
    private final ServerLease b = table.open("b", 2);

    @Override
    public void onPresence(Seat.At session, boolean present) {
        events.add((present ? "+" : "-") + session.seat().participant() + session.generation());
    }

    @Override
    public void onReplaced(ServerLease loser, Seat.At winner) {}

    @Override
    public void onContested(ServerLease claimant, Seat.At join) {}

    @Test
    void keepsTheHighestSeatedGenerationInWhateverOrderTheyLand() {
        seat(a, ANA, 20);
        assertThat(seat(b, ANA, 10).seated()).isEqualTo(20);
        assertThat(table.listed(ANA).lease()).isSameAs(a);

        seat(b, ANA, 30);
        assertThat(table.listed(ANA).lease()).isSameAs(b);
        assertThat(a.replaced(9)).containsExactly(ANA.at(30));

        seat(a, ANA, 0);
        assertThat(a.replaced(9)).isEmpty();
        assertThat(table.page(ROOM, "", 99)).containsExactly("ana");
        assertThat(events).containsExactly("+ana20", "+ana30");
    }

    @Test
    void aJoinEndsAndHidesNoSessionUntilItIsTakenUp() {
        seat(a, ANA, 10);
        join(b, ANA, 20);
        assertThat(table.listed(ANA).lease()).isSameAs(a);
        assertThat(table.newest(ANA).generation()).isEqualTo(20);

        seat(b, ANA, 0);
        join(b, ANA, 30);
        assertThat(a.replaced(9)).isEmpty();

        seat(b, ANA, 30);
        assertThat(a.replaced(9)).containsExactly(ANA.at(30));
        assertThat(events).containsExactly("+ana10", "+ana30");
    }

    @Test
    void aJoinBarsNoEarlierTicketEvenInADirectoryThatHasBegunWithNoRecords() {
        join(b, ANA, 20);

        assertThat(seat(a, ANA, 10)).isEqualTo(Verdict.UNOPPOSED);
        assertThat(table.listed(ANA).generation()).isEqualTo(10);
        assertThat(events).containsExactly("-ana20", "+ana10");
    }

    @Test
    void aFirstJoinIsListedAtOnceAndArrivesWhenItIsTakenUp() {
        join(a, ANA, 10);
        assertThat(table.listedCount()).isOne();
        assertThat(events).isEmpty();

        seat(a, ANA, 10);
        assertThat(events).containsExactly("+ana10");
    }

    @Test
    void listsAListenerOnceAndThroughoutWhileItMovesToItsStandby() {
        seat(a, ANA, 10);
        seat(b, ANA, 10);
        assertThat(List.of(table.listedCount(), a.listeners(), b.listeners())).containsExactly(1, 0, 1);

        seat(a, ANA, 10);
        assertThat(table.listed(ANA).lease()).isSameAs(b);
        seat(a, ANA, 0);
        assertThat(events).containsExactly("+ana10");
    }

    @Test
    void unlistsTheListenersOfADeadOrRestartedServer() {
        seat(a, ANA, 10);
        seat(b, BO, 10);

        table.end(lease -> lease == a);
        table.open("b", 3);

        assertThat(table.page(ROOM, "", 99)).isEmpty();
        assertThat(events).endsWith("-ana10", "-bo10");
    }

    @Test
    void keepsAnUnclaimedAssignmentForSixWholeSweepsWhetherOrNotItWasEverClaimedHere() {
        commit(ANA.at(10), BO.at(10));
        table.sweep();
        seat(a, ANA, 10);
        seat(a, ANA, 0);

        sweep(5);
        assertThat(table.beginForgetting(9)).isEmpty();
        table.sweep();
        assertThat(table.beginForgetting(9)).containsExactly(BO);
        table.sweep();
        assertThat(table.beginForgetting(9)).containsExactly(BO, ANA);

        List.of(ANA, BO).forEach(table::onForgotten);
        assertThat(table.rooms()).isEmpty();
        assertThat(table.needsSweep()).isFalse();
    }

    @Test
    void aClaimNeedsACommitOnceItsAssignmentIsOnItsWayToBeingForgotten() {
        commit(ANA.at(10));
        sweep(7);
        assertThat(table.isDurable(ANA.at(10))).isTrue();

        table.beginForgetting(9);
        join(a, ANA, 10);
        assertThat(table.isDurable(ANA.at(10))).isFalse();

        table.onForgotten(ANA);
        table.onAssigned(ANA);
        assertThat(table.isDurable(ANA.at(10))).isTrue();
        assertThat(table.listed(ANA)).isNotNull();
    }

    @Test
    void aNewLeaderListsTheSameFromTheServersReportsInAnyOrder() {
        Random random = new Random(1);
        List<Seat> seats = List.of(ANA, BO, new Seat(8, "cy"));
        List<ServerLease> servers = List.of(a, b, table.open("c", 3));
        Map<Map.Entry<String, Seat>, Seat.Report> standing = new LinkedHashMap<>();
        for (int step = 0; step < 5000; step++) {
            ServerLease server = servers.get(random.nextInt(3));
            Seat seat = seats.get(random.nextInt(3));
            long[] claimed =
                    random.longs(3, -8, 4).map(each -> Math.max(0, each)).toArray();
            Seat.Report report = new Seat.Report(seat, claimed[0], claimed[1], claimed[2]);
            standing.put(Map.entry(server.server(), seat), report);
            table.report(server, report);

            CellSeats rebuilt = new CellSeats(directory, this);
            servers.forEach(each -> rebuilt.open(each.server(), each.id()));
            var reports = new ArrayList<>(standing.entrySet());
            Collections.shuffle(reports, random);
            reports.forEach(each -> rebuilt.report(rebuilt.lease(each.getKey().getKey()), each.getValue()));
            dropReplaced(standing, seat);

            assertThat(listedGenerations(rebuilt, seats))
                    .isEqualTo(listedGenerations(table, seats))
                    .hasSize(table.listedCount())
                    .hasSize(servers.stream().mapToInt(ServerLease::listeners).sum());
        }
    }

    /** As the servers do when they are told. */
    private static <K> void dropReplaced(Map<K, Seat.Report> reports, Seat seat) {
        long seated = reports.values().stream()
                .filter(each -> each.seat().equals(seat))
                .mapToLong(Seat.Report::seated)
                .max()
                .orElse(0);
        LongUnaryOperator kept = generation -> generation < seated ? 0 : generation;
        reports.replaceAll((_, each) -> each.seat().equals(seat)
                ? new Seat.Report(
                        seat,
                        kept.applyAsLong(each.seated()),
                        kept.applyAsLong(each.covered()),
                        kept.applyAsLong(each.joining()))
                : each);
    }

    private static List<Seat.At> listedGenerations(CellSeats in, List<Seat> seats) {
        return seats.stream()
                .filter(seat -> in.listed(seat) != null)
                .map(seat -> seat.at(in.listed(seat).generation()))
                .toList();
    }

    private void sweep(int times) {
        IntStream.range(0, times).forEach(_ -> table.sweep());
    }

    private void commit(Seat.At... seats) {
        directory.apply(
                new Command.Assign(List.of(seats)).write(Command.newEntry()).toBytes());
    }

    private Verdict seat(ServerLease server, Seat seat, long generation) {
        return table.report(server, new Seat.Report(seat, generation, 0, 0));
    }

    private void join(ServerLease server, Seat seat, long generation) {
        table.report(server, new Seat.Report(seat, 0, 0, generation));
    }
}
