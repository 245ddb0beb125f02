package com.stagecast.relay.core.recording;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/** The messages of {@link Topic#RECORDING}. A recorder repeats each until the catalog, or an answer, shows that it has arrived. */
public sealed interface RecorderMessage {
    long REPEAT_NS = 500 * Timing.MS;
    int MAX_TROUBLE_LENGTH = 300;

    /** The recorder hears a bridge. {@code trouble} says what fails in its disk or the store, if anything does. */
    record Alive(String trouble) implements RecorderMessage {}

    /** All that the recorder got is in the store. It sends the whole entry, since a restored registry may have lost that. */
    record HandedIn(Recording recording) implements RecorderMessage {}

    /** The file is in the store, and holds the whole copies of these recorders. */
    record Assembled(long recording, long edition, List<String> merged, RecordingFile file) implements RecorderMessage {
        public Writer writeFields(Writer out) {
            return file.write(out.varint(recording).varint(edition).list(merged, Writer::text));
        }

        public static Assembled readFields(Reader in) {
            return new Assembled(in.varint(), in.varint(), in.list(Reader::text), RecordingFile.read(in));
        }
    }

    /** From the registry: the recording has its final file, so its pieces may go. */
    record Finished(long recording) implements RecorderMessage {}

    default Writer write() {
        Writer out = new Writer().choice(Topic.RECORDING);
        return switch (this) {
            case Alive(String trouble) -> out.u8(1).text(trouble);
            case HandedIn(Recording recording) -> recording.write(out.u8(2));
            case Assembled assembled -> assembled.writeFields(out.u8(3));
            case Finished(long recording) -> out.u8(4).varint(recording);
        };
    }

    static RecorderMessage read(Reader in) {
        return switch (in.u8()) {
            case 1 -> new Alive(in.text());
            case 2 -> new HandedIn(Recording.read(in));
            case 3 -> Assembled.readFields(in);
            case 4 -> new Finished(in.varint());
            default -> throw new MalformedException("unknown message of a recorder");
        };
    }
}
