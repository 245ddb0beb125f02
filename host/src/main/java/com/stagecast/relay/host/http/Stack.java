package com.stagecast.relay.host.http;

import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.OpenSsl;
import org.slf4j.LoggerFactory;

/** Whose sockets and TLS a port uses. journal/decisions/websockets.md compares them. */
enum Stack {
    /** Loads no library, so it starts sooner. */
    JDK,
    /** Netty's epoll and BoringSSL, for a port with a crowd. */
    NATIVE;

    /** Audio is written between two passes over the connections that have something to read, so a pass must be short. */
    private static final int CONNECTIONS_PER_PASS = 64;

    /** Netty unpacks its libraries into the temporary folder, from which a host may forbid running code. */
    static Stack fastest(boolean needsTls) {
        Throwable obstacle = Epoll.unavailabilityCause();
        if (obstacle == null && needsTls) {
            obstacle = OpenSsl.unavailabilityCause();
        }
        if (obstacle == null) {
            return NATIVE;
        }
        LoggerFactory.getLogger(Stack.class)
                .warn(
                        "WebSockets and TLS will cost more, since a native library did not load ({}). If the temporary"
                                + " folder is mounted noexec, name another: STAGECAST_JAVA_OPTS=-Dio.netty.native.workdir=DIR",
                        obstacle.toString());
        return JDK;
    }

    IoHandlerFactory io() {
        return this == NATIVE
                ? EpollIoHandler.newFactory(CONNECTIONS_PER_PASS, DefaultSelectStrategyFactory.INSTANCE)
                : NioIoHandler.newFactory();
    }

    Class<? extends ServerChannel> listener() {
        return this == NATIVE ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }
}
