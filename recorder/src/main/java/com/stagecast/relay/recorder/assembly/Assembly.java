package com.stagecast.relay.recorder.assembly;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.recording.Ending;
import com.stagecast.relay.core.recording.RecorderMessage;
import com.stagecast.relay.core.recording.RecordingFile;
import com.stagecast.relay.media.recording.Point;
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
import java.util.HashMap;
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
    /** A file ends at the catalog's date for the stop, unless the tapes put that further away, and so have seen the clock move. */
    private static final long SAME_STOP_WITHIN_MS = 50;

    private final Recording recording;
    private final Pieces pieces;
    private final Survey survey;
    private final Timeline timeline;
    private final Contents contents = new Contents();
    private final Gaps gaps;
    private final Speech speech;
    private final MessageFile messages;

    /** By a voice's track, and under 0 for the lone holders. */
    private final Map<Long, Strays> strays;

    private final Mixes mixes = new Mixes();
    private long stopMs;
    private long bytes;
    private long durationMs;

    private Assembly(Recording recording, Pieces pieces, Survey survey, Map<Long, Strays> strays) {
        this.recording = recording;
        this.pieces = pieces;
        this.survey = survey;
        this.strays = strays;
        timeline = new Timeline(recording, survey::stepNs);
        messages = new MessageFile(recording, pieces);
        gaps = new Gaps(recording, survey);
        speech = new Speech(survey.holders);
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
        long fromMs = new Survey(recording, pieces, keys).firstFrameMs();
        if (grantedAtMs != 0
                && !isSilent(
                        recording.sequelFrom(grantedAtMs),
                        pieces,
                        keys,
                        fromMs == 0 ? recording.stoppedAtMs() : fromMs)) {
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

    /** Whether the reports show that nothing was aired from a sequel's start until this time. */
    private static boolean isSilent(Recording sequel, Pieces pieces, List<String> keys, long untilMs)
            throws IOException {
        Survey survey = new Survey(sequel, pieces, keys);
        return survey.runs().stream().allMatch(run -> run.fromNs() / Timing.MS > untilMs - SAME_STOP_WITHIN_MS)
                && new Gaps(sequel, survey)
                        .unwatched(null, sequel.stoppedAtMs()).stream()
                                .allMatch(span -> sequel.startedAtMs() + span.startMs() >= untilMs);
    }

    /** A file of pieces that came too late for the final one, and hold frames that it lacks. */
    static void makeExtra(Store store, Recording recording, List<String> keys) throws IOException {
        String name = nameOf(recording, "extra-" + HexFormat.of().toHexDigits(keys.hashCode()));
        var _ = makeOf(store, recording, new Pieces(store, recording), keys, name);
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
        Survey survey = new Survey(recording, pieces, keys);
        Map<Long, Strays> strays = new HashMap<>();
        Assembly assembly = new Assembly(recording, pieces, survey, strays);
        store.put(audio, assembly.contentOf(keys));
        if (!strays.values().stream().allMatch(Strays::isEmpty)) {
            strays.values().forEach(Strays::stopCollecting);
            assembly = new Assembly(recording, pieces, survey, strays);
            store.put(audio, assembly.contentOf(keys));
        }
        String messages = assembly.putMessages(store, RecordingFile.messagesBeside(audio));
        pieces.addContents(name.substring(name.indexOf('/') + 1), assembly.contents);
        RecordingIndex result = assembly.index(store.locate(audio), store.locate(index), messages);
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
        StageMix stages = new StageMix(
                recording,
                survey,
                voice -> new VoiceReader(recording, survey, voice, straysOf(voice.track), gaps, contents),
                speech,
                gaps,
                ogg);
        Pauses pauses = new Pauses((frame, ageNs) -> {
            stages.writeBefore(frame.grant());
            write(frame, ageNs, track, ogg);
        });
        Takeovers takeovers = new Takeovers(straysOf(0), gaps, frame -> {
            if (kindOf(frame) == Takeovers.Kind.MIX) { // a mixer's timeline leaves out no pause
                pauses.flush();
                writeMix(frame, track, ogg);
            } else {
                pauses.add(frame, timeline.takeAgeNs(frame));
            }
        });
        for (String key : keys) {
            passBefore(pieces.lowestOf(key), takeovers);
            if (pieces.readsAll()) {
                contents.addPiece(key);
            }
            List<Note> notes = survey.notesOf(key, 0);
            timeline.addPiece(notes);
            messages.onPiece(key, notes, timeline::shiftNs);
        }
        passBefore(Mark.LAST, takeovers);
        takeovers.flush();
        pauses.flush();
        stages.writeBefore(Long.MAX_VALUE);
        boolean isAsListed = Math.abs(timeline.stopMs() - recording.stoppedAtMs()) <= SAME_STOP_WITHIN_MS;
        stopMs = isAsListed ? recording.stoppedAtMs() : timeline.stopMs();
        ogg.silenceUntil(1000 * (stopMs - recording.startedAtMs()));
        ogg.close();
        durationMs = ogg.endUs() / 1000;
    }

    private Strays straysOf(long track) {
        return strays.computeIfAbsent(track, _ -> new Strays());
    }

    private void passBefore(Mark mark, Takeovers takeovers) throws IOException {
        for (Frame frame : timeline.takeBefore(mark)) {
            contents.addFrame(frame);

            Takeovers.Kind kind = kindOf(frame);
            Frame dated = kind == Takeovers.Kind.MIX ? mixes.asMixed(frame) : frame;
            gaps.onFrame(dated);
            takeovers.add(dated, kind, timeline.doubtNs(frame));
        }
    }

    private Takeovers.Kind kindOf(Frame frame) {
        return survey.setbackMs > 0
                ? Takeovers.Kind.UNDATED
                : speech.isOfStage(frame) ? Takeovers.Kind.MIX : Takeovers.Kind.VOICE;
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
            track.startAt(frame.captureNs() / 1000 - 1000 * recording.startedAtMs());
        }
        track.add(frame, ageNs);
        if (track.packets() > before) {
            speech.onFrame(frame, Math.max(0, ogg.endUs() - frame.durationUs()) / 1000, ogg.endUs() / 1000);
        } else {
            gaps.onUnusable(frame.captureNs(), frame.durationUs());
        }
    }

    /** Returns where they are, or the empty text if there are none. */
    private String putMessages(Store store, String key) throws IOException {
        if (messages.isEmpty()) {
            return "";
        }
        store.put(key, out -> messages.write(out, stopMs));
        return store.locate(key);
    }

    private RecordingIndex index(String audio, String index, String messagesAt) {
        List<RecordingIndex.Hole> holes = gaps.holes();
        List<RecordingIndex.Span> unwatched =
                gaps.unwatched(pieces.readsAll() ? Point.ofCatalog(recording.id()) : null, stopMs);
        RecordingFile file = new RecordingFile(
                audio,
                index,
                messagesAt,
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
