package com.stagecast.relay.recorder.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.piece.Note;
import com.stagecast.relay.recorder.piece.Pieces;
import com.stagecast.relay.recorder.store.FolderStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TwoTapesTest {
    private static final long START_MS = 1_000_000;
    private static final int SECOND_TAKE = 12;
    private static final int FRAMES = 60;

    @Test
    void aTakeThatOneOfThemDatesTooEarlyKeepsItsFirstWords(@TempDir Path folder) throws IOException {
        Recording recording = new Recording(
                0, 5, 4, "final", true, false, START_MS, START_MS + 20 * FRAMES, List.of("a", "b"), List.of(), "a", 9);
        Timeline timeline = new Timeline(recording, _ -> 0);
        timeline.addPiece(tape(1, 130));
        timeline.addPiece(tape(2, 0));
        List<Integer> kept = new ArrayList<>();
        Pieces pieces = new Pieces(new FolderStore(folder), recording);
        Gaps gaps = new Gaps(recording, new Survey(recording, pieces, List.of()));
        Takeovers takeovers = new Takeovers(new Strays(), gaps, frame -> kept.add((int) frame.payload()[1]));

        for (Frame frame : timeline.takeBefore(Mark.LAST)) {
            takeovers.add(frame, Takeovers.Kind.VOICE, timeline.doubtNs(frame));
        }
        takeovers.flush();

        assertThat(kept).isEqualTo(IntStream.range(0, FRAMES).boxed().toList());
    }

    /** The second take comes by a link that is this slow. */
    private static List<Note> tape(long id, long delayMs) {
        List<Note> notes = new ArrayList<>(List.of(new Note.Clock(id, START_MS, 0, true)));
        for (int i = 0; i < FRAMES; i++) {
            long earlyMs = i < SECOND_TAKE ? 0 : delayMs;
            Frame frame = new Frame(
                    7,
                    (i < SECOND_TAKE ? 1 : 2) * Checkpoint.STEP + i,
                    i == 0 || i == SECOND_TAKE,
                    20_000L * i,
                    20_000,
                    (START_MS + 20L * i - earlyMs) * Timing.MS,
                    Lane.A,
                    1,
                    new byte[] {(byte) 0xf8, (byte) i, 1, 1, 1, 1, 1, 1, 1, 1});
            if (frame.startsTake()) {
                notes.add(new Note.Age(Mark.of(frame), earlyMs + 1));
            }
            notes.add(new Note.Audio(frame));
        }
        return notes;
    }
}
