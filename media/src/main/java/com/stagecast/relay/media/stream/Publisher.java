package com.stagecast.relay.media.stream;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Quotas;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.RemovalChain;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.message.RoomValue;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a hop between servers. It keeps no roster: a room's frames go to whoever holds a lease on it, and
 * frames of many rooms share a datagram.
 */
public final class Publisher {
    /** In place of the time at which a lease to forward was asked for, at a sender that needs none. */
    public static final long NO_LEASE = 0;

    /** Outlasts three lost renewals. With the bridge's own lease behind it, a dead cell is left alone within 10 s. */
    static final long LEASE_NS = 4 * Timing.SECOND;

    private static final long SWEEP_INTERVAL_NS = 250 * Timing.MS;
    private static final long PULSE_INTERVAL_NS = 100 * Timing.MS;

    /** A frame that has used up more than half of its life before a hop says nothing against that hop by arriving too old. */
    private static final long OWED_UP_TO_NS = Timing.MAX_AGE_NS / 2;

    /** With more rooms than this, frames wait a moment for company. With fewer, there would seldom be any. */
    private static final int MANY_ROOMS = 32;

    private static final long LINGER_NS = 2 * Timing.MS;

    private final Env env;
    private final Catalog catalog;
    private final Bookmarks bookmarks;
    private final long longestQuietNs;
    private final Supplier<IntCollection> liveSlots;

    private final Demand demand;
    private final Homecoming homecoming;
    private final Long2ObjectMap<List<Lease>> leasesByRoom = new Long2ObjectLinkedOpenHashMap<>();

    /** The links of each room's leases, which is all that a frame has to fetch from memory. */
    private final Long2ObjectMap<Link[]> linksByRoom = new Long2ObjectOpenHashMap<>();

    private final LongSet cappedRooms = new LongOpenHashSet();
    private final Map<Link, Outlet> outlets = new LinkedHashMap<>();
    private final FrameBatches urgent;
    private final FrameBatches bulk;
    private final MessagePublisher messages;
    private final RoomLists rollCalls = new RoomLists(StreamMessage.ROLL_CALL);
    private final RoomLists unsentBookmarks = new RoomLists(StreamMessage.BOOKMARKS);
    private final Writer out = new Writer();
    private LongConsumer onSubscribers = _ -> {};
    private LongConsumer onNewForm = _ -> {};
    private Consumer<Complaint> onComplaint = _ -> {};
    private long pulseAtNs;
    private long sweepAtNs;

    /** Told when a room gains its first subscriber and loses its last. */
    public interface Demand {
        void onDemand(long room, boolean wanted);

        /** A subscription has been renewed, and this is the sum of all that the room has. */
        default void onCount(Room room, int listeners) {}

        /** What to tell a subscriber that has asked for the room's count of listeners, given the sum of the seated. Null for nothing. */
        default @Nullable RoomValue countFor(long room, int seated) {
            return null;
        }
    }

    private static final class Outlet {
        final Link link;

        long renewedNs;
        long sentNs;
        long pulsedNs;
        int framesSincePulse;

        Outlet(Link link) {
            this.link = link;
        }
    }

    private static final class Lease {
        final Outlet outlet;
        long untilNs;
        int listeners;
        int seated;
        boolean wantsCount;
        int forms;
        long fencedAtNs = Long.MAX_VALUE;

        Lease(Outlet outlet) {
            this.outlet = outlet;
        }
    }

    /**
     * No subscriber goes longer than {@code longestQuietNs} without a datagram.
     *
     * @param leaseAskedNs when a broker asked for the lease under which it forwards now
     */
    public Publisher(
            Env env,
            Mesh mesh,
            Bookmarks bookmarks,
            long longestQuietNs,
            Supplier<IntCollection> liveSlots,
            LongSupplier leaseAskedNs,
            Demand demand) {
        this.env = env;
        catalog = mesh.catalog();
        RemovalChain removals = mesh.feed().removals();
        this.bookmarks = bookmarks;
        bookmarks.watch(room ->
                leasesByRoom.getOrDefault(room, List.of()).forEach(lease -> sendBookmark(lease.outlet.link, room)));
        this.longestQuietNs = longestQuietNs;
        this.liveSlots = liveSlots;

        this.demand = demand;
        homecoming = new Homecoming(env, catalog);
        urgent = new FrameBatches(
                env, leaseAskedNs, removals, (link, frames) -> onSending(link).send(frames));
        bulk = new FrameBatches(
                env, leaseAskedNs, removals, (link, frames) -> onSending(link).sendBulk(0, env, frames));
        messages = new MessagePublisher(env, removals, leaseAskedNs, this::subscribers);
        linksByRoom.defaultReturnValue(new Link[0]);
        mesh.feed().watch(change -> {
            boolean mayFence = change.entry() instanceof Room room
                    ? room.quotas().phase() != Quotas.Phase.STEADY && cappedRooms.contains(room.id())
                    : change.entry() == null && !cappedRooms.isEmpty();
            sweepAtNs = mayFence ? 0 : sweepAtNs;
        });
    }

    /** Calls back with each room that has gained or lost a subscriber. */
    public void watch(LongConsumer watcher) {
        onSubscribers = watcher;
    }

    /** Calls back with each room that has gained one of its {@link #forms}. */
    public void onNewForm(LongConsumer watcher) {
        onNewForm = watcher;
    }

    /** See {@link FrameSink#forms}. */
    public int forms(long room) {
        List<Lease> leases = leasesByRoom.getOrDefault(room, List.of());
        int forms = 0;
        for (int i = 0; i < leases.size(); i++) {
            forms |= leases.get(i).forms;
        }
        return forms;
    }

    public void onComplaints(Consumer<Complaint> hearer) {
        onComplaint = hearer;
    }

    /** The array does not change once returned. */
    public Link[] subscribers(long room) {
        return linksByRoom.get(room);
    }

    /** How long a frame should wait for others to share its datagram. */
    public long lingerNs() {
        return leasesByRoom.size() > MANY_ROOMS ? LINGER_NS : 0;
    }

    public void onMessage(Link from, Reader in) {
        switch (StreamMessage.read(in)) {
            case SUBSCRIBE -> onSubscribe(from, in, false);
            case SUBSCRIBE_WITH_MESSAGES -> onSubscribe(from, in, true);
            case WANTED -> messages.onWanted(from, in);
            case BOOKMARKS -> {
                while (in.remaining() > 0) {
                    bookmarks.offer(in.varint(), Bookmark.read(in));
                }
            }
            case COMPLAINTS -> {
                while (in.remaining() > 0) {
                    Complaint complaint = Complaint.read(in);
                    if (Arrays.asList(subscribers(complaint.room())).contains(from)) {
                        onComplaint.accept(complaint);
                    }
                }
            }
            default ->
                throw new MalformedException("only subscriptions, bookmarks, complaints and requests travel upstream");
        }
    }

    private void onSubscribe(Link from, Reader in, boolean withMessages) {
        long now = env.nowNs();
        Outlet outlet = outlets.computeIfAbsent(from, Outlet::new);
        outlet.renewedNs = now;
        pulseAtNs = Math.min(pulseAtNs, pulseDue(outlet));
        while (in.remaining() > 0) {
            long room = in.varint();
            int digest = in.u16();
            int listeners = in.count();
            int forms = in.u8();
            int seated = withMessages ? in.count() : 0;
            int flags = withMessages ? in.u8() : 0;
            Room known = catalog.room(room);
            if (known == null) {
                env.counters().dropped("unknown_room").increment();
            } else if (!mayFeed(known, from)
                    && !Arrays.asList(subscribers(room)).contains(from)) {
                env.counters().dropped("cell_without_quota").increment();
            } else {
                if (known.isCapped()) {
                    cappedRooms.add(room);
                }
                Lease lease = lease(room, outlet);
                lease.untilNs = now + LEASE_NS;
                lease.listeners = listeners;
                boolean isNewForm = (forms & ~lease.forms) != 0 && (forms & ~forms(room)) != 0;
                lease.forms = forms;
                if (isNewForm) {
                    onNewForm.accept(room);
                }
                demand.onCount(known, listeners(room));
                if (digest != bookmarks.of(room).digest()) {
                    sendBookmark(from, room);
                }
                lease.seated = seated;
                onMessageFlags(room, lease, flags);
            }
        }
    }

    private void onMessageFlags(long room, Lease lease, int flags) {
        lease.wantsCount = (flags & MessageSubscriber.WANTS_COUNT) != 0;
        RoomValue count = lease.wantsCount ? demand.countFor(room, seated(room)) : null;
        if (count != null) {
            messages.sendCount(room, count, lease.outlet.link);
        }
        if ((flags & MessageSubscriber.HAS_NONE) != 0) {
            messages.sendAll(room, lease.outlet.link);
        }
    }

    /**
     * A cell that has no quota of a capped room gets it only for its recorders. So its bridge must know that, and will then feed no voice
     * server.
     */
    private static boolean mayFeed(Room room, Link link) {
        return room.playsIn(link.cell())
                || link.role() == Role.RECORDER
                || (link.role() == Role.BRIDGE
                        && link.catalogVersion() >= room.quotas().version());
    }

    /** A bridge has a moment to learn of a change, so that recorders miss nothing. */
    private void fence(long now) {
        cappedRooms.retainAll(leasesByRoom.keySet());
        cappedRooms.forEach((long id) -> {
            Room room = catalog.room(id);
            for (Lease lease : leasesByRoom.get(id)) {
                long graceNs = lease.outlet.link.role() == Role.BRIDGE ? Quotas.FENCE_NS - 2 * SWEEP_INTERVAL_NS : 0;
                boolean isBarred = room != null && !mayFeed(room, lease.outlet.link);
                lease.fencedAtNs = isBarred ? Math.min(lease.fencedAtNs, now + graceNs) : Long.MAX_VALUE;
            }
        });
    }

    private void sendBookmark(Link to, long room) {
        bookmarks.of(room).write(unsentBookmarks.add(to, room));
    }

    /** As the room's subscribers last said, each within a second. */
    public int listeners(long room) {
        List<Lease> leases = leasesByRoom.getOrDefault(room, List.of());
        long sum = 0;
        for (int i = 0; i < leases.size(); i++) {
            sum += leases.get(i).listeners;
        }
        return Math.clamp(sum, 0, Integer.MAX_VALUE);
    }

    /** The same without standbys. */
    public int seated(long room) {
        long sum = 0;
        for (Lease lease : leasesByRoom.getOrDefault(room, List.of())) {
            sum += lease.seated;
        }
        return Math.clamp(sum, 0, Integer.MAX_VALUE);
    }

    public boolean wantsCount(long room) {
        return leasesByRoom.getOrDefault(room, List.of()).stream().anyMatch(lease -> lease.wantsCount);
    }

    public MessagePublisher messages() {
        return messages;
    }

    public Homecoming homecoming() {
        return homecoming;
    }

    /** Queues a frame for the room's subscribers. It leaves with the next tick. See {@link Link#sendBulk}. */
    public void publish(long room, FrameBuffer frame, boolean isBulk) {
        Link[] links = linksByRoom.get(room);
        if (links.length == 0) {
            return;
        }
        long now = env.nowNs();
        if (now - frame.captureNs() < OWED_UP_TO_NS) {
            for (Link link : links) {
                Objects.requireNonNull(outlets.get(link)).framesSincePulse++;
            }
        }
        (isBulk ? bulk : urgent).add(room, frame, links, now + lingerNs());
    }

    /** Tells the room's subscribers, with the next tick, that its floor holder is connected. */
    public void vouchForSpeaker(long room) {
        for (Lease lease : leasesByRoom.getOrDefault(room, List.of())) {
            rollCalls.add(lease.outlet.link, room);
        }
    }

    public long onTick() {
        long now = env.nowNs();
        rollCalls.flush();
        unsentBookmarks.flush();
        if (now >= sweepAtNs) {
            sweep(now);
        }
        long flushAtNs = Math.min(urgent.onTick(now), bulk.onTick(now));
        messages.flush();
        if (now >= pulseAtNs) {
            pulse(now);
        }
        return Math.min(sweepAtNs, Math.min(flushAtNs, pulseAtNs));
    }

    private Lease lease(long room, Outlet outlet) {
        List<Lease> leases = leasesByRoom.get(room);
        if (leases == null) {
            leases = new ArrayList<>();
            leasesByRoom.put(room, leases);
            demand.onDemand(room, true);
        }
        for (Lease lease : leases) {
            if (lease.outlet == outlet) {
                return lease;
            }
        }
        leases.add(new Lease(outlet));
        onLeasesChanged(room, leases);
        return leases.getLast();
    }

    private void onLeasesChanged(long room, List<Lease> leases) {
        if (leases.isEmpty()) {
            linksByRoom.remove(room);
            demand.onDemand(room, false);
        } else {
            linksByRoom.put(
                    room, leases.stream().map(lease -> lease.outlet.link).toArray(Link[]::new));
        }
        onSubscribers.accept(room);
    }

    private Link onSending(Link link) {
        Outlet outlet = outlets.get(link);
        if (outlet != null) {
            outlet.sentNs = env.nowNs();
        }
        return link;
    }

    private void pulse(long now) {
        IntCollection slots = liveSlots.get();
        pulseAtNs = Long.MAX_VALUE;
        for (Outlet outlet : outlets.values()) {
            if (now >= pulseDue(outlet)) {
                StreamMessage.PULSE.start(out).varint(outlet.framesSincePulse);
                slots.forEach((int slot) -> out.varint(slot));
                outlet.link.send(out);
                outlet.framesSincePulse = 0;
                outlet.sentNs = now;
                outlet.pulsedNs = now;
            }
            pulseAtNs = Math.min(pulseAtNs, pulseDue(outlet));
        }
    }

    private long pulseDue(Outlet outlet) {
        return Math.min(outlet.sentNs + longestQuietNs, outlet.pulsedNs + PULSE_INTERVAL_NS);
    }

    private void sweep(long now) {
        sweepAtNs = now + SWEEP_INTERVAL_NS;
        homecoming.onTick(now);
        bookmarks.forgetEndedRooms();
        fence(now);
        leasesByRoom.long2ObjectEntrySet().removeIf(room -> {
            if (room.getValue().removeIf(lease -> now >= Math.min(lease.untilNs, lease.fencedAtNs))) {
                onLeasesChanged(room.getLongKey(), room.getValue());
            }
            return room.getValue().isEmpty();
        });
        outlets.values().removeIf(outlet -> now >= outlet.renewedNs + LEASE_NS);
        env.counters().get("rooms").set(leasesByRoom.size());
        env.counters().get("subscribers").set(outlets.size());
    }
}
