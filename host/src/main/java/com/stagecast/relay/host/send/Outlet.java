package com.stagecast.relay.host.send;

import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Copies;

/** Where one thread's datagrams leave. Those for one address keep their order; those that cannot go are counted. */
public interface Outlet extends AutoCloseable {
    /** How many datagrams wait for a flush. It takes a usual turn's, which then leave after the turn's lock is given up. */
    int BATCH = 320;

    /** Copies the datagram, and may hold it until {@link #flush}. All sockets of an outlet are on one IP address. */
    void send(Socket from, Address to, byte[] datagram, int offset, int length);

    default void send(Socket from, Copies copies) {
        for (int i = 0; i < copies.count(); i++) {
            send(from, copies.to(i), copies.copy(i), 0, copies.length());
        }
    }

    void flush();

    @Override
    void close();
}
