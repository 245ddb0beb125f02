package com.stagecast.relay.clib.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.run.DialOrder;
import com.stagecast.relay.sdk.run.Tunnel;
import com.stagecast.relay.sdk.run.WebSocketCodec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A tunnel on the C half's streams, which never block. It races the gateway's addresses, and keeps the first that connects. */
final class HostTunnel extends Tunnel {
    private final Services host;
    private final HostResolver resolver;
    private final Random random;
    private final LongSupplier newStream;
    private final DialOrder order;
    private final Queue<Address> untried = new ArrayDeque<>();
    private final Map<Long, Address> streams = new LinkedHashMap<>();
    private final Queue<byte[]> early = new ArrayDeque<>();

    /** When the next address is tried, or after the last one, given up. */
    private long dueNs = Long.MAX_VALUE;

    private long connection;
    private @Nullable WebSocketCodec codec;

    HostTunnel(Plan plan, Services host, HostResolver resolver, Random random, LongSupplier newStream) {
        super(plan);
        this.host = host;
        this.resolver = resolver;
        this.random = random;
        this.newStream = newStream;
        order = new DialOrder(plan.nat64());
        dial();
    }

    boolean owns(long stream) {
        return streams.containsKey(stream);
    }

    boolean isOver() {
        return isClosed();
    }

    long onTick(long nowNs) {
        if (nowNs >= dueNs) {
            Address next = untried.poll();
            if (next == null) {
                close();
            } else {
                long stream = newStream.getAsLong();
                streams.put(stream, next);
                host.ask(Service.CONNECT, stream, next.high(), next.low(), next.port());
                dueNs = nowNs + (untried.isEmpty() ? DialOrder.CONNECT_MS * Timing.MS : DialOrder.HEAD_START_NS);
            }
        }
        return dueNs;
    }

    void onStream(Call news, long stream, byte[] bytes) {
        try {
            switch (news) {
                case CONNECTED -> onConnected(stream);
                case RECEIVED -> onReceived(Objects.requireNonNull(codec), bytes);
                default -> onBroken(stream, new String(bytes, UTF_8));
            }
        } catch (IOException | IllegalArgumentException e) {
            close();
        }
    }

    @Override
    protected boolean send(byte[] datagram) {
        if (isOpen()) {
            return put(Objects.requireNonNull(codec).frame(datagram));
        }
        return !isClosed() && early.size() < QUEUED_DATAGRAMS && early.add(datagram);
    }

    /** What was sent is with the platform already. */
    @Override
    protected void closeWhenSent() {
        close();
    }

    @Override
    protected void hangUp() {
        for (long stream : streams.keySet()) {
            host.ask(Service.HANG_UP, stream);
        }
        streams.clear();
        untried.clear();
        dueNs = Long.MAX_VALUE;
    }

    private void dial() {
        try {
            String name = hostName();
            InetSocketAddress known = knownSocket();
            if (known == null) {
                resolver.lookUp(List.of(name), () -> onResolved(name));
            } else {
                race(order.of(known.getPort(), known.getAddress()));
            }
        } catch (IllegalArgumentException badUrl) {
            close();
        }
    }

    private void onResolved(String name) {
        try {
            race(order.of(DialOrder.portOf(uri()), resolver.addressesOf(name)));
        } catch (UnknownHostException | IllegalArgumentException e) {
            close();
        }
    }

    private void race(List<Address> addresses) {
        if (!isClosed()) {
            untried.addAll(addresses);
            dueNs = 0;
        }
    }

    private void onConnected(long stream) {
        Address reached = Objects.requireNonNull(streams.remove(stream));
        hangUp();
        streams.put(stream, reached);
        connection = stream;
        order.onReached(reached.toSocketAddress().getAddress());
        if ("https".equals(uri().getScheme())) {
            host.ask(Service.SECURE, hostName(), stream);
        }
        codec = new WebSocketCodec(uri(), random);
        put(codec.request());
    }

    private void onReceived(WebSocketCodec from, byte[] bytes) throws IOException {
        from.onBytes(bytes, bytes.length);
        WebSocketCodec.Message message;
        while ((message = from.next(this::put)) != null) {
            if (isOpen()) {
                onMessage(message);
            } else if (onGreeting(message.bytes())) {
                while (!early.isEmpty()) {
                    send(early.remove());
                }
            } else {
                hangUp();
                dial();
                return;
            }
        }
    }

    private void onBroken(long stream, String distrust) {
        streams.remove(stream);
        if (!distrust.isEmpty()) {
            onDistrust(new IOException(distrust));
        }
        if (streams.isEmpty() && untried.isEmpty()) {
            close();
        } else if (!untried.isEmpty()) {
            dueNs = 0;
        }
    }

    private boolean put(byte[] bytes) {
        return host.ask(Service.PUT, bytes, connection) != 0;
    }

    private String hostName() {
        String name = uri().getHost();
        if (name == null) {
            throw new IllegalArgumentException("a gateway's URL names no host");
        }
        return name.replace("[", "").replace("]", "");
    }
}
