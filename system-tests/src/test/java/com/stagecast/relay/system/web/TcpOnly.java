package com.stagecast.relay.system.web;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;

/** A door as it looks from a network that blocks UDP. */
final class TcpOnly {
    private TcpOnly() {}

    /** Forwards connections until it is closed. */
    static ServerSocket doorTo(InetSocketAddress edge) throws IOException {
        ServerSocket door = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        untilClosed(() -> {
            while (true) {
                Socket client = door.accept();
                untilClosed(() -> forward(client, edge));
            }
        });
        return door;
    }

    private static long forward(Socket client, InetSocketAddress edge) throws IOException {
        try (client;
                Socket server = new Socket(edge.getAddress(), edge.getPort())) {
            untilClosed(() -> copy(client, server));
            return copy(server, client);
        }
    }

    private static long copy(Socket from, Socket to) throws IOException {
        try (to) {
            to.setTcpNoDelay(true);
            return from.getInputStream().transferTo(to.getOutputStream());
        }
    }

    private static void untilClosed(Callable<?> work) {
        Thread.startVirtualThread(new FutureTask<>(work));
    }
}
