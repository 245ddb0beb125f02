package com.stagecast.relay.media.stream;

import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * The floor holder's {@link Checkpoint}, sealed by a broker. Cells keep it for that lane's broker, which may restart while
 * the registry is down. They cannot make one, so no cell can use up a speaker's sequences.
 */
public record Bookmark(long grant, Checkpoint checkpoint, byte[] seal) {
    public static final int SEAL_BYTES = 16;

    /** The most that one takes, written out behind its room. */
    static final int MAX_BYTES = 7 * 9 + SEAL_BYTES;

    /** Before any other. */
    static final Bookmark NONE = new Bookmark(0, Checkpoint.NONE, new byte[SEAL_BYTES]);

    boolean isAfter(Bookmark other) {
        return grant == other.grant ? checkpoint.isAfter(other.checkpoint) : grant > other.grant;
    }

    boolean accountsFor(Mark mark) {
        return grant == mark.grant() && checkpoint.reaches(mark.sequence());
    }

    /** Enough to tell that two ends of a hop differ. */
    int digest() {
        return new Reader(seal).u16();
    }

    Writer write(Writer out) {
        return checkpoint.write(out.varint(grant)).raw(seal);
    }

    static Bookmark read(Reader in) {
        return new Bookmark(in.varint(), Checkpoint.read(in), in.raw(SEAL_BYTES));
    }
}
