package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.env.Address;
import java.util.List;

/** What a {@link Transport} needs of its platform: the JDK's sockets and threads, or the C library's. No call may block. */
public interface Network {
    /** Sends by UDP, and returns false if there is no route. */
    boolean transmit(Address to, byte[] datagram, int length);

    Tunnel open(Tunnel.Plan plan);

    /** Runs work that asks the relay's resolver for these names, later and perhaps on another thread. */
    void lookUp(List<String> names, Runnable work);

    /** The client has something to do. Any thread may call it. */
    void wake();

    /** Tells the application's developer of something that trying again will not mend. Any thread may call it. */
    void warn(Class<?> source, String text);
}
