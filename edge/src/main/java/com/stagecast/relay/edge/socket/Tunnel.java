package com.stagecast.relay.edge.socket;

import com.stagecast.relay.host.Hairpin;
import com.stagecast.relay.host.http.HttpServer;
import com.stagecast.relay.host.http.Places;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Datagram;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Carries the native protocol's datagrams, one to a message, between a client that has no UDP and one port of the
 * cluster. They are encrypted from end to end, so the tunnel needs no token and keeps every check where it was.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a datagram may be lost, and nothing follows a close
final class Tunnel extends SocketHandler {
    private final CompletionStage<Destination> destination;
    private final Function<List<Address>, String> greeting;
    private final SessionWatch watch = new SessionWatch();
    private @Nullable Channel udp;

    /** What became of the address that the client asked for. */
    sealed interface Destination {
        record Reachable(Address address, List<Address> advertised) implements Destination {}

        /** That node has a tunnel of its own, which fails only when the node does. */
        record Elsewhere(String url) implements Destination {}

        record Unknown() implements Destination {}
    }

    Tunnel(Sockets sockets, CompletionStage<Destination> destination, Function<List<Address>, String> greeting) {
        super(sockets);
        this.greeting = greeting;
        this.destination = destination;
    }

    @Override
    void onOpen(ChannelHandlerContext context) {
        destination.thenAcceptAsync(
                found -> {
                    switch (found) {
                        case Destination.Reachable(Address address, List<Address> advertised) ->
                            connect(context.channel(), address, greeting.apply(advertised));
                        case Destination.Elsewhere(String url) ->
                            context.writeAndFlush(new TextWebSocketFrame(url)).addListener(ChannelFutureListener.CLOSE);
                        case Destination.Unknown() -> {
                            counters.dropped("tunnel_unknown_address").increment();
                            context.close();
                        }
                    }
                },
                context.executor());
    }

    @Override
    void onMessage(WebSocketFrame message) {
        ByteBuf datagram = message.content();
        if (udp == null || !udp.isWritable() || datagram.readableBytes() > Datagram.MAX_BYTES) {
            counters.dropped("tunnel_unsendable").increment();
        } else {
            watch.onAsked(datagram);
            udp.writeAndFlush(datagram.retain());
        }
    }

    /** The greeting tells the client that the tunnel is open. */
    private void connect(Channel client, Address address, String firstMessage) {
        ChannelFuture opening = new Bootstrap()
                .group(client.eventLoop())
                .channel(HttpServer.datagramsBeside(client))
                .handler(new Downstream(client))
                .connect(Hairpin.route(address).toSocketAddress());
        client.closeFuture().addListener(_ -> opening.channel().close());
        opening.addListener(opened -> {
            if (opened.isSuccess()) {
                udp = opening.channel();
                client.writeAndFlush(new TextWebSocketFrame(firstMessage));
            } else {
                counters.dropped("tunnel_no_socket").increment();
                client.close();
            }
        });
    }

    private final class Downstream extends SimpleChannelInboundHandler<DatagramPacket> {
        private final Channel client;

        Downstream(Channel client) {
            this.client = client;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
            if (watch.isFirstProof(packet.content())) {
                Places.keep(client);
            }
            if (!Backlog.offer(client, new BinaryWebSocketFrame(packet.content().retain()))) {
                counters.dropped("socket_stalled").increment();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable portUnreachable) {
            counters.dropped("tunnel_unsendable").increment();
        }
    }
}
