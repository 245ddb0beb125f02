package com.stagecast.relay.host.send;

import com.stagecast.relay.host.linux.BootClock;
import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Address;

/** Where one thread's datagrams leave. Those for one address keep their order; those that cannot go are counted. */
public interface Outlet extends AutoCloseable {
    /** Copies the datagram, and may hold it until {@link #flush}. All sockets of an outlet are on one IP address. */
    void send(Socket from, Address to, byte[] datagram, int offset, int length);

    /** The same. If it waits for another thread until the deadline, on {@link BootClock}, it is dropped. */
    default void sendBy(long deadlineNs, Socket from, Address to, byte[] datagram, int length) {
        send(from, to, datagram, 0, length);
    }

    void flush();

    /** Sends what it holds from the caller's thread, wherever another of its threads would have to be woken for it. */
    default void flushWithoutWaking() {}

    /** How busy the busiest of its own threads is, from 0 to 1. */
    default double load() {
        return 0;
    }

    /** Brings the counters up to date with what its own threads have done. */
    default void measure() {}

    @Override
    void close();
}
