package com.stagecast.relay.recorder.spool;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.recording.RecordingFile;
import com.stagecast.relay.recorder.assembly.Assembly;
import com.stagecast.relay.recorder.assembly.RecordingIndex;
import com.stagecast.relay.recorder.piece.Pieces;
import com.stagecast.relay.recorder.store.FolderStore;
import com.stagecast.relay.recorder.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Release 0.4.0 wrote the pieces with Ann's turn and the spool with Bo's, and later made the file of them. */
class OldReleaseTest {
    private static final Path OLD = Path.of("src/test/resources/release-0.4.0");

    @TempDir
    Path folder;

    @Test
    void itsPiecesAndItsSpoolMakeTheFileThatItMade() throws IOException {
        Store store = new FolderStore(folder);
        for (String piece : new SpoolFolder(OLD.resolve("pieces")).list()) {
            store.put(".pieces/1798761602462-5/" + piece, out -> Files.copy(OLD.resolve("pieces", piece), out));
        }
        SpoolDisk spool = new SpoolFolder(OLD.resolve("spool"));
        String segment = spool.list().getFirst();
        SegmentFormat.Part part =
                SegmentFormat.split(segment, List.of(spool.read(segment))).getFirst();
        new Pieces(store, part.recording).add("cell-1-recorder-1", part.notes.toBytes());

        RecordingFile file = Assembly.make(store, part.recording).file();

        assertThat(Path.of(file.audio())).hasSameBinaryContentAs(OLD.resolve("final.opus"));
        assertThat(RecordingIndex.parse(Files.readAllBytes(Path.of(file.index()))))
                .usingRecursiveComparison()
                .ignoringFields("file.audio", "file.index", "recorders")
                .isEqualTo(RecordingIndex.parse(Files.readAllBytes(OLD.resolve("final.json"))));
        assertThat(file.whole()).isTrue();
    }
}
