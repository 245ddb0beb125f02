package com.stagecast.relay.system.web;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;

/** A door as it looks from a network that blocks UDP. */
final class TcpOnly {
    private TcpOnly() {}

    /** Forwards connections until it is closed. */
    static ServerSocket doorTo(InetSocketAddress edge) throws IOException {
        return serve(client -> forward(client, edge));
    }

    /** An HTTP proxy that notes each request, and connects to these ports of this machine whatever the host's name. */
    static ServerSocket proxyTo(Set<Integer> ports, List<String> requests) throws IOException {
        return serve(client -> {
            // Nothing follows the request until it is answered, so the reader takes no more than that.
            BufferedReader in = new BufferedReader(new InputStreamReader(client.getInputStream(), US_ASCII));
            String request =
                    in.lines().takeWhile(line -> !line.isEmpty()).toList().getFirst();
            requests.add(request);
            int port = Integer.parseInt(request.replaceAll("CONNECT .*:(\\d+) .*", "$1"));
            String status = ports.contains(port) ? "200 OK" : "403 Forbidden";
            client.getOutputStream().write(("HTTP/1.1 " + status + "\r\n\r\n").getBytes(US_ASCII));
            return ports.contains(port)
                    ? forward(client, new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
                    : 0;
        });
    }

    private interface Service {
        long serve(Socket client) throws IOException;
    }

    private static ServerSocket serve(Service service) throws IOException {
        ServerSocket door = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        untilClosed(() -> {
            while (true) {
                Socket client = door.accept();
                untilClosed(() -> service.serve(client));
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
