package com.stagecast.relay.recorder.assembly;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.recording.Ending;
import com.stagecast.relay.core.recording.RecorderMessage;
import com.stagecast.relay.core.recording.RecordingFile;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.ogg.OpusWriter;
import com.stagecast.relay.recorder.ogg.Soundtrack;
import com.stagecast.relay.recorder.piece.Contents;
import com.stagecast.relay.recorder.piece.Note;
import com.stagecast.relay.recorder.piece.Pieces;
import com.stagecast.relay.recorder.store.Store;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Merges every piece of a recording into one Ogg Opus file, which runs from its start to its stop. It holds a few pieces at a time. */
public final class Assembly {
    private static final DateTimeFormatter STAMP =
            DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final int MAX_FOLDER_LENGTH = 64;
    /** Tapes that date the stop further from the catalog's time have seen the clock move, and the file is made again by theirs. */
    private static final long SAME_STOP_WITHIN_MS = 50;

    private final Recording recording;
    private final Pieces pieces;
    private final long stopMs;
    private final Timeline timeline;
    private final Contents contents = new Contents();
    private final Gaps gaps;
    private final Speech speech;
    private final Strays strays;
    private final Mixes mixes = new Mixes();
    /** A room that goes on is not recorded past the stop, of which a recorder hears a little later. */
    private long cutAtNs;

    private boolean wasSetBack;
    private long bytes;
    private long durationMs;

    private Assembly(Recording recording, Pieces pieces, Speech speech, Strays strays, long stopMs) {
        this.strays = strays;
        this.stopMs = stopMs;
        this.speech = speech;
        this.recording = recording;
        this.pieces = pieces;
        timeline = new Timeline(recording);
        gaps = new Gaps(recording, stopMs);
        cutAtNs = cutOf(recording.stoppedAt(stopMs, recording.toEnd()));
    }

    /** It names the copies that the file was made from. Others may have been handed in since. */
    public static RecorderMessage.Assembled make(Store store, Recording recording) throws IOException {
        RecordingIndex index = findOrMake(store, recording, new Pieces(store, recording), recording.handedIn());
        return new RecorderMessage.Assembled(recording.id(), recording.edition(), index.recorders(), index.file());
    }

    /**
     * For a recording that a restore has brought back after its final file. Only what was said since then gets a file. That starts at the
     * first word, or at the first grant if a word may have gone unseen.
     *
     * @param grantedAtMs when the floor was first given again, or 0
     */
    public static RecorderMessage.EndedBefore makeSequel(
            Store store, Recording recording, Ending ending, long grantedAtMs) throws IOException {
        Pieces pieces = new Pieces(store, recording, ending.version());
        List<String> receipts = List.of(); // a recorder that was slow to clear the first pieces may have deleted them
        List<String> keys = pieces.list(receipts);
        Frame first = pieces.firstFrame(keys);
        long fromMs = (first == null || first.captureNs() >= cutOf(recording)) ? 0 : first.captureNs() / Timing.MS;
        if (grantedAtMs != 0
                && !isWatched(recording, pieces, keys, grantedAtMs, fromMs == 0 ? recording.stoppedAtMs() : fromMs)) {
            fromMs = grantedAtMs;
        }
        if (fromMs == 0) {
            return new RecorderMessage.EndedBefore(
                    ending,
                    0,
                    new RecorderMessage.Assembled(
                            recording.id(), recording.edition(), recording.handedIn(), RecordingFile.NONE));
        }
        RecordingIndex sequel = findOrMake(store, recording.sequelFrom(fromMs), pieces, receipts);
        return new RecorderMessage.EndedBefore(
                ending,
                sequel.startedAtMs(),
                new RecorderMessage.Assembled(recording.id(), recording.edition(), sequel.recorders(), sequel.file()));
    }

    private static boolean isWatched(Recording recording, Pieces pieces, List<String> keys, long fromMs, long toMs)
            throws IOException {
        Timeline timeline = new Timeline(recording);
        for (String key : keys) {
            var _ = timeline.takeBefore(pieces.lowestOf(key));
            timeline.addPiece(pieces.read(key));
        }
        long startMs = recording.startedAtMs();
        return Proof.of(timeline, startMs, new Spans())
                        .lacking(fromMs - startMs, toMs - startMs)
                        .length()
                == 0;
    }

    /** A file of pieces that came too late for the final one, and hold frames that it lacks. */
    static void makeExtra(Store store, Recording recording, List<String> keys) throws IOException {
        String name = nameOf(recording, "extra-" + HexFormat.of().toHexDigits(keys.hashCode()));
        var _ = makeOf(store, recording, new Pieces(store, recording), keys, name);
    }

    static long cutOf(Recording recording) {
        return recording.toEnd() ? Long.MAX_VALUE : recording.stoppedAtMs() * Timing.MS;
    }

    /** The index is written last. So if it is there, an earlier run has made this edition, and the pieces may have gone since. */
    private static RecordingIndex findOrMake(Store store, Recording recording, Pieces pieces, List<String> receipts)
            throws IOException {
        String name = nameOf(recording, Long.toString(recording.edition()));
        byte[] made = store.get(name + ".json");
        if (made == null) {
            List<String> keys = pieces.list(receipts);
            RecordingIndex same = findEarlier(store, recording, pieces, keys);
            return same != null ? same : makeOf(store, recording, pieces, keys, name);
        }
        RecordingIndex found = RecordingIndex.parse(made);
        if (found.id() != recording.id() || found.startedAtMs() != recording.startedAtMs()) {
            throw new IOException(store.locate(name + ".json") + " is of another recording");
        }
        return found;
    }

    /**
     * An assembler that was lost before it could report may have made the final file, under the name of its edition. A provisional one
     * is never taken, since users may have been told of that, and have deleted it.
     */
    private static @Nullable RecordingIndex findEarlier(
            Store store, Recording recording, Pieces pieces, List<String> keys) throws IOException {
        for (Map.Entry<String, Contents> file : pieces.contents().entrySet()) {
            boolean hasAll = keys.stream().allMatch(file.getValue()::hasPiece);
            byte[] made = hasAll ? store.get(folderOf(recording) + file.getKey() + ".json") : null;
            RecordingIndex found = made == null ? null : RecordingIndex.parse(made);
            if (found != null
                    && found.id() == recording.id()
                    && found.stoppedAtMs() == recording.stoppedAtMs()
                    && (found.file().whole() || found.recorders().containsAll(recording.recorders()))) {
                return found;
            }
        }
        return null;
    }

    private static RecordingIndex makeOf(
            Store store, Recording recording, Pieces pieces, List<String> keys, String name) throws IOException {
        String audio = name + ".opus";
        String index = RecordingFile.indexBeside(audio);
        Assembly assembly = new Assembly(recording, pieces, new Speech(), new Strays(), recording.stoppedAtMs());
        store.put(audio, assembly.contentOf(keys));
        long stopMs = assembly.timeline.stopMs();
        if (assembly.speech.hasLateName() || Math.abs(stopMs - recording.stoppedAtMs()) > SAME_STOP_WITHIN_MS) {
            assembly = new Assembly(recording, pieces, assembly.speech.rewound(), new Strays(), stopMs);
            store.put(audio, assembly.contentOf(keys));
        }
        if (!assembly.strays.isEmpty()) {
            assembly = new Assembly(
                    recording, pieces, assembly.speech.rewound(), assembly.strays.collected(), assembly.stopMs);
            store.put(audio, assembly.contentOf(keys));
        }
        pieces.addContents(name.substring(name.indexOf('/') + 1), assembly.contents);
        RecordingIndex result = assembly.index(store.locate(audio), store.locate(index));
        store.put(index, out -> out.write(result.toJson()));
        return result;
    }

    /** A room's name is any text, so only its plainest characters go into a path. */
    private static String folderOf(Recording recording) {
        String folder = recording.roomName().replaceAll("^-|[^A-Za-z0-9_-]", "_");
        return folder.substring(0, Math.min(folder.length(), MAX_FOLDER_LENGTH)) + "/";
    }

    /** The edition tells rooms apart whose folders are the same, and the last part tells clusters apart. */
    private static String nameOf(Recording recording, String edition) {
        return folderOf(recording)
                + STAMP.format(Instant.ofEpochMilli(recording.startedAtMs())) + "-" + edition + "-"
                + HexFormat.of().toHexDigits((int) (recording.salt() ^ recording.startedAtMs()));
    }

    private Store.Content contentOf(List<String> keys) {
        return out -> merge(keys, out);
    }

    private void merge(List<String> keys, OutputStream out) throws IOException {
        OpusWriter ogg = new OpusWriter(counted(out), Long.hashCode(recording.startedAtMs() + recording.id()));
        Soundtrack track = new Soundtrack(ogg);
        Pauses pauses = new Pauses((frame, ageNs) -> write(frame, ageNs, track, ogg));
        Takeovers takeovers = new Takeovers(strays, (frame, followsLoss) -> {
            gaps.onFrame(frame, followsLoss);
            if (frame.captureNs() >= cutAtNs) {
                return;
            }
            if (kindOf(frame) == Takeovers.Kind.MIX) { // a mixer's timeline leaves out no pause
                pauses.flush();
                writeMix(frame, track, ogg);
            } else {
                pauses.add(frame, timeline.takeAgeNs(frame));
            }
        });
        for (String key : keys) {
            passBefore(pieces.lowestOf(key), takeovers);
            read(key);
        }
        passBefore(Mark.LAST, takeovers);
        takeovers.flush();
        pauses.flush();
        ogg.silenceUntil(1000 * (Math.min(stopMs, timeline.stopMs() + SAME_STOP_WITHIN_MS) - recording.startedAtMs()));
        ogg.close();
        durationMs = ogg.endUs() / 1000;
    }

    private void read(String key) throws IOException {
        if (pieces.readsAll()) {
            contents.addPiece(key);
        }
        List<Note> notes = pieces.read(key);
        timeline.addPiece(notes);
        for (Note note : notes) {
            if (note instanceof Note.Holder holder) {
                speech.onHolder(holder);
            } else if (note instanceof Note.Setback setback) {
                gaps.onSetback(setback);
                wasSetBack = true;
                cutAtNs = Long.MAX_VALUE;
            }
        }
    }

    private void passBefore(Mark mark, Takeovers takeovers) throws IOException {
        for (Frame frame : timeline.takeBefore(mark)) {
            contents.addFrame(frame);
            Takeovers.Kind kind = kindOf(frame);
            takeovers.add(
                    kind == Takeovers.Kind.MIX ? onItsSideOfTheCut(mixes.asMixed(frame), frame) : frame,
                    kind,
                    timeline.doubtNs(frame));
        }
    }

    private Takeovers.Kind kindOf(Frame frame) {
        return wasSetBack
                ? Takeovers.Kind.UNDATED
                : speech.isOfStage(frame) ? Takeovers.Kind.MIX : Takeovers.Kind.VOICE;
    }

    /** What was said before the stop belongs in the file, though it was mixed after it. */
    private Frame onItsSideOfTheCut(Frame mixed, Frame said) {
        long atNs = said.captureNs() < cutAtNs
                ? Math.min(mixed.captureNs(), cutAtNs - 1)
                : Math.max(mixed.captureNs(), cutAtNs);
        return Timeline.shifted(said, atNs - said.captureNs());
    }

    private void writeMix(Frame frame, Soundtrack track, OpusWriter ogg) throws IOException {
        long ageNs = timeline.takeAgeNs(frame);
        Frame fitted = mixes.fitted(frame, recording.startedAtMs() * Timing.MS + 1000 * ogg.endUs());
        if (fitted == null) {
            speech.onFrame(frame, ogg.endUs() / 1000, ogg.endUs() / 1000);
        } else {
            write(fitted, ageNs, track, ogg);
        }
    }

    private void write(Frame frame, long ageNs, Soundtrack track, OpusWriter ogg) throws IOException {
        long before = track.packets();
        if (before == 0) {
            ogg.silenceUntil(frame.captureNs() / 1000 - 1000 * recording.startedAtMs());
        }
        track.add(frame, ageNs);
        if (track.packets() > before) {
            speech.onFrame(frame, Math.max(0, ogg.endUs() - frame.durationUs()) / 1000, ogg.endUs() / 1000);
        } else {
            gaps.onUnusable(frame);
        }
    }

    private RecordingIndex index(String audio, String index) {
        List<RecordingIndex.Hole> holes = gaps.holes(timeline);
        List<RecordingIndex.Span> unwatched = gaps.unwatched(timeline);
        RecordingFile file = new RecordingFile(
                audio,
                index,
                durationMs,
                bytes,
                holes.isEmpty() && unwatched.isEmpty(),
                holes.stream().mapToLong(RecordingIndex.Hole::frames).sum(),
                unwatched.stream()
                        .mapToLong(span -> span.endMs() - span.startMs())
                        .sum());
        return new RecordingIndex(
                RecordingIndex.FORMAT,
                recording.id(),
                recording.roomName(),
                recording.room(),
                recording.startedAtMs(),
                recording.stoppedAtMs(),
                file,
                recording.handedIn(),
                speech.turns(),
                holes,
                unwatched);
    }

    /** It passes on neither a flush nor a close, which are the store's to do. */
    private OutputStream counted(OutputStream out) {
        return new OutputStream() {
            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] page, int offset, int length) throws IOException {
                out.write(page, offset, length);
                bytes += length;
            }
        };
    }
}
