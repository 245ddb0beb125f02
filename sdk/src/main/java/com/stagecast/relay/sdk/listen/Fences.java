package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/** How far a listener has played: its last frame, and the newest broker of each lane. Nothing from before may follow. */
record Fences(Mark played, long epochA, long epochB) {
    static final Fences NONE = new Fences(Mark.NONE, 0, 0);

    void write(Writer out) {
        out.varint(played.grant()).varint(played.sequence()).varint(epochA).varint(epochB);
    }

    static Fences read(Reader in) {
        return new Fences(new Mark(in.varint(), in.varint()), in.varint(), in.varint());
    }
}
