package com.stagecast.relay.protocol.secure;

import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Tagged;

/** Who dials. It is sent in the clear, so that a busy server can budget for each kind before doing any costly work. */
public enum Caller implements Tagged {
    /** A client with a token, after a key exchange. */
    TOKEN(0),
    /** A client with a {@link Ticket}. */
    TICKET(1),
    /** Another node, after a key exchange. */
    NODE(2);

    private final int tag;

    Caller(int tag) {
        this.tag = tag;
    }

    @Override
    public int tag() {
        return tag;
    }

    /** What its probe states, and the offer that answers it. */
    public int version() {
        return this == NODE ? Datagram.NODE_VERSION : Datagram.VERSION;
    }
}
