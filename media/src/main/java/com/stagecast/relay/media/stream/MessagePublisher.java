package com.stagecast.relay.media.stream;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.RemovalChain;
import com.stagecast.relay.media.message.RoomLog;
import com.stagecast.relay.media.message.SenderLog;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.message.RoomItem;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.message.RoomValue;
import com.stagecast.relay.protocol.message.Wanted;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The sending end of a hop for messages, beside its {@link Publisher}. Nothing is acknowledged: subscribers ask for what they lack. */
public final class MessagePublisher {
    private final Env env;
    private final RemovalChain removals;
    private final LongSupplier leaseAskedNs;
    private final LongFunction<Link[]> subscribers;
    private final Map<Link, Writer> unsent = new LinkedHashMap<>();
    private final Writer written = new Writer();
    private final Counter sent;
    private final Counter repaired;
    private LongFunction<@Nullable RoomLog> logs = _ -> null;
    private long stampNs;
    private long lastRemoval;

    MessagePublisher(Env env, RemovalChain removals, LongSupplier leaseAskedNs, LongFunction<Link[]> subscribers) {
        this.env = env;
        this.removals = removals;
        this.leaseAskedNs = leaseAskedNs;
        this.subscribers = subscribers;
        sent = env.counters().get("messages_sent_total");
        repaired = env.counters().get("message_repairs_total");
    }

    /** Takes the log of each room, or null for one whose messages may not go out now. */
    public void serve(LongFunction<@Nullable RoomLog> byRoom) {
        logs = byRoom;
    }

    /** Queues a message or a value for the room's subscribers. It leaves with the publisher's next tick. */
    public void publish(long room, RoomItem item) {
        add(room, item, 0, subscribers.apply(room));
    }

    public void publishManifest(long room, SenderLog log) {
        addManifest(room, log, subscribers.apply(room));
    }

    /** A broker that has never had a lease cannot date what it sends. */
    void sendCount(long room, RoomValue count, Link to) {
        if (leaseAskedNs.getAsLong() > Publisher.NO_LEASE) {
            send(room, count, to);
        }
    }

    private void send(long room, RoomItem item, Link to) {
        add(room, item, 0, to);
    }

    /** For a subscriber that has nothing of the room. The retained go first and then the newest, which is all that a newcomer there waits for. */
    void sendAll(long room, Link to) {
        RoomLog kept = logs.apply(room);
        if (kept != null) {
            kept.expire(env.nowNs());
            for (SenderLog log : kept.senders()) {
                if (!log.isCurrent(env.nowNs())) {
                    continue;
                }
                log.messages().stream()
                        .sorted(Comparator.comparing(log::retains)
                                .thenComparingLong(RoomMessage::number)
                                .reversed())
                        .forEach(message -> send(room, message, to));
                addManifest(room, log, to);
            }
        }
    }

    void onWanted(Link from, Reader in) {
        while (in.remaining() > 0) {
            long room = in.varint();
            Wanted wanted = Wanted.read(in);
            RoomLog kept = Arrays.asList(subscribers.apply(room)).contains(from) ? logs.apply(room) : null;
            SenderLog log = kept == null ? null : kept.find(wanted.sender());
            for (long number : wanted.numbers()) {
                RoomMessage message = log == null ? null : log.get(number);
                if (message != null) {
                    repaired.increment();
                    send(room, message, from);
                }
            }
        }
    }

    void flush() {
        if (!unsent.isEmpty()) {
            unsent.forEach(Link::send);
            unsent.clear();
        }
    }

    private void addManifest(long room, SenderLog log, Link... links) {
        if (log.hasManifest() && links.length > 0) {
            add(room, log.manifest(env.nowNs()), log.leewayNs(), links);
        }
    }

    private void add(long room, RoomItem item, long leewayNs, Link... links) {
        if (unsent.isEmpty() || lastRemoval != removals.last()) {
            flush();
            lastRemoval = removals.last();
            stampNs = env.nowNs() / 1000 * 1000;
        }
        item.write(written.clear().varint(room).varint(leewayNs / Timing.MS), stampNs);
        for (Link link : links) {
            Writer batch = unsent.computeIfAbsent(link, _ -> start(new Writer()));
            if (batch.length() + written.length() > Datagram.MAX_MESSAGE_BYTES) {
                link.send(batch);
                start(batch);
            }
            batch.raw(written.array(), 0, written.length());
        }
        sent.add(item instanceof RoomMessage ? links.length : 0);
    }

    private Writer start(Writer batch) {
        return StreamMessage.ITEMS
                .start(batch)
                .varint(stampNs / 1000)
                .varint(leaseAskedNs.getAsLong() / 1000)
                .varint(lastRemoval);
    }
}
