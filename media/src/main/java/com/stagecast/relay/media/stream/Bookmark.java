package com.stagecast.relay.media.stream;

import com.stagecast.relay.core.fence.Application;
import com.stagecast.relay.core.fence.FiledBookmark;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * How far a room's sequences have come, in a broker's own words. Cells keep it for that lane's next broker, which would
 * otherwise know nothing of their marks. They cannot make one, so no cell can use up a room's sequences.
 *
 * @param source whose frame had this sequence
 * @param base that source's at the time
 * @param application the speaker's newest, which need not be that source
 */
public record Bookmark(long grant, long sequence, long source, long base, Application application, byte[] seal) {
    public static final int SEAL_BYTES = 16;

    /** The most that one takes, written out behind its room. */
    static final int MAX_BYTES = 7 * 9 + SEAL_BYTES;

    /** Before any other. */
    static final Bookmark NONE = new Bookmark(0, 0, 0, 0, Application.NONE, new byte[SEAL_BYTES]);

    boolean isAfter(Bookmark other) {
        if (grant != other.grant) {
            return grant > other.grant;
        }
        return sequence > other.sequence || (sequence == other.sequence && application.isAfter(other.application));
    }

    public FiledBookmark unsealed(long room) {
        return new FiledBookmark(room, grant, sequence, source, base, application);
    }

    /** Enough to tell that two ends of a hop differ. */
    int digest() {
        return new Reader(seal).u16();
    }

    Writer write(Writer out) {
        return application
                .write(out.varint(grant).varint(sequence).u64(source).varint(base))
                .raw(seal);
    }

    static Bookmark read(Reader in) {
        return new Bookmark(in.varint(), in.varint(), in.u64(), in.varint(), Application.read(in), in.raw(SEAL_BYTES));
    }
}
