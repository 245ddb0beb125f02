package com.stagecast.relay.drill.rig.sim;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.server.browser.Web;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import java.net.URI;

/** Browsers' WebSockets to a simulated cluster's edges. There is no HTTP or TLS below them. */
@SuppressWarnings("FutureReturnValueIgnored") // nothing here can fail
final class SimWeb implements Web {
    private static final int MOST_BYTES = 1 << 16;

    /** 100.64.0.0/10, which carriers give their customers. */
    private static final int FIRST_IP = 0x64400000;

    private final SimCluster cluster;
    private final DtlsIdentity identity = new DtlsIdentity();
    private final SimLoop loop;
    private int calls;

    /** Gives every voice server its edge, also those that start later. */
    SimWeb(SimCluster cluster, SimFleet fleet) {
        this.cluster = cluster;
        loop = new SimLoop(cluster.client());
        fleet.openEdges(identity);
    }

    @Override
    public DtlsIdentity identity() {
        return identity;
    }

    @Override
    public URI urlOf(Node server) {
        return URI.create(SimRoles.urlOf(server));
    }

    @Override
    public Channel openSocket(URI server, String path, ChannelHandler reader) {
        SimSocket socket = new SimSocket(loop);
        socket.pipeline().addLast(new WebSocket13FrameDecoder(false, false, MOST_BYTES), new Controls(), reader);
        SimEdge edge = cluster.node(server.getHost()).edge();
        if (edge == null) {
            socket.close();
        } else {
            edge.accept(
                    socket,
                    Address.ipv4(FIRST_IP + ++calls, 1),
                    path,
                    () -> socket.pipeline().fireUserEventTriggered(ClientHandshakeStateEvent.HANDSHAKE_COMPLETE));
        }
        return socket;
    }

    @Override
    public long takeLagNs() {
        return 0;
    }

    /** Answers what a browser answers by itself. */
    private static final class Controls extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            switch (message) {
                case PingWebSocketFrame ping -> context.writeAndFlush(new PongWebSocketFrame(ping.content()));
                case CloseWebSocketFrame _ -> context.close();
                default -> context.fireChannelRead(message);
            }
        }
    }
}
