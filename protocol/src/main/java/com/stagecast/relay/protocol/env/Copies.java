package com.stagecast.relay.protocol.env;

/** One datagram for many addresses. The copies differ only in their first {@link #OWN_BYTES}. */
public interface Copies {
    int OWN_BYTES = 16;

    int count();

    int length();

    Address to(int index);

    /** Valid until the next call. */
    byte[] copy(int index);

    /** A number for each copy, in which a host may remember the way to its address. It is 0 when that address is new. */
    long[] routeNotes();
}
