package com.stagecast.relay.host.send;

import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import java.io.IOException;

/** A way to send from a socket's address. */
public interface Sending {
    /** Ordinary UDP, on the caller's thread. */
    Sending UDP = UdpOutlet::new;

    /** The counters belong to the thread that will use the outlet. */
    Outlet open(Socket socket, Counters counters) throws IOException;

    /** How many threads can send this way from an address. */
    default int queues(Address bound) throws IOException {
        return Integer.MAX_VALUE;
    }

    /** Is shown each datagram that arrives, and says whether that answers one of its own, so that no machine gets it. */
    default boolean takesAnswer(byte[] datagram, int length) {
        return false;
    }
}
