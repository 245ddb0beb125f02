package com.stagecast.relay.protocol.message;

import com.stagecast.relay.protocol.wire.Reader;

/** What a listener asks for besides audio, as bits. One that asks for nothing is sent no {@link RoomItem}. */
public final class Interests {
    public static final int NONE = 0;
    public static final int MESSAGES = 1;
    public static final int LISTENER_COUNT = 2;
    public static final int REACTIONS = 4;
    public static final int ALL = MESSAGES | LISTENER_COUNT | REACTIONS;

    private Interests() {}

    /** From the end of a hello, which may leave them out. Unknown bits are passed over. */
    public static int read(Reader in) {
        return in.remaining() > 0 ? in.u8() & ALL : NONE;
    }
}
