package com.stagecast.relay.sdk.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Consumer;

/** Datagrams to and from one address, over a WebSocket. Two threads of its own do the blocking. */
final class Tunnel {
    /** About 300 ms of a speaker's datagrams. More would arrive too late to be played. */
    private static final int QUEUED_DATAGRAMS = 16;

    private static final int SEND_BUFFER_BYTES = 16 * 1024;
    private static final byte[] END = {};

    private final BlockingQueue<byte[]> outgoing = new ArrayBlockingQueue<>(QUEUED_DATAGRAMS);
    private final String path;
    private final Consumer<byte[]> receiver;
    private final Thread writer;
    private volatile Socket socket = new Socket();
    private volatile boolean open;
    private volatile boolean closed;

    Tunnel(String gateway, String path, Consumer<byte[]> receiver) {
        this.path = path;
        this.receiver = receiver;
        writer = daemon(() -> write(gateway));
        writer.start();
    }

    /** Returns false if the datagram was dropped. */
    boolean send(byte[] datagram) {
        return !closed && outgoing.offer(datagram);
    }

    boolean isClosed() {
        return closed;
    }

    /** Lets a goodbye out first. */
    void closeWhenSent() {
        if (!open || !outgoing.offer(END)) {
            close();
        }
    }

    void close() {
        closed = true;
        writer.interrupt();
        try {
            socket.close();
        } catch (IOException alreadyBroken) {
            outgoing.clear();
        }
    }

    private void write(String gateway) {
        try {
            WebSocket connection = open(gateway, true);
            daemon(() -> read(connection)).start();
            open = true;
            for (byte[] datagram = outgoing.take(); datagram.length > 0; datagram = outgoing.take()) {
                connection.send(datagram);
            }
            close();
        } catch (IOException | InterruptedException | IllegalArgumentException e) {
            close();
        }
    }

    /** A gateway's first message is empty if it carries the tunnel, and otherwise names the node that will. */
    private WebSocket open(String gateway, boolean mayMove) throws IOException {
        socket.setSendBufferSize(SEND_BUFFER_BYTES);
        WebSocket connection = new WebSocket(socket, URI.create(gateway + path));
        String elsewhere = new String(connection.receive().bytes(), UTF_8);
        if (elsewhere.isEmpty()) {
            return connection;
        }
        socket.close();
        socket = new Socket();
        if (closed || !mayMove) {
            throw new IOException("the tunnel has no gateway");
        }
        return open(elsewhere, false);
    }

    private void read(WebSocket connection) {
        try {
            while (!closed) {
                WebSocket.Message message = connection.receive();
                if (message.kind() == WebSocket.BINARY) {
                    receiver.accept(message.bytes());
                }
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
