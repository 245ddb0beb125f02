package com.stagecast.relay.sdk.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.env.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Datagrams to and from one address, over a WebSocket. This class knows how that stands, and a subclass has the connection. */
public abstract class Tunnel {
    /** About 300 ms of a speaker's datagrams. More would arrive too late to be played. */
    protected static final int QUEUED_DATAGRAMS = 16;

    private static final int FAMILIES = 2;
    private static final Pattern ADDRESS = Pattern.compile("@([0-9.]++|\\[[0-9a-f:]++\\]):([0-9]{1,5})");

    private final Plan plan;
    private volatile List<Address> farEnd = List.of();
    private volatile @Nullable IOException distrust;
    private volatile boolean open;
    private volatile @Nullable String movedTo;
    private volatile @Nullable Address door;
    private volatile boolean closed;

    /**
     * Where a tunnel is to lead.
     *
     * @param gateway where to connect. Without it, the URL's host is looked up
     * @param url gives the name that the gateway's certificate must have, which other gateways may share
     */
    public record Plan(
            Nat64 nat64, @Nullable InetSocketAddress gateway, String url, String path, Consumer<byte[]> receiver) {}

    protected Tunnel(Plan plan) {
        this.plan = plan;
    }

    /** Returns false if the datagram was dropped. */
    protected abstract boolean send(byte[] datagram);

    /** Lets a goodbye out first. */
    protected abstract void closeWhenSent();

    /** Ends the connection, or the attempts to make one. It may be called again. */
    protected abstract void hangUp();

    /** What to open now. */
    protected final URI uri() {
        return URI.create((movedTo == null ? plan.url() : movedTo) + plan.path());
    }

    /** Where that is, or null if its host must be looked up. */
    protected final @Nullable InetSocketAddress knownSocket() {
        return movedTo == null ? plan.gateway() : null;
    }

    /**
     * A gateway's first message is empty, or its own address and the far end's, if it carries the tunnel. Otherwise it names the
     * node that will, and this returns false: connect to the new {@link #uri}.
     */
    protected final boolean onGreeting(byte[] message) throws IOException {
        String elsewhere = new String(message, UTF_8);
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
            open = true;
            return true;
        }
        if (movedTo != null) {
            throw new IOException("the tunnel has no gateway");
        }
        movedTo = elsewhere;
        return false;
    }

    /** Takes each message after the greeting. */
    protected final void onMessage(WebSocketCodec.Message message) {
        if (message.kind() == WebSocketCodec.BINARY) {
            plan.receiver().accept(message.bytes());
        }
    }

    protected final void onDistrust(IOException why) {
        distrust = why;
    }

    /** Whether the gateway that it was given has agreed to carry it, and has not passed it on to another. */
    boolean isOpenAtItsGateway() {
        return isOpen() && movedTo == null;
    }

    protected final boolean isOpen() {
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

    protected final boolean isClosed() {
        return closed;
    }

    /** Why TLS or the proxy refused the gateway, if either did. */
    @Nullable
    IOException distrust() {
        return distrust;
    }

    protected final void close() {
        closed = true;
        hangUp();
    }
}
