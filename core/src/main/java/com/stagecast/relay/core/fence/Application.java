package com.stagecast.relay.core.fence;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/** A speaker's source that does not yield. It has replaced every other such source whose base is lower. */
public record Application(long source, long base) {
    public static final Application NONE = new Application(0, 0);

    public boolean isAfter(Application other) {
        return base > other.base;
    }

    public Writer write(Writer out) {
        return out.u64(source).varint(base);
    }

    public static Application read(Reader in) {
        return new Application(in.u64(), in.varint());
    }
}
