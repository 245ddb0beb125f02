package com.stagecast.relay.drill.swarm;

import com.stagecast.relay.protocol.env.Address;

/** How the clients of one {@link Swarm} get their addresses, and reach the servers. It belongs to the swarm's thread. */
public interface Wire extends AutoCloseable {
    /** A client's address, and the number by which its wire knows it. */
    record Place(int key, Address address) {}

    /** Takes what has arrived. */
    interface Receiver {
        /** Whether a client has this key. */
        boolean has(int key);

        /** The length is -1 for a datagram that is longer than the protocol allows. */
        void onDatagram(int key, Address from, byte[] datagram, int length);

        /** Says, just before a datagram is handed over, when it reached this host, on {@link System#nanoTime}. */
        default void onArrivalStamp(long arrivedNs) {}

        /** Says, likewise, how long the drill's own network took to bring it here from its server's host. */
        default void onCarried(long forNs) {}
    }

    /** An address that no client of the receiver has. */
    Place place(Receiver receiver);

    /** Asks for {@link Receiver#onArrivalStamp} with a client's datagrams, where the wire can tell. */
    default void stampArrivals(Place place) {}

    default void vacate(Place place) {}

    /** Hands over a bounded part of what has arrived, and returns whether that was all. */
    boolean receive(Receiver receiver);

    /** While {@link #receive} leaves some behind: a time, if one is known, such that all that had arrived by then is handed over. */
    default long receivedUpToNs() {
        return 0;
    }

    /** Hands over what has arrived for one client, and returns true, if that can be had apart from the others'. */
    default boolean receiveFor(Place place, Receiver receiver) {
        return false;
    }

    /** Returns how many datagrams were refused, of this one and those that waited before it. */
    int send(Place from, Address to, byte[] datagram, int length);

    /** Sends what waits, and returns how many were refused. */
    default int flush() {
        return 0;
    }

    /** Datagrams that were lost because they were read too slowly. */
    long drops();

    @Override
    void close();
}
