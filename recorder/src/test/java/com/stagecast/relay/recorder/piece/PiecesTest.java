package com.stagecast.relay.recorder.piece;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.recording.Ending;
import com.stagecast.relay.core.recording.RecordingFile;
import com.stagecast.relay.media.recording.AirReport;
import com.stagecast.relay.media.recording.Point;
import com.stagecast.relay.media.recording.Run;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.recorder.assembly.Assembly;
import com.stagecast.relay.recorder.assembly.Clearing;
import com.stagecast.relay.recorder.assembly.RecordingIndex;
import com.stagecast.relay.recorder.spool.SpoolFolder;
import com.stagecast.relay.recorder.store.FolderStore;
import com.stagecast.relay.recorder.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PiecesTest {
    private static final Recording RECORDING =
            new Recording(0, 5, 4, "final", true, true, 1000, 2000, List.of("a", "b"), List.of("a", "b"), "a", 9);

    @TempDir
    Path folder;

    @Test
    void aPieceOfFormatThreeKeepsItsBytes() throws IOException {
        Pieces pieces = new Pieces(new FolderStore(folder), RECORDING);
        Run run = new Run(7, 3, 4, 100 * Timing.MS, 140 * Timing.MS, true);
        AirReport report = new AirReport(
                5,
                Lane.B,
                6,
                "",
                1,
                8,
                Point.ofCatalog(5),
                new Point(6, 2),
                90 * Timing.MS,
                100 * Timing.MS,
                List.of(run));
        Writer notes = Note.writeHolder(Note.writeClock(new Writer(), 1, 2, 3), 7, "ann");
        Note.writeReport(notes, report, 100);
        FrameBuffer frame = new FrameBuffer().set(new Frame(7, 3, true, 0, 20_000, 0, Lane.A, 0, new byte[] {0x78}));
        Note.writeUnflagged(Note.writeAudio(notes, frame, 9), frame, 9);
        pieces.add("a", notes.toBytes());

        String key = pieces.list(List.of()).getFirst();
        assertThat(HexFormat.of().formatHex(Files.readAllBytes(folder.resolve(key))))
                .startsWith("03" + "0a0a00000000000000010205" + "020703616e6e"
                        + "0b1364050106000108000506020a01070301017850" + "0107030100a09c01090178"
                        + "0c0b0107030100a09c01090178");
        assertThat(pieces.lowestOf(key)).isEqualTo(new Mark(7, 3));
        assertThat(pieces.read(key))
                .hasSize(5)
                .startsWith(new Note.Clock(1, 2, 3, true), new Note.Holder(7, "ann"), new Note.Report(report));
    }

    @Test
    void aKindOfNoteThatALaterReleaseAddsIsShippedAndIsNotLeftOutOfAFile() throws IOException {
        Store store = new FolderStore(folder);
        Pieces pieces = new Pieces(store, RECORDING);
        String key = pieces.add(
                "a", withFrame(new Writer().u8(99).text("a caption"), 7).toBytes());
        pieces.handIn("a");
        pieces.handIn("b");

        assertThat(pieces.lowestOf(key)).isEqualTo(new Mark(7, 1));
        assertThatThrownBy(() -> Assembly.make(store, RECORDING)).hasMessageContaining("Upgrade this recorder");
    }

    @Test
    void aNameThatComesInALaterPieceThanItsFramesIsInTheIndex() throws IOException {
        Store store = new FolderStore(folder);
        Pieces pieces = new Pieces(store, RECORDING);
        pieces.add("a", withFrame(new Writer(), 7).toBytes());
        pieces.add("a", withFrame(Note.writeHolder(new Writer(), 8, "bob"), 8).toBytes());
        pieces.add(
                "a",
                withFrame(Note.writeHolder(Note.writeHolder(new Writer(), 7, "ann"), 9, "cy"), 9)
                        .toBytes());
        pieces.handIn("a");
        pieces.handIn("b");

        Path index = Path.of(Assembly.make(store, RECORDING).file().index());

        assertThat(RecordingIndex.parse(Files.readAllBytes(index)).speech())
                .extracting(RecordingIndex.Turn::speaker)
                .containsExactly("ann", "bob", "cy");
    }

    private static Writer withFrame(Writer notes, long grant) {
        Frame frame = new Frame(grant, 1, true, 0, 20_000, 0, Lane.A, 0, new byte[] {0x78});
        return Note.writeAudio(notes, new FrameBuffer().set(frame), 1_000_000 + 20_000 * grant);
    }

    @Test
    void aMarkerOfFormatOneKeepsItsBytesAndOutlastsThePieces() throws IOException {
        Pieces pieces = new Pieces(new FolderStore(folder), RECORDING);
        Ending ending = new Ending(10, 20, new RecordingFile("x.opus", "x.json", "", 3, 4, false, 5, 6));
        assertThat(pieces.ending()).isNull();

        Clearing.clear(new FolderStore(folder), RECORDING, "a", ending);

        assertThat(pieces.ending()).isEqualTo(ending);
        Path marker = folder.resolve(".finished/1000-5/a.ending");
        assertThat(HexFormat.of().formatHex(Files.readAllBytes(marker)))
                .isEqualTo("010a14" + "06782e6f707573" + "000304000506");
        Files.write(marker, new byte[] {1, 10});
        assertThat(pieces.ending()).as("once it is cut short").isNull();
    }

    @Test
    void noFileIsMadeInAFolderThatTheOtherRecorderDoesNotShare() throws IOException {
        Store store = new FolderStore(folder);
        new Pieces(store, RECORDING).handIn("a");

        assertThatThrownBy(() -> Assembly.make(store, RECORDING)).hasMessageContaining("lacks what b has put there");
    }

    @Test
    void anAssemblerThatRestartsAfterThePiecesHaveGoneLeavesItsFileAlone() throws IOException {
        Store store = new FolderStore(folder);
        Pieces pieces = new Pieces(store, RECORDING);
        Writer notes = new Writer();
        for (Lane lane : Lane.values()) {
            Note.writeReport(
                    notes, new AirReport(5, lane, 6, "", 1, 8, Point.ofCatalog(5), Point.END, 0, 0, List.of()), 2000);
        }
        pieces.add("a", notes.toBytes());
        pieces.handIn("a");
        pieces.handIn("b");
        RecordingFile first = Assembly.make(store, RECORDING).file();
        Clearing.clear(store, RECORDING, "a", null);
        assertThat(folder.resolve(".pieces")).isEmptyDirectory();
        pieces.handIn("a");
        pieces.handIn("b");

        assertThat(Assembly.make(store, RECORDING).file()).isEqualTo(first).matches(RecordingFile::whole);
    }

    @Test
    void clustersThatStartLikeRecordingsInOneMillisecondKeepThemApart() throws IOException {
        Store store = new FolderStore(folder);
        List<Recording> twins = LongStream.of(7, 8)
                .mapToObj(salt ->
                        new Recording(salt, 5, 4, "final", true, true, 1000, 2000, List.of("a"), List.of("a"), "a", 9))
                .toList();
        for (Recording each : twins) {
            Pieces pieces = new Pieces(store, each);
            pieces.add(
                    "a",
                    withFrame(Note.writeHolder(new Writer(), each.salt(), "of " + each.salt()), each.salt())
                            .toBytes());
            pieces.handIn("a");
        }

        for (Recording each : twins) {
            Path index = Path.of(Assembly.make(store, each).file().index());
            Clearing.clear(store, each, "a", null);

            assertThat(RecordingIndex.parse(Files.readAllBytes(index)).speech())
                    .extracting(RecordingIndex.Turn::speaker)
                    .containsExactly("of " + each.salt());
        }
    }

    @Test
    void aLateCopyWithMoreThanTheFinalFileIsDeletedOnlyOnceItHasAFileOfItsOwn() throws IOException {
        Store store = new FolderStore(folder);
        Pieces pieces = new Pieces(store, RECORDING);
        pieces.add("a", withFrame(new Writer(), 7).toBytes());
        pieces.handIn("a");
        Recording early = RECORDING.withRecorders(List.of("a", "b"), List.of("a"));
        Ending ending = new Ending(10, 2000, Assembly.make(store, early).file());
        pieces.add("b", withFrame(new Writer(), 7).toBytes());
        pieces.add("b", withFrame(Note.writeHolder(new Writer(), 8, "bob"), 8).toBytes());

        Clearing.clear(store, RECORDING, "a", ending);
        assertThat(pieces.list(List.of())).map(pieces::lowestOf).containsExactly(new Mark(8, 1));
        Clearing.clear(store, RECORDING, "b", ending);

        assertThat(pieces.list(List.of())).isEmpty();
        assertThat(store.list("final"))
                .filteredOn(key -> key.matches(".*-extra-.*json"))
                .singleElement()
                .satisfies(key -> assertThat(RecordingIndex.parse(Files.readAllBytes(folder.resolve(key)))
                                .speech())
                        .extracting(RecordingIndex.Turn::speaker)
                        .containsExactly("bob"));
    }

    @Test
    void onlyItsOwnerCanReadAStoreOrASpool() throws IOException {
        new FolderStore(folder.resolve("store")).put("final/x.opus", out -> out.write(1));
        new SpoolFolder(folder.resolve("spool")).append("x", List.of(new byte[1]));

        try (Stream<Path> made = Files.walk(folder)) {
            assertThat(made.skip(1))
                    .hasSize(5)
                    .allSatisfy(path -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                            .endsWith("------"));
        }
    }
}
