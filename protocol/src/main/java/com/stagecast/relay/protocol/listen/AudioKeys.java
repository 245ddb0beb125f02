package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/** What opens one session's audio: the key that the room shares on that server, and the session's own tag key. */
public record AudioKeys(byte[] room, long tagHigh, long tagLow) {
    void write(Writer out) {
        out.raw(room).u64(tagHigh).u64(tagLow);
    }

    static AudioKeys read(Reader in) {
        return new AudioKeys(in.raw(Keys.BYTES), in.u64(), in.u64());
    }
}
