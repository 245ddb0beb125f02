package com.stagecast.relay.control.directory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.stagecast.relay.control.uplink.PresenceLog;
import com.stagecast.relay.core.directory.DirectoryMessage.Committed;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.testing.KnownIssue;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryTest implements Directory.Watcher {
    private static final long ROOM = 7;
    private static final Seat ANA = new Seat(ROOM, "ana");
    private static final Seat BO = new Seat(ROOM, "bo");

    /** What the first release wrote. These never change: a new format gets fixtures of its own. */
    private static final String FORMAT_1_ENTRY =
            "0101016300000000000000030201610101010703616e610a0201620201020703616e61140802637914050201630301010702626f1e03010304010806";

    private static final String FORMAT_1_SNAPSHOT =
            "0103050102016101000000000000000101010703616e61140162020000000000000001010001070203616e611401020002626f1e0001";

    private final List<String> events = new ArrayList<>();
    private final Directory directory = new Directory(this, 8);

    @Override
    public void onPresence(long sequence, PresenceLog.Event event) {
        events.add(sequence + (event.present() ? " +" : " -") + event.participant() + event.generation());
    }

    @Override
    public void onReplaced(Tenure loser, Seat.At winner) {}

    @BeforeEach
    void openTwoServers() {
        apply(directory, new Command.Open("a", 1), new Command.Open("b", 1));
    }

    @Test
    void keepsTheHighestGenerationInWhateverOrderTheyLand() {
        claim("a", ANA.at(20));
        claim("b", ANA.at(10));
        assertThat(directory.verdict(bid(ANA, 10))).isEqualTo(20);
        assertThat(serverOf(ANA)).isEqualTo("a");

        claim("b", ANA.at(30));
        assertThat(serverOf(ANA)).isEqualTo("b");
        assertThat(directory.tenure("a").replaced(9)).containsExactly(ANA.at(30));

        claim("a", ANA.at(0));
        assertThat(directory.tenure("a").replaced(9)).isEmpty();
        assertThat(directory.page(ROOM, "", 99)).containsOnlyKeys("ana");
        assertThat(events).containsExactly("1 +ana20", "2 +ana30");
    }

    @Test
    void listsABidBesideTheSessionThatItMayReplaceAndEndsThatOnlyOnceItIsHeld() {
        claim("a", ANA.at(10));
        apply(directory, nextStakes("b", bid(ANA, 20)));
        assertThat(serverOf(ANA)).isEqualTo("b");
        assertThat(directory.verdict(bid(ANA, 20))).isEqualTo(10);

        claim("b", ANA.at(0));
        assertThat(directory.assignment(ROOM, "ana").generation()).isEqualTo(10);
        assertThat(directory.tenure("a").replaced(9)).isEmpty();

        apply(directory, nextStakes("b", bid(ANA, 30)));
        claim("b", ANA.at(30));
        assertThat(directory.tenure("a").replaced(9)).containsExactly(ANA.at(30));
        assertThat(events).containsExactly("1 +ana10", "2 +ana20", "3 +ana30");
    }

    @Test
    void reportsADepartureAboveABidThatWasGivenUp() {
        claim("a", ANA.at(10));
        apply(directory, nextStakes("b", bid(ANA, 20)), new Command.Expire(List.of(2L)));
        claim("a", ANA.at(0));

        assertThat(events).containsExactly("1 +ana10", "2 +ana20", "3 -ana20");
    }

    @Test
    void beginsANewEraWhenItIsRecovered() {
        apply(directory, new Command.NameEra(5), new Command.NameEra(6));
        assertThat(directory.era()).isEqualTo(5);

        directory.onRecovered(1000);
        apply(directory, new Command.NameEra(7));
        assertThat(directory.era()).isEqualTo(7);
    }

    @Test
    void appliesEachBatchOnceAndInOrder() {
        Command join = new Command.Batch("a", 1, 1, List.of(ANA.at(10)));
        Command leave = new Command.Batch("a", 1, 2, List.of(ANA.at(0)));
        apply(directory, leave, join, join, new Command.Open("a", 1), leave, join);

        assertThat(events).containsExactly("1 +ana10", "2 -ana10");
    }

    @Test
    void listsAListenerOnceAndThroughoutWhileItMovesToItsStandby() {
        claim("a", ANA.at(10));
        claim("b", ANA.at(10));
        assertThat(directory.listedCount()).isEqualTo(1);
        claim("a", ANA.at(10));
        claim("a", ANA.at(0));

        assertThat(serverOf(ANA)).isEqualTo("b");
        assertThat(events).containsExactly("1 +ana10");
    }

    @Test
    void unlistsTheListenersOfADeadOrRestartedServerAndIgnoresItsLateBatches() {
        claim("a", ANA.at(10));
        claim("b", BO.at(10));
        apply(directory, new Command.Expire(List.of(1L)), new Command.Open("b", 2));
        apply(directory, new Command.Batch("a", 1, 2, List.of(ANA.at(10))));
        apply(directory, new Command.Batch("b", 2, 1, List.of(BO.at(10))));

        assertThat(directory.page(ROOM, "", 99)).isEmpty();
        assertThat(directory.assignment(ROOM, "ana").generation()).isEqualTo(10);
    }

    @Test
    void keepsAnUnclaimedAssignmentForSixWholeSweepsAndThenOneBitWhileItsTicketMayBeGoodAndThenNothing()
            throws IOException {
        int emptyBytes = snapshot(directory).length;
        claim("a", ANA.at(10));
        claim("a", ANA.at(0));
        sweep(6);
        assertThat(directory.assignment(ROOM, "ana")).isNotNull();

        apply(directory, new Command.Sweep());
        assertThat(directory.rooms()).isEmpty();
        assertThat(snapshot(directory)).asString(ISO_8859_1).doesNotContain("ana");

        sweep(2 * Forgotten.SWEEPS_KEPT);
        assertThat(snapshot(directory)).hasSize(emptyBytes);
    }

    /** Or a member that replays them would differ from one that opens that release's snapshot of them. */
    @Test
    void keepsNoBitForTheSweepsOfAnEarlierRelease() throws IOException {
        int emptyBytes = snapshot(directory).length;
        claim("a", ANA.at(10));
        claim("a", ANA.at(0));
        byte[] oldSweep = {Directory.FORMAT, 5};

        Stream.generate(() -> oldSweep).limit(7).forEach(directory::apply);

        assertThat(directory.rooms()).isEmpty();
        assertThat(snapshot(directory)).hasSize(emptyBytes);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 22, 23, 29})
    void takesAJoinForOnlyABidWhileATicketMayBringAnEarlierSessionBack(int sweepsBefore) throws IOException {
        sweep(sweepsBefore);
        claim("a", ANA.at(10));
        claim("a", ANA.at(0));
        sweep(31);
        directory.restore(new ByteArrayInputStream(snapshot(directory)));
        assertThat(directory.assignment(ROOM, "ana")).isNull();

        apply(directory, nextStakes("b", bid(ANA, 20)));
        assertThat(serverOf(ANA)).isEqualTo("b");
        claim("a", ANA.at(10));
        assertThat(directory.verdict(bid(ANA, 10))).isEqualTo(10);

        claim("b", ANA.at(20));
        assertThat(directory.tenure("a").replaced(9)).containsExactly(ANA.at(20));
        apply(directory, nextStakes("b", bid(BO, 30)));
        assertThat(directory.verdict(bid(BO, 30))).as("a newcomer's").isEqualTo(30);
    }

    @Test
    @KnownIssue("the verdict on a ticket from before")
    void soDoesOneThatHasBegunWithNoRecords() {
        apply(directory, nextStakes("b", bid(ANA, 20)));
        claim("a", ANA.at(10));

        assertThat(directory.verdict(bid(ANA, 10)))
                .as("the verdict on a ticket from before")
                .isEqualTo(10);
    }

    @Test
    void turnsNewcomersAwayWhenFullButStillTakesThoseItKnows() {
        for (int i = 0; i < 8; i++) {
            claim("a", new Seat(ROOM, "p" + i).at(10));
        }
        claim("a", ANA.at(10), new Seat(ROOM, "p0").at(20));

        assertThat(directory.verdict(bid(ANA, 10))).isEqualTo(Committed.FULL);
        assertThat(directory.verdict(bid(new Seat(ROOM, "p0"), 20))).isEqualTo(20);
    }

    @Test
    void goesOnFromASnapshotExactlyAsFromTheLogAndKeepsItsCountsRight() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        Directory copy = new Directory(this, 8);
        for (int step = 0; step < 20_000; step++) {
            if (step % 50 == 0) {
                copy.restore(new ByteArrayInputStream(snapshot(directory)));
            }
            Command command = randomCommand(random, step);
            apply(directory, command);
            apply(copy, command);

            List<Assignment> listed = directory.rooms().stream()
                    .flatMap(room -> directory.page(room, "", 99).values().stream())
                    .toList();
            assertThat(snapshot(copy)).isEqualTo(snapshot(directory));
            assertThat(copy.assignmentCount()).isEqualTo(directory.assignmentCount());
            assertThat(directory.listedCount()).isEqualTo(listed.size());
            assertThat(directory.tenures().stream().mapToInt(Tenure::claims).sum())
                    .isEqualTo(
                            listed.stream().mapToInt(each -> each.claimCount()).sum());
        }
    }

    @Test
    void readsAndWritesTheFirstFormat() throws IOException {
        Writer entry = Command.newEntry();
        Stream.of(
                        new Command.Open("c", 3),
                        new Command.Batch("a", 1, 1, List.of(ANA.at(10))),
                        new Command.Batch("b", 2, 1, List.of(ANA.at(20), new Seat(8, "cy").at(20))),
                        new Command.BareSweep(),
                        new Command.Batch("c", 3, 1, List.of(BO.at(30))),
                        new Command.Expire(List.of(3L)),
                        new Command.EndRooms(List.of(8L)),
                        new Command.Read())
                .forEach(command -> command.write(entry));
        directory.apply(entry.toBytes());
        assertThat(HexFormat.of().formatHex(entry.toBytes())).isEqualTo(FORMAT_1_ENTRY);
        assertThat(HexFormat.of().formatHex(snapshot(directory))).isEqualTo(FORMAT_1_SNAPSHOT);

        directory.restore(new ByteArrayInputStream(HexFormat.of().parseHex(FORMAT_1_SNAPSHOT)));
        assertThat(serverOf(ANA)).isEqualTo("b");
        assertThat(directory.assignment(ROOM, "bo").generation()).isEqualTo(30);
        assertThatIOException()
                .isThrownBy(() -> directory.restore(new ByteArrayInputStream(new byte[] {2})))
                .withMessageContaining("format 2");
    }

    private void sweep(int times) {
        Stream.generate(Command.Sweep::new).limit(times).forEach(sweep -> apply(directory, sweep));
    }

    private Command randomCommand(SplittableRandom random, int step) {
        String server = "s" + random.nextInt(3);
        Tenure tenure = directory.tenure(server);
        Seat seat = new Seat(random.nextInt(2), "p" + random.nextInt(5));
        return switch (tenure == null ? 0 : random.nextInt(30)) {
            case 0 -> new Command.Open(server, random.nextLong());
            case 1 -> new Command.Expire(List.of(tenure.id()));
            case 2 -> new Command.EndRooms(List.of(seat.room()));
            case 3, 4, 5, 6 -> new Command.Sweep();
            case 7 -> new Command.Mark(List.of(seat.at(step / 40 + 3)));
            case 8 -> new Command.NameEra(step / 10_000);
            case 9, 10, 11, 12, 13, 14 ->
                nextStakes(
                        server,
                        new Seat.Stake(
                                seat, random.nextInt(2) == 0 ? 0 : 2 + step / 40, 2 + step / 40 + random.nextInt(3)));
            default -> nextBatch(server, seat.at(random.nextInt(3) == 0 ? 0 : 2 + step / 40 + random.nextInt(2)));
        };
    }

    private Command nextBatch(String server, Seat.At... seats) {
        Tenure tenure = directory.tenure(server);
        return new Command.Batch(server, tenure.id(), tenure.lastBatch() + 1, List.of(seats));
    }

    private Command nextStakes(String server, Seat.Stake stake) {
        Tenure tenure = directory.tenure(server);
        return new Command.Stakes(server, tenure.id(), tenure.lastBatch() + 1, List.of(stake));
    }

    private static Seat.Stake bid(Seat seat, long generation) {
        return new Seat.Stake(seat, 0, generation);
    }

    private void claim(String server, Seat.At... seats) {
        apply(directory, nextBatch(server, seats));
    }

    private String serverOf(Seat seat) {
        return directory.assignment(seat.room(), seat.participant()).server();
    }

    private static void apply(Directory to, Command... commands) {
        Writer entry = Command.newEntry();
        Stream.of(commands).forEach(command -> command.write(entry));
        to.apply(entry.toBytes());
    }

    private static byte[] snapshot(Directory of) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        of.snapshot().writeTo(out);
        return out.toByteArray();
    }
}
