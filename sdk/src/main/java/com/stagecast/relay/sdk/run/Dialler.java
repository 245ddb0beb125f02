package com.stagecast.relay.sdk.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Opens one TCP connection at a time, by the way that the platform's {@link ProxySelector} names. It sends CONNECT
 * itself, since Android's sockets take no HTTP proxy.
 */
final class Dialler {
    private static final int SEND_BUFFER_BYTES = 16 * 1024;
    private static final int CONNECT_MS = 3000;

    private @Nullable Socket socket;
    private boolean closed;

    /** The proxy answered, and would not connect us. */
    static final class ProxyRefusedException extends IOException {
        private static final long serialVersionUID = 1;

        ProxyRefusedException(String message) {
            super(message);
        }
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
        String host = url.getHost();
        int port = url.getPort() >= 0 ? url.getPort() : "https".equals(url.getScheme()) ? 443 : 80;
        Socket next = fresh(way.type() == Proxy.Type.SOCKS ? way : Proxy.NO_PROXY);
        next.setSendBufferSize(SEND_BUFFER_BYTES);
        next.setTcpNoDelay(true);
        switch (way.type()) {
            case DIRECT -> next.connect(known != null ? known : new InetSocketAddress(host, port), CONNECT_MS);
            case SOCKS -> next.connect(InetSocketAddress.createUnresolved(host, port), CONNECT_MS);
            case HTTP -> {
                InetSocketAddress proxy = (InetSocketAddress) way.address();
                next.connect(new InetSocketAddress(proxy.getHostString(), proxy.getPort()), CONNECT_MS);
                askProxy(next, host + ":" + port);
            }
        }
        return next;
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
        hangUp();
        if (closed) {
            throw new IOException("the tunnel is closed");
        }
        socket = new Socket(way);
        return socket;
    }

    private void hangUp() {
        try {
            if (socket != null) {
                socket.close();
            }
        } catch (IOException alreadyBroken) {
            socket = null;
        }
    }
}
