package com.stagecast.relay.core.recording;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of {@link Topic#RECORDING}. A recorder repeats each until the catalog, or an answer, shows that it has arrived. */
public sealed interface RecorderMessage {
    long REPEAT_NS = 500 * Timing.MS;
    int MAX_TROUBLE_LENGTH = 300;

    /**
     * The recorder hears a bridge.
     *
     * @param trouble what fails in its disk or the store, if anything does
     * @param keepsFrames false if both fail, so that it has only its memory, or if no audio reaches it
     */
    record Alive(String trouble, boolean keepsFrames) implements RecorderMessage {}

    /** All that the recorder got is in the store. It sends the whole entry, since a restored registry may have lost that. */
    record HandedIn(Recording recording) implements RecorderMessage {}

    /** The registry calls it finished, but it ran again between two restores, and no file has what was said then. */
    record Unfiled(Recording recording) implements RecorderMessage {}

    /** The file is in the store, and holds the whole copies of these recorders. */
    record Assembled(long recording, long edition, List<String> merged, RecordingFile file) implements RecorderMessage {
        public Writer writeFields(Writer out) {
            return file.write(out.varint(recording).varint(edition).list(merged, Writer::text));
        }

        public static Assembled readFields(Reader in) {
            return new Assembled(in.varint(), in.varint(), in.list(Reader::text), RecordingFile.read(in));
        }
    }

    /**
     * In place of {@link Assembled}, for a recording that had finished before a restore brought it back. What was said in it after that is a
     * recording of its own, whose id is the edition.
     *
     * @param resumedAtMs when that one starts. If nothing was said it is 0, and {@code sequel} has no file
     */
    record EndedBefore(Ending ending, long resumedAtMs, Assembled sequel) implements RecorderMessage {
        public Writer writeFields(Writer out) {
            ending.write(out).varint(resumedAtMs).varint(sequel.recording()).varint(sequel.edition());
            return sequel.file().writeBriefly(out.list(sequel.merged(), Writer::text));
        }

        public static EndedBefore readFields(Reader in) {
            return new EndedBefore(
                    Ending.read(in),
                    in.varint(),
                    new Assembled(in.varint(), in.varint(), in.list(Reader::text), RecordingFile.readBrief(in)));
        }
    }

    /** The assembler has found that the recording had finished at this catalog version, and asks what has happened since. */
    record Reopened(long recording, long edition, long endedInVersion) implements RecorderMessage {}

    /** The registry's answer: when the floor was first given again, or 0. */
    record Regranted(long recording, long edition, long atMs) implements RecorderMessage {}

    /** From the registry: the recording has its final file, so its pieces may go. It has no ending if it is too old to be remembered. */
    record Finished(long recording, @Nullable Ending ending) implements RecorderMessage {}

    default Writer write() {
        Writer out = new Writer().choice(Topic.RECORDING);
        return switch (this) {
            case Alive(String trouble, boolean keepsFrames) ->
                out.u8(1).text(trouble).bool(keepsFrames);
            case HandedIn(Recording recording) -> recording.write(out.u8(2));
            case Unfiled(Recording recording) -> recording.write(out.u8(6));
            case Assembled assembled -> assembled.writeFields(out.u8(3));
            case Finished(long recording, Ending ending) -> {
                out.u8(4).varint(recording);
                yield ending == null ? out : ending.write(out);
            }
            case Reopened(long recording, long edition, long version) ->
                out.u8(7).varint(recording).varint(edition).varint(version);
            case Regranted(long recording, long edition, long atMs) ->
                out.u8(8).varint(recording).varint(edition).varint(atMs);
            case EndedBefore ended -> ended.writeFields(out.u8(5));
        };
    }

    static RecorderMessage read(Reader in) {
        return switch (in.u8()) {
            case 1 -> new Alive(in.text(), in.bool());
            case 2 -> new HandedIn(Recording.read(in));
            case 3 -> Assembled.readFields(in);
            case 4 -> new Finished(in.varint(), in.remaining() > 0 ? Ending.read(in) : null);
            case 5 -> EndedBefore.readFields(in);
            case 6 -> new Unfiled(Recording.read(in));
            case 7 -> new Reopened(in.varint(), in.varint(), in.varint());
            case 8 -> new Regranted(in.varint(), in.varint(), in.varint());
            default -> throw new MalformedException("unknown message of a recorder");
        };
    }
}
