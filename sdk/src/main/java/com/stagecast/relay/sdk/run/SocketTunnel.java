package com.stagecast.relay.sdk.run;

import java.io.IOException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import javax.net.ssl.SSLHandshakeException;

/** A tunnel on the platform's sockets. Two threads of its own do the blocking. */
final class SocketTunnel extends Tunnel {
    private static final byte[] END = {};

    private final BlockingQueue<byte[]> outgoing = new ArrayBlockingQueue<>(QUEUED_DATAGRAMS);
    private final Thread writer;
    private final Dialler dialler;

    SocketTunnel(Plan plan) {
        super(plan);
        dialler = new Dialler(plan.nat64());
        writer = daemon(this::write);
        writer.start();
    }

    @Override
    protected boolean send(byte[] datagram) {
        return !isClosed() && outgoing.offer(datagram);
    }

    @Override
    protected void closeWhenSent() {
        if (!isOpen() || !outgoing.offer(END)) {
            close();
        }
    }

    @Override
    protected void hangUp() {
        writer.interrupt();
        dialler.close();
    }

    private void write() {
        try {
            WebSocket connection = open();
            daemon(() -> read(connection)).start();
            for (byte[] datagram = outgoing.take(); datagram.length > 0; datagram = outgoing.take()) {
                connection.send(datagram);
            }
            close();
        } catch (SSLHandshakeException | Dialler.ProxyRefusedException e) {
            // A gateway that hangs up in mid-handshake is no matter of trust, and would use up the one warning.
            if (!(e.getCause() instanceof IOException)) {
                onDistrust(e);
            }
            close();
        } catch (IOException | InterruptedException | IllegalArgumentException e) {
            close();
        }
    }

    private WebSocket open() throws IOException {
        WebSocket connection = new WebSocket(dialler.dial(uri(), knownSocket()), uri());
        return onGreeting(connection.receive().bytes()) ? connection : open();
    }

    private void read(WebSocket connection) {
        try {
            while (!isClosed()) {
                onMessage(connection.receive());
            }
        } catch (IOException e) {
            close();
        }
    }

    private static Thread daemon(Runnable work) {
        Thread thread = new Thread(work, "stagecast-tunnel");
        thread.setDaemon(true);
        return thread;
    }
}
