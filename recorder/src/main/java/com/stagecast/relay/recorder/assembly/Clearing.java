package com.stagecast.relay.recorder.assembly;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.recording.Ending;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.recorder.piece.Contents;
import com.stagecast.relay.recorder.piece.Note;
import com.stagecast.relay.recorder.piece.Pieces;
import com.stagecast.relay.recorder.store.Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Deletes the pieces of a recording whose file is final. A piece goes only if a file is known to hold all of it. */
public final class Clearing {
    private Clearing() {}

    /**
     * A recorder whose pieces hold more than the files do first makes a file of those. It leaves such pieces of others to them.
     *
     * @return false if it stopped at speech from after a restore that no file has, so that the recording must be opened again
     */
    public static boolean clear(Store store, Recording recording, String self, @Nullable Ending told)
            throws IOException {
        Pieces pieces = new Pieces(store, recording);
        if (told != null) {
            pieces.markEnded(self, told);
        }
        Ending ending = pieces.ending();
        Collection<Contents> filed = pieces.contents().values();
        List<String> unfiled = new ArrayList<>();
        for (String key : pieces.deleteReceipts()) {
            boolean isMerged = filed.stream().anyMatch(contents -> contents.hasPiece(key));
            List<Note> notes = isMerged ? List.of() : pieces.readIfThere(key);
            boolean areFlagged = Note.areFlagged(notes);
            List<Note.Audio> lacking = notes.stream()
                    .flatMap(note -> note instanceof Note.Audio audio ? Stream.of(audio) : Stream.empty())
                    .filter(audio -> filed.stream().noneMatch(contents -> contents.hasFrame(audio.frame())))
                    .filter(audio -> areFlagged || isDatedBeforeTheStop(audio.frame(), recording, ending))
                    .toList();
            if (ending != null && lacking.stream().anyMatch(audio -> ending.isBeforeRestoreOf(audio.floorGrant()))) {
                return false;
            }
            if (lacking.isEmpty()) {
                store.delete(key);
            } else if (pieces.isOf(self, key)) {
                unfiled.add(key);
            }
        }
        if (!unfiled.isEmpty()) {
            Assembly.makeExtra(
                    store, asFiled(recording, ending).withRecorders(recording.recorders(), List.of(self)), unfiled);
            for (String key : unfiled) {
                store.delete(key);
            }
        }
        return true;
    }

    private static boolean isDatedBeforeTheStop(Frame frame, Recording recording, @Nullable Ending ending) {
        boolean isOfLaterRun = ending != null && ending.isBeforeRestoreOf(frame.grant());
        return frame.captureNs() < Survey.cutOf(isOfLaterRun ? recording : asFiled(recording, ending));
    }

    /** A recorder that has missed the stop knows only when it noticed that. */
    private static Recording asFiled(Recording recording, @Nullable Ending ending) {
        return ending == null
                ? recording
                : recording.stoppedAt(recording.startedAtMs() + ending.file().durationMs(), recording.toEnd());
    }
}
