package com.stagecast.relay.recorder.spool;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.recording.RecordingFile;
import com.stagecast.relay.recorder.assembly.Assembly;
import com.stagecast.relay.recorder.assembly.RecordingIndex;
import com.stagecast.relay.recorder.ogg.OpusReader;
import com.stagecast.relay.recorder.piece.Pieces;
import com.stagecast.relay.recorder.store.FolderStore;
import com.stagecast.relay.recorder.store.Store;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each release wrote the pieces with a first turn and the spool with a second, and later made the file of them. */
class OldReleaseTest {
    private static final Path OLD = Path.of("src/test/resources/release-0.4.0");
    private static final Path KILLED = Path.of("src/test/resources/release-0.5.0");

    @TempDir
    Path folder;

    @Test
    void itsPiecesAndItsSpoolMakeTheFileThatItMade() throws IOException {
        RecordingFile file = assemble(OLD, OLD, "1798761602462-5", "cell-1-recorder-1");

        assertThat(Path.of(file.audio())).hasSameBinaryContentAs(OLD.resolve("final.opus"));
        assertThat(RecordingIndex.parse(Files.readAllBytes(Path.of(file.index()))))
                .usingRecursiveComparison()
                .ignoringFields("file.audio", "file.index", "recorders")
                .isEqualTo(RecordingIndex.parse(Files.readAllBytes(OLD.resolve("final.json"))));
        assertThat(file.whole()).isTrue();
    }

    /** It was killed while it recorded, and filled its file with silence up to then. The panel is a stage. */
    @ParameterizedTest
    @CsvSource({"talk, 1799593503757-11-57270526", "panel, 1799593494436-7-57270526"})
    void aRecordingThatItLeftUnfinishedKeepsAllItsSound(String room, String piecesAt) throws IOException {
        Path old = KILLED.resolve(room);
        RecordingFile file = assemble(KILLED, old, piecesAt, "recorder-1");
        RecordingIndex index = RecordingIndex.parse(Files.readAllBytes(Path.of(file.index())));

        assertThat(soundIn(Path.of(file.audio())))
                .hasSizeGreaterThan(100)
                .isEqualTo(soundIn(old.resolve("final.opus")));
        assertThat(index.speech())
                .hasSize(2)
                .isEqualTo(RecordingIndex.parse(Files.readAllBytes(old.resolve("final.json")))
                        .speech());
        assertThat(index.missing()).isEmpty();
    }

    private RecordingFile assemble(Path release, Path room, String piecesAt, String recorder) throws IOException {
        Store store = new FolderStore(folder);
        for (String piece : new SpoolFolder(room.resolve("pieces")).list()) {
            store.put(".pieces/" + piecesAt + "/" + piece, out -> Files.copy(room.resolve("pieces", piece), out));
        }
        SpoolDisk spool = new SpoolFolder(release.resolve("spool"));
        String segment = spool.list().getFirst();
        SegmentFormat.Part part = SegmentFormat.split(segment, List.of(spool.read(segment))).stream()
                .filter(each -> piecesAt.startsWith(each.recording.startedAtMs() + "-"))
                .findFirst()
                .orElseThrow();
        new Pieces(store, part.recording).add(recorder, part.notes.toBytes());
        return Assembly.make(store, part.recording).file();
    }

    /** Each packet with its time, but for those that fill pauses. */
    private static List<String> soundIn(Path audio) throws IOException {
        OpusReader reader = new OpusReader(new ByteArrayInputStream(Files.readAllBytes(audio)));
        List<String> packets = new ArrayList<>();
        for (OpusReader.Packet packet = reader.next(); packet != null; packet = reader.next()) {
            if (packet.bytes().length > 16) {
                packets.add(packet.startUs() + " " + HexFormat.of().formatHex(packet.bytes()));
            }
        }
        return packets;
    }
}
