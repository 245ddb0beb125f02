package com.stagecast.relay.protocol.speak;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * The first and last sequence of a source's newest take. A recording goes by them to count words that never reached a broker.
 *
 * @param endUs when the last of them ended, on the source's clock
 */
public record Sent(long grant, long first, long last, long endUs) {
    public static final Sent NOTHING = new Sent(0, 0, 0, 0);

    public Writer write(Writer out) {
        return out.bool(true).varint(grant).varint(first).varint(last).varint(endUs);
    }

    /** Null from a client of 0.5.0 or earlier, which does not say. */
    public static @Nullable Sent read(Reader in) {
        if (in.remaining() == 0 || !in.bool()) {
            return null;
        }
        Sent sent = new Sent(in.varint(), in.varint(), in.varint(), in.varint());
        if (sent.first < 0 || sent.first > sent.last || sent.last > Frame.MAX_SEQUENCE) {
            throw new MalformedException("a take's sequences are out of range");
        }
        return sent;
    }
}
