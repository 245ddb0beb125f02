package com.stagecast.relay.media.stream;

import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.StuckMark;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * Word of a {@link StuckMark}, on its way up to a room's brokers. Nothing proves it.
 *
 * @param mark {@link Mark#NONE} from a server that has only one lane, and gets no frames by it
 * @param ofClient whether the mark is a client's, and not a server's own
 */
public record Complaint(long room, Mark mark, boolean ofClient) {
    /** Behind its room. */
    void write(Writer out) {
        mark.write(out).bool(ofClient);
    }

    static Complaint read(Reader in) {
        return new Complaint(in.varint(), Mark.read(in), in.bool());
    }
}
