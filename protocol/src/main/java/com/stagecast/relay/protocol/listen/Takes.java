package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Writer;

/** How a listener wants to hear a stage. It ends each hello, and a lone holder sounds the same with each. */
public enum Takes implements Tagged {
    /** The relay's mix. A hello that does not say means this. */
    ONE_STREAM(0),
    /** Each voice as a {@link Track}, except in a main room, where bytes count for most. */
    TRACKS_UNLESS_MAIN(1),
    /** Tracks in every room, for one who may be a voice and must not hear itself. */
    TRACKS(2);

    private final int tag;

    Takes(int tag) {
        this.tag = tag;
    }

    @Override
    public int tag() {
        return tag;
    }

    /** Ends a hello with this and then the listener's {@link Interests}, as far as they are not the defaults. */
    public Writer write(Writer out, int interests) {
        if (interests != Interests.NONE) {
            return out.choice(this).u8(interests);
        }
        return this == ONE_STREAM ? out : out.choice(this);
    }

    public static Takes read(Reader in) {
        return in.remaining() > 0 ? in.choice(values()) : ONE_STREAM;
    }
}
