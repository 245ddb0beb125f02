package com.stagecast.relay.control.directory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.level.TooOldException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DirectoryTest {
    private static final long ROOM = 7;
    private static final Seat ANA = new Seat(ROOM, "ana");
    private static final Seat BO = new Seat(ROOM, "bo");

    /** What the first release wrote. These never change: a new format gets fixtures of its own. */
    private static final byte[] FORMAT_1_ENTRY = HexFormat.of()
            .parseHex(
                    "0101016300000000000000030201610101010703616e610a0201620201020703616e61140802637914050201630301010702626f1e03010304010806");

    private static final byte[] FORMAT_1_SNAPSHOT = HexFormat.of()
            .parseHex(
                    "0103050102016101000000000000000101010703616e61140162020000000000000001010001070203616e611401020002626f1e0001");

    /** Written by 0.3.0. Ana is seated under generation 10, and has a join of 20 open. Bo gave one of 40 up. */
    private static final byte[] SNAPSHOT_WITH_OPEN_JOINS = HexFormat.of()
            .parseHex(
                    "0102050002016101000000000000000101000162020000000000000001020001070203616e610a01010002626f1e010100050203616e61010214146302626f002828");

    private final Directory directory = new Directory();

    @Test
    void keepsTheHighestGenerationInWhateverOrderTheyLand() {
        assign(ANA.at(20_000), ANA.at(10_000), ANA.at(20_000));

        assertThat(directory.generation(ANA)).isEqualTo(20_000);
        assertThat(directory.size()).isOne();
    }

    @Test
    void coversEveryRejoinInARoomOnceOneIsCommittedButNoNewDevice() {
        Seat elsewhere = new Seat(8, "bo");
        assign(ANA.at(10_000), BO.at(20_000), elsewhere.at(20_000));
        assertThat(directory.covers(BO.at(20_001))).isFalse();

        assign(ANA.at(10_001));

        assertThat(directory.covers(BO.at(20_001))).isTrue();
        assertThat(directory.generation(BO)).isEqualTo(20_099);
        assertThat(List.of(BO.at(20_100), elsewhere.at(20_001), new Seat(ROOM, "cy").at(1)))
                .noneMatch(directory::covers);
    }

    @Test
    void keepsNothingOfAForgottenAssignment() throws IOException {
        byte[] empty = snapshot(directory);
        assign(ANA.at(10_000), ANA.at(10_001));
        assertThat(snapshot(directory)).asString(ISO_8859_1).contains("ana");

        apply(directory, new Command.Forget(List.of(ANA)));

        assertThat(snapshot(directory)).isEqualTo(empty);
        assertThat(directory.weight()).isZero();
    }

    @Test
    void endsTheLeadersEraWhenItIsRecovered() {
        apply(directory, new Command.BeginEra(5));
        assertThat(directory.era()).isEqualTo(5);

        directory.onRecovered(1000);

        assertThat(directory.era()).isZero();
    }

    @Test
    void goesOnFromASnapshotExactlyAsFromTheLog() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        List<Seat> seats = List.of(ANA, BO, new Seat(ROOM, "cy"), new Seat(8, "cy"), new Seat(8, "di"));
        Directory copy = new Directory();
        for (int step = 0; step < 20_000; step++) {
            if (step % 50 == 0) {
                copy.restore(new ByteArrayInputStream(snapshot(directory)));
            }
            Seat seat = seats.get(random.nextInt(seats.size()));
            byte[] entry = switch (random.nextInt(20)) {
                case 0 -> FORMAT_1_ENTRY;
                case 1 -> entry(new Command.ForgetInherited());
                case 2 -> entry(new Command.EndRooms(List.of(seat.room())));
                case 3, 4, 5 -> entry(new Command.Forget(List.of(seat)));
                default -> entry(new Command.Assign(List.of(seat.at(1 + random.nextInt(300)))));
            };
            directory.apply(entry);
            copy.apply(entry);

            assertThat(seats).allMatch(each -> copy.generation(each) == directory.generation(each));
            assertThat(copy.size()).isEqualTo(directory.size());
            assertThat(copy.weight()).isEqualTo(directory.weight());
        }
    }

    @Test
    void membersThatOpenOldRecordsFromTheLogAndFromASnapshotEndUpAlike() throws IOException {
        Directory fromSnapshot = new Directory();
        fromSnapshot.restore(new ByteArrayInputStream(FORMAT_1_SNAPSHOT));
        directory.apply(FORMAT_1_ENTRY);

        for (Directory member : List.of(directory, fromSnapshot)) {
            assertThat(List.of(ANA, BO)).extracting(member::generation).containsExactly(20L, 30L);
            assertThat(member.covers(ANA.at(20)))
                    .as("before it is committed again")
                    .isFalse();
            apply(member, new Command.Assign(List.of(ANA.at(20))));
            apply(member, new Command.ForgetInherited());
            assertThat(List.of(ANA, BO)).extracting(member::generation).containsExactly(20L, 0L);
        }
        assertThat(snapshot(fromSnapshot)).isEqualTo(snapshot(directory));
    }

    @Test
    void keepsTheAcknowledgedJoinsOfAnOldSnapshotThatWereNotTakenUp() throws IOException {
        directory.restore(new ByteArrayInputStream(SNAPSHOT_WITH_OPEN_JOINS));

        assertThat(List.of(ANA, BO)).extracting(directory::generation).containsExactly(20L, 40L);
    }

    @Test
    void refusesAFormatThatItDoesNotKnow() {
        assertThatIOException()
                .isThrownBy(() -> directory.restore(new ByteArrayInputStream(new byte[] {0})))
                .withMessageContaining("format 0");
        assertThatThrownBy(() -> directory.restore(new ByteArrayInputStream(new byte[] {40})))
                .isInstanceOf(TooOldException.class);
    }

    @Test
    void anySnapshotOverAnyStateBehavesAndSavesAsOnANewMember() throws IOException {
        for (int seed = 0; seed < 100; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Directory author = new Directory();
            Directory used = new Directory();
            Directory fresh = new Directory();
            used.apply(FORMAT_1_ENTRY);
            applyAtRandom(random, List.of(author));
            applyAtRandom(random, List.of(used));

            used.restore(new ByteArrayInputStream(snapshot(author)));
            fresh.restore(new ByteArrayInputStream(snapshot(author)));
            applyAtRandom(random, List.of(author, used, fresh));

            assertThat(snapshot(used)).as("seed " + seed).isEqualTo(snapshot(fresh));
            assertThat(used.weight()).isEqualTo(author.weight());
            assertThat(used.seats())
                    .containsExactlyInAnyOrderElementsOf(author.seats())
                    .allMatch(seat -> used.generation(seat) == author.generation(seat));
        }
    }

    private static void applyAtRandom(SplittableRandom random, List<Directory> members) {
        for (int left = random.nextInt(80); left > 0; left--) {
            Seat seat = new Seat(1 + random.nextInt(3), "fan-" + random.nextInt(8));
            Command command = switch (random.nextInt(12)) {
                case 0 -> new Command.EndRooms(List.of(seat.room()));
                case 1, 2, 3 -> new Command.Forget(List.of(seat));
                default -> new Command.Assign(List.of(seat.at(1 + random.nextInt(400))));
            };
            members.forEach(member -> apply(member, command));
        }
    }

    private void assign(Seat.At... seats) {
        apply(directory, new Command.Assign(List.of(seats)));
    }

    private static void apply(Directory to, Command command) {
        to.apply(entry(command));
    }

    private static byte[] entry(Command command) {
        return command.write(Command.newEntry()).toBytes();
    }

    private static byte[] snapshot(Directory of) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        of.snapshot().writeTo(out);
        return out.toByteArray();
    }
}
