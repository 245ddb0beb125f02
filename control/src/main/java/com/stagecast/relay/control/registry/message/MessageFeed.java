package com.stagecast.relay.control.registry.message;

import com.stagecast.relay.control.registry.state.BackendMessages;
import com.stagecast.relay.control.registry.state.BackendMessages.Series;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.mesh.Batches;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.core.message.BackendMessage;
import com.stagecast.relay.core.message.Handover;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Keeps each room's brokers supplied with its backend's live and retained messages. Every member does so for all that it applies. So a
 * committed message waits for no election, and gets through if any member reaches either broker.
 */
public final class MessageFeed {
    private static final long CHECK_AGAIN_NS = 100 * Timing.MS;
    private static final long TURN_NS = 10 * Timing.MS;

    /** For each broker in a turn. A room's answer may ask for four datagrams, so this bounds a refill's rate. */
    private static final int CHECKS_PER_TURN = 32;

    private static final int VISITS_PER_TURN = 256;

    private final Mesh mesh;
    private final Catalog catalog;
    private final BackendMessages messages;
    private final LiveMessages live;
    private final Batches batches = new Batches(Topic.MESSAGES);

    /** One that is not here has all rooms checked. */
    private final Map<String, Broker> brokers = new LinkedHashMap<>();

    private final Queue<Applied> applied = new ArrayDeque<>();
    private long turnAtNs;

    private record Applied(long room, BackendMessage message) {}

    private static final class Broker {
        /** When to check each room next that it has not confirmed, the soonest first. */
        final Long2LongLinkedOpenHashMap unconfirmed = new Long2LongLinkedOpenHashMap();

        /** The rooms that may have become its own, and have yet to be looked at. */
        LongArrayList unvisited = new LongArrayList();

        /** The link's session in which all rooms were last visited, or 0 to visit them again. */
        int session;
    }

    public MessageFeed(Env env, Mesh mesh, BackendMessages messages, Endings endings) {
        this.mesh = mesh;
        this.messages = messages;
        catalog = mesh.catalog();
        live = new LiveMessages(env, mesh.clock());
        messages.watch((room, message) -> {
            if (live.add(room, message)) {
                applied.add(new Applied(room, message));
                endings.onApplied(room);
            } else {
                brokers.clear();
            }
            while (applied.size() > live.size()) { // a member that is in doubt applies the log, and has no ticks
                applied.remove();
            }
        });
        mesh.feed().watch(this::onChange);
    }

    private void onChange(CatalogFeed.Change change) {
        switch (change.entry()) {
            case null -> {
                brokers.clear();
                applied.clear();
                live.clear(); // they may be of a series that a restore has ended
            }
            case Slot slot -> {
                Broker broker = brokers.get(slot.broker());
                if (broker != null) {
                    broker.session = 0;
                }
            }
            case Room room
            when messages.of(room.id()) != null -> {
                Room before = change.before();
                if (before != null && !before.slots().equals(room.slots())) {
                    brokers.values().forEach(broker -> broker.unvisited.add(room.id()));
                }
            }
            default -> {}
        }
    }

    public long onTick(long nowNs) {
        if (messages.isEmpty()) {
            return Long.MAX_VALUE;
        }
        applied.forEach(each -> send(each, nowNs));
        applied.clear();
        if (nowNs >= turnAtNs) {
            turnAtNs = nowNs + TURN_NS;
            live.expire();
            brokers.keySet().removeIf(name -> catalog.node(name) == null);
            mesh.links(Role.BROKER).forEach(link -> takeTurn(link, nowNs));
        }
        batches.flush();
        return turnAtNs;
    }

    public void onMessage(Link from, Reader in) {
        while (in.remaining() > 0) {
            if (from.role() != Role.BROKER || !(Handover.read(in) instanceof Handover.Lacking answer)) {
                throw new MalformedException("not a broker's answer about messages");
            }
            onAnswer(from, answer);
        }
    }

    private void send(Applied each, long nowNs) {
        Room room = catalog.room(each.room);
        Series series = messages.of(each.room);
        if (room == null || series == null) {
            return;
        }
        slotsOf(room).map(Slot::broker).distinct().forEach(name -> {
            Link link = mesh.link(name, Role.BROKER);
            if (link != null) {
                add(link, new Handover.Copy(room.id(), series.id(), each.message));
                check(link, room.id(), nowNs);
            }
        });
    }

    private void takeTurn(Link link, long nowNs) {
        Broker broker = brokerAt(link);
        if (!link.isUp()) {
            brokers.remove(link.node());
            return;
        }
        if (broker.session != link.sessions()) {
            broker.session = link.sessions();
            broker.unvisited = LongArrayList.wrap(messages.rooms());
        }
        int left = CHECKS_PER_TURN;
        for (;
                left > 0
                        && !broker.unconfirmed.isEmpty()
                        && nowNs >= broker.unconfirmed.get(broker.unconfirmed.firstLongKey());
                left--) {
            check(link, broker.unconfirmed.firstLongKey(), nowNs);
        }
        for (int visits = 0; visits < VISITS_PER_TURN && left > 0 && !broker.unvisited.isEmpty(); visits++) {
            left -= check(link, broker.unvisited.popLong(), nowNs) ? 1 : 0;
        }
    }

    /** Says whether the room is that broker's. */
    private boolean check(Link link, long id, long nowNs) {
        Room room = catalog.room(id);
        Series series = messages.of(id);
        if (room == null
                || series == null
                || slotsOf(room).noneMatch(slot -> slot.broker().equals(link.node()))) {
            brokerAt(link).unconfirmed.remove(id);
            return false;
        }
        brokerAt(link).unconfirmed.putAndMoveToLast(id, nowNs + CHECK_AGAIN_NS);
        long firstLive =
                live.of(id).mapToLong(BackendMessage::number).findFirst().orElse(series.last() + 1);
        List<Long> retained =
                series.retained().stream().map(BackendMessage::number).toList();
        add(link, new Handover.Check(id, series.id(), since(room), firstLive, series.last(), retained));
        return true;
    }

    private void onAnswer(Link from, Handover.Lacking answer) {
        Room room = catalog.room(answer.room());
        Series series = messages.of(answer.room());
        if (room == null || series == null || series.id() != answer.series()) {
            return;
        }
        if (!answer.numbers().isEmpty()) {
            Stream.concat(series.retained().stream(), live.of(room.id()))
                    .distinct()
                    .filter(message -> answer.numbers().contains(message.number()))
                    .forEach(message -> add(from, new Handover.Copy(room.id(), series.id(), message)));
        } else if (answer.last() == series.last() && answer.since() == since(room)) {
            brokerAt(from).unconfirmed.remove(room.id());
        }
    }

    private Stream<Slot> slotsOf(Room room) {
        return room.slots().stream().map(catalog::slot).filter(Objects::nonNull);
    }

    private long since(Room room) {
        return slotsOf(room)
                .mapToLong(Slot::epoch)
                .reduce(Math.max(room.id(), room.moves().since()), Math::max);
    }

    private Broker brokerAt(Link link) {
        return brokers.computeIfAbsent(link.node(), _ -> new Broker());
    }

    private void add(Link to, Handover handover) {
        batches.add(to, out -> Handover.write(out, handover));
    }
}
