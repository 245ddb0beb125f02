package com.stagecast.relay.host.send;

import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Counters;
import java.io.IOException;

/** A way to send from a socket's address. */
public interface Sending {
    /** Ordinary UDP, on the caller's thread. */
    Sending UDP = UdpOutlet::new;

    /** Through AF_XDP on a network interface. Opening it fails, with the cause, where that cannot be done. */
    static Sending xdp(String interfaceName) {
        return (socket, counters) -> XdpOutlet.open(interfaceName, socket, counters);
    }

    /** The counters belong to the thread that will use the outlet. */
    Outlet open(Socket socket, Counters counters) throws IOException;
}
