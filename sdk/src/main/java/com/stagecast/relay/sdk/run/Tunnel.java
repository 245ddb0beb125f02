package com.stagecast.relay.sdk.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.env.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Datagrams to and from one address, over a WebSocket. Two threads of its own do the blocking. */
final class Tunnel {
    /** About 300 ms of a speaker's datagrams. More would arrive too late to be played. */
    private static final int QUEUED_DATAGRAMS = 16;

    private static final int FAMILIES = 2;
    private static final byte[] END = {};
    private static final Pattern ADDRESS = Pattern.compile("@([0-9.]+|\\[[0-9a-f:]+\\]):([0-9]{1,5})");

    private final BlockingQueue<byte[]> outgoing = new ArrayBlockingQueue<>(QUEUED_DATAGRAMS);
    private final String path;
    private final Consumer<byte[]> receiver;
    private final Thread writer;
    private final Dialler dialler;
    private volatile List<Address> farEnd = List.of();
    private volatile @Nullable IOException distrust;
    private volatile boolean open;
    private volatile @Nullable String movedTo;
    private volatile @Nullable Address door;
    private volatile boolean closed;

    /** A gateway's URL gives the name that its certificate must have, which other gateways may share. Without an address, that name is looked up. */
    Tunnel(Nat64 nat64, @Nullable InetSocketAddress gateway, String url, String path, Consumer<byte[]> receiver) {
        dialler = new Dialler(nat64);
        this.path = path;
        this.receiver = receiver;
        writer = daemon(() -> write(gateway, url));
        writer.start();
    }

    /** Returns false if the datagram was dropped. */
    boolean send(byte[] datagram) {
        return !closed && outgoing.offer(datagram);
    }

    /** Whether the gateway that it was given has agreed to carry it, and has not passed it on to another. */
    boolean isOpenAtItsGateway() {
        return isOpen() && movedTo == null;
    }

    boolean isOpen() {
        return open && !closed;
    }

    /** Whether the gateway that it was given has answered, even if the tunnel has closed since. */
    boolean wasAnswered() {
        return open || movedTo != null;
    }

    /** The URL of the node to which the gateway has passed it on, if it has. */
    @Nullable
    String movedTo() {
        return movedTo;
    }

    /** The address that the node which carries it advertises, if that node has said. A gateway may be only a way to it. */
    @Nullable
    Address door() {
        return door;
    }

    /** The addresses of the server that it leads to, if its gateway has said. */
    List<Address> farEnd() {
        return farEnd;
    }

    boolean isClosed() {
        return closed;
    }

    /** Why TLS or the proxy refused the gateway, if either did. */
    @Nullable
    IOException distrust() {
        return distrust;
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
        dialler.close();
    }

    private void write(@Nullable InetSocketAddress gateway, String url) {
        try {
            WebSocket connection = open(gateway, url, true);
            daemon(() -> read(connection)).start();
            open = true;
            for (byte[] datagram = outgoing.take(); datagram.length > 0; datagram = outgoing.take()) {
                connection.send(datagram);
            }
            close();
        } catch (SSLHandshakeException e) {
            // A gateway that hangs up in mid-handshake is no matter of trust, and would use up the one warning.
            distrust = e.getCause() instanceof IOException ? null : e;
            close();
        } catch (Dialler.ProxyRefusedException e) {
            distrust = e;
            close();
        } catch (IOException | InterruptedException | IllegalArgumentException e) {
            close();
        }
    }

    /** A gateway's first message is empty, or its own address and the far end's, if it carries the tunnel, and otherwise names the node that will. */
    private WebSocket open(@Nullable InetSocketAddress gateway, String url, boolean mayMove) throws IOException {
        URI uri = URI.create(url + path);
        WebSocket connection = new WebSocket(dialler.dial(uri, gateway), uri);
        String elsewhere = new String(connection.receive().bytes(), UTF_8);
        List<Address> named = new ArrayList<>();
        for (Matcher each = ADDRESS.matcher(elsewhere); elsewhere.startsWith("@") && each.find(); ) {
            named.add(Address.of(
                    new InetSocketAddress(InetAddress.getByName(each.group(1)), Integer.parseInt(each.group(2)))));
        }
        if (!named.isEmpty()) {
            door = named.get(0);
            farEnd = named.subList(1, Math.min(named.size(), 1 + FAMILIES));
        }
        if (elsewhere.isEmpty() || !named.isEmpty()) {
            return connection;
        }
        if (!mayMove) {
            throw new IOException("the tunnel has no gateway");
        }
        movedTo = elsewhere;
        return open(null, elsewhere, false);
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
