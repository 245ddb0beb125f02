package com.stagecast.relay.sdk.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.stagecast.relay.protocol.env.Address;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Opens one TCP connection at a time, by the way that the platform's {@link ProxySelector} names. It sends CONNECT
 * itself, since Android's sockets take no HTTP proxy.
 */
final class Dialler {
    private static final int SEND_BUFFER_BYTES = 16 * 1024;

    private final DialOrder order;
    private final List<Socket> sockets = new ArrayList<>();
    private boolean closed;

    /** The proxy answered, and would not connect us. */
    static final class ProxyRefusedException extends IOException {
        private static final long serialVersionUID = 1;

        ProxyRefusedException(String message) {
            super(message);
        }
    }

    Dialler(Nat64 nat64) {
        order = new DialOrder(nat64);
    }

    /** Ends the last connection. Without a proxy, {@code known} takes the place of the URL's host. */
    Socket dial(URI url, @Nullable InetSocketAddress known) throws IOException {
        ProxySelector selector = ProxySelector.getDefault();
        IOException failure = new IOException("the platform names no way to " + url);
        for (Proxy way : selector == null ? List.of(Proxy.NO_PROXY) : selector.select(url)) {
            try {
                return dial(way, url, known);
            } catch (IOException e) {
                failure = e;
            }
        }
        throw failure;
    }

    /** From any thread, for good. */
    synchronized void close() {
        closed = true;
        hangUp();
    }

    private Socket dial(Proxy way, URI url, @Nullable InetSocketAddress known) throws IOException {
        hangUp();
        String host = url.getHost();
        int port = DialOrder.portOf(url);
        return switch (way.type()) {
            case DIRECT ->
                known != null
                        ? race(order.of(known.getPort(), known.getAddress()))
                        : race(order.of(port, InetAddress.getAllByName(host)));
            case SOCKS -> {
                Socket socket = fresh(way);
                socket.connect(InetSocketAddress.createUnresolved(host, port), DialOrder.CONNECT_MS);
                yield socket;
            }
            case HTTP -> {
                InetSocketAddress proxy = (InetSocketAddress) way.address();
                Socket socket = race(order.of(proxy.getPort(), InetAddress.getAllByName(proxy.getHostString())));
                askProxy(socket, host + ":" + port);
                yield socket;
            }
        };
    }

    /** Starts the next attempt when the last has failed or has had its head start, and keeps the first that connects (RFC 8305). */
    private Socket race(List<Address> addresses) throws IOException {
        BlockingQueue<Socket> finished = new LinkedBlockingQueue<>();
        try {
            for (int begun = 0, failed = 0; failed < addresses.size(); ) {
                if (begun < addresses.size()) {
                    attempt(fresh(Proxy.NO_PROXY), addresses.get(begun++), finished);
                }
                Socket socket = finished.poll(DialOrder.HEAD_START_NS, TimeUnit.NANOSECONDS);
                if (socket != null && socket.isConnected()) {
                    keepOnly(socket);
                    order.onReached(socket.getInetAddress());
                    return socket;
                }
                failed += socket == null ? 0 : 1;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the tunnel is closed");
        }
        throw new ConnectException("could not connect to any of " + addresses);
    }

    private static void attempt(Socket socket, Address address, BlockingQueue<Socket> finished) {
        Thread thread = new Thread(
                () -> {
                    try {
                        socket.connect(address.toSocketAddress(), DialOrder.CONNECT_MS);
                    } catch (IOException refused) {
                        drop(socket);
                    } finally {
                        finished.add(socket);
                    }
                },
                "stagecast-dial");
        thread.setDaemon(true);
        thread.start();
    }

    private static void askProxy(Socket proxy, String authority) throws IOException {
        String request = "CONNECT " + authority + " HTTP/1.1\r\nHost: " + authority + "\r\n\r\n";
        proxy.getOutputStream().write(request.getBytes(ISO_8859_1));
        String status = WebSocket.readHead(proxy.getInputStream()).split("\r\n", 2)[0];
        if (!status.matches("HTTP/1\\.[01] 2\\d\\d.*")) {
            throw new ProxyRefusedException("the proxy answered CONNECT " + authority + " with " + status);
        }
    }

    private synchronized Socket fresh(Proxy way) throws IOException {
        if (closed) {
            throw new IOException("the tunnel is closed");
        }
        Socket socket = new Socket(way);
        sockets.add(socket);
        socket.setSendBufferSize(SEND_BUFFER_BYTES);
        socket.setTcpNoDelay(true);
        return socket;
    }

    private synchronized void keepOnly(Socket winner) {
        sockets.remove(winner);
        hangUp();
        sockets.add(winner);
    }

    private synchronized void hangUp() {
        sockets.forEach(Dialler::drop);
        sockets.clear();
    }

    private static void drop(Socket socket) {
        try {
            socket.close();
        } catch (IOException alreadyBroken) {
            // Nothing more can be done with it.
        }
    }
}
