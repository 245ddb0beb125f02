package com.stagecast.relay.server.browser;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import java.net.URI;

/** What simulated browsers reach servers by: a real {@link WebStack}, or the simulation's. */
public interface Web {
    /** For all of their peer connections. */
    DtlsIdentity identity();

    URI urlOf(Node server);

    /** The reader gets Netty's event for a complete handshake, and then whole messages. The channel closes if it cannot be opened. */
    Channel openSocket(URI server, String path, ChannelHandler reader);

    /** The furthest that one of its threads has fallen behind since the last call. */
    long takeLagNs();
}
