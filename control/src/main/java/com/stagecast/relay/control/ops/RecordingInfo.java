package com.stagecast.relay.control.ops;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.recording.RecordingFile;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * A recording as callers see it.
 *
 * @param stoppedAtMs 0 while it runs
 * @param awaited the recorders whose copies a provisional file lacks
 * @param trouble what is wrong with its recorders at this moment, or empty
 * @param file {@link RecordingFile#NONE} until there is one
 */
public record RecordingInfo(
        long id,
        String room,
        long roomId,
        State state,
        long startedAtMs,
        long stoppedAtMs,
        RecordingFile file,
        List<String> recorders,
        List<String> awaited,
        String trouble) {

    public enum State implements Tagged {
        RECORDING(0),
        FINISHING(1),
        /** Its file is not whole, and is made again when an awaited recorder is back. */
        PROVISIONAL(2),
        FINISHED(3);

        private final int tag;

        State(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    public static RecordingInfo of(
            Recording entry, State state, RecordingFile file, List<String> awaited, String trouble) {
        return new RecordingInfo(
                entry.id(),
                entry.roomName(),
                entry.room(),
                state,
                entry.startedAtMs(),
                entry.stoppedAtMs(),
                file,
                entry.recorders(),
                awaited,
                trouble);
    }

    public static void write(Writer out, RecordingInfo info) {
        out.varint(info.id).text(info.room).varint(info.roomId).choice(info.state);
        info.file.write(out.varint(info.startedAtMs).varint(info.stoppedAtMs));
        out.list(info.recorders, Writer::text).list(info.awaited, Writer::text);
    }

    public static RecordingInfo read(Reader in) {
        return new RecordingInfo(
                in.varint(),
                in.text(),
                in.varint(),
                in.choice(State.values()),
                in.varint(),
                in.varint(),
                RecordingFile.read(in),
                in.list(Reader::text),
                in.list(Reader::text),
                "");
    }
}
