package com.stagecast.relay.protocol.env;

import com.stagecast.relay.protocol.wire.Reader;

/**
 * A role or a client, as a single-threaded state machine. It owns no thread, socket or clock: its {@link Env} lends
 * them, so the same class runs in production and in the simulation.
 */
public interface Machine {
    /** Takes one datagram, whose bytes are valid only during the call. Bad input is counted and never thrown. */
    void onDatagram(Address from, Reader datagram);

    /**
     * Does whatever is due. The host calls it at the start, after every batch of datagrams or tasks, and at the time
     * that it last returned, so it must be cheap when nothing is due.
     *
     * @return when to call again, on {@link Env#nowNs()}
     */
    long onTick();
}
