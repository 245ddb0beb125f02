package com.stagecast.relay.recorder.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.recording.RecordingFile;
import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.recorder.ogg.OpusReader;
import com.stagecast.relay.recorder.piece.Note;
import com.stagecast.relay.recorder.piece.Pieces;
import com.stagecast.relay.recorder.store.FolderStore;
import com.stagecast.relay.recorder.store.Store;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A stage's mixer that is cut off goes on by itself, and a few of those frames reach a recorder. */
class MixersInAFileTest {
    private static final long START_MS = 1_000_000;
    private static final int VOICE_ACTIVITY = 0x80;

    private final Writer notes = Note.writeHolder(new Writer(), 7, Names.STAGE);
    private int frames = 600;
    private boolean isDeaf;
    /** How late the oldest voice is, which dates a mix that is not silent. */
    private int lagMs;

    @TempDir
    Path folder;

    @Test
    void itsLastFrameDoesNotTakeThePlaceOfItsSuccessorsFirstOnes() throws IOException {
        mix(1, 0, 50, true);
        mix(1, 65, 66, false);
        mix(2, 50, 600, true);

        assertThatTheFileHasEachMomentOnce();
    }

    @Test
    void framesThatAreNumberedAboveTheMixThatWasHeardAddNoSilence() throws IOException {
        mix(1, 0, 550, true);
        mix(2, 50, 52, true);
        mix(3, 550, 600, true);

        assertThatTheFileHasEachMomentOnce();
    }

    @Test
    void whatADeafMixerMakesDoesNotTakeThePlaceOfItsSuccessorsWords() throws IOException {
        mix(1, 0, 50, true);
        isDeaf = true;
        mix(1, 50, 70, false);
        isDeaf = false;
        mix(2, 50, 600, true);

        assertThatTheFileHasEachMomentOnce();
    }

    @Test
    void framesThatAreNumberedAboveAMixFillItsHole() throws IOException {
        mix(1, 0, 500, true);
        mix(1, 520, 600, false);
        mix(2, 495, 525, true);

        assertThatTheFileHasEachMomentOnce();
    }

    @Test
    void soDoThoseThatAreNumberedLongAfterIt() throws IOException {
        mix(1, 0, 50, true);
        mix(1, 70, 550, false);
        mix(2, 45, 75, true);
        mix(3, 550, 600, true);

        assertThatTheFileHasEachMomentOnce();
    }

    @Test
    void mixersThatOverlapWhileAVoiceIsLateDoNotMakeTheFileLonger() throws IOException {
        for (int from = 0; from < 600; from += 60) {
            begin(1 + from, from);
            lagMs = 170;
            mix(1 + from, from + 2, Math.min(from + 70, 600), false);
        }

        assertThatTheFileHasEachMomentFrom(2);
    }

    @Test
    void norDoesTheSilenceWithWhichEachBegins() throws IOException {
        frames = 3100;
        lagMs = 40;
        begin(1, 0);
        mix(1, 2, 3000, false);
        begin(2, 2998);
        mix(2, 3000, 3100, false);

        assertThatTheFileHasEachMomentFrom(2);
    }

    @Test
    void aLateVoiceCostsTheMixerBeforeNoFrameAndNeitherDoesAHandOver() throws IOException {
        begin(1, 0);
        mix(1, 2, 200, false);
        begin(2, 198);
        lagMs = 170;
        mix(2, 200, 400, false);
        mix(3, 400, 600, true);

        assertThatTheFileHasEachMomentFrom(2);
    }

    @Test
    void aFewDatesThatAreTooLateAddNoSilence() throws IOException {
        mix(1, 0, 200, true);
        lagMs = -250;
        mix(1, 200, 203, false);
        lagMs = 0;
        mix(1, 203, 600, false);

        assertThatTheFileHasEachMomentOnce();
    }

    private void begin(long step, int at) {
        isDeaf = true;
        mix(step, at, at + 2, true);
        isDeaf = false;
    }

    private void mix(long step, int from, int to, boolean startsTake) {
        for (int i = from; i < to; i++) {
            byte[] payload = ByteBuffer.allocate(6)
                    .put((byte) 0x78)
                    .put((byte) (isDeaf ? 0 : VOICE_ACTIVITY))
                    .putInt(isDeaf ? 0 : i)
                    .array();
            Frame frame = new Frame(
                    7, step * Checkpoint.STEP + i, startsTake && i == from, 20_000L * i, 20_000, 0, Lane.A, 0, payload);
            Note.writeAudio(notes, new FrameBuffer().set(frame), 1000 * (START_MS + 20L * i - (isDeaf ? 0 : lagMs)));
        }
    }

    private void assertThatTheFileHasEachMomentOnce() throws IOException {
        assertThatTheFileHasEachMomentFrom(0);
    }

    private void assertThatTheFileHasEachMomentFrom(int firstSound) throws IOException {
        Recording recording = new Recording(
                0, 5, 4, "final", true, false, START_MS, START_MS + 20L * frames, List.of("a"), List.of(), "a", 9);
        Store store = new FolderStore(folder);
        new Pieces(store, recording).add("a", notes.toBytes());

        RecordingFile file = Assembly.make(store, recording).file();

        assertThat(file.durationMs()).isEqualTo(20L * frames);
        assertThat(file.missingFrames()).isZero();
        OpusReader audio = new OpusReader(new ByteArrayInputStream(Files.readAllBytes(Path.of(file.audio()))));
        for (int i = 0; i < frames; i++) {
            assertThat(ByteBuffer.wrap(audio.next().bytes()).getInt(2)).isEqualTo(i < firstSound ? 0 : i);
        }
    }
}
