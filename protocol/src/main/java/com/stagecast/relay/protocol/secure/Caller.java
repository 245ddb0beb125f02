package com.stagecast.relay.protocol.secure;

import com.stagecast.relay.protocol.wire.Datagram;

/** Who dials. It is sent in the clear, so that a busy server can budget for each kind before doing any costly work. */
public enum Caller {
    /** A client with a token, after a key exchange. */
    TOKEN,
    /** A client with a {@link Ticket}. */
    TICKET,
    /** Another node, after a key exchange. */
    NODE;

    /** What its probe states, and the offer that answers it. */
    public int version() {
        return this == NODE ? Datagram.NODE_VERSION : Datagram.VERSION;
    }
}
