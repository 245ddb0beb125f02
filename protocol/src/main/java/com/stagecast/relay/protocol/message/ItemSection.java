package com.stagecast.relay.protocol.message;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * The start of an audio body for a listener with {@link Interests}. The usual body follows, unless the datagram has no audio.
 *
 * <pre>0x80 | flags | length | items</pre>
 */
public final class ItemSection {
    /** The server sends this to a newcomer, who is owed nothing from before but retained messages. */
    public static final int GREETING = 1;

    /** More is on its way, so the manifests may name messages that are not lost. */
    public static final int MORE = 2;

    /** The listener's link has no room for all of its audio, so no server is to be asked for messages. */
    public static final int LINK_FULL = 4;

    /** The server has no time or bandwidth for repairs, so only the standby is to be asked. */
    public static final int BUSY = 8;

    public static final int MOST_HEAD_BYTES = 4;

    /** A compact body with no frames, which there never is. */
    private static final int MARKER = 0x80;

    private ItemSection() {}

    public static boolean isAt(Reader body) {
        return body.remaining() > 0 && body.peek() == MARKER;
    }

    public static Writer write(Writer out, int flags, Writer items) {
        return out.u8(MARKER).u8(flags).varint(items.length()).raw(items.array(), 0, items.length());
    }

    /** Passes over the section, adds its items to the list, and returns its flags. */
    public static int read(Reader body, long stampNs, List<RoomItem> items) {
        body.u8();
        int flags = body.u8();
        Reader in = new Reader(body.bytes());
        while (in.remaining() > 0) {
            items.add(RoomItem.read(in, stampNs));
        }
        return flags;
    }
}
