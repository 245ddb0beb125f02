package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The floors that a voice server knows. Of a change of floor it is sent only the room's id. It asks a bridge for the floor if it
 * follows that room, so the bridges keep nothing for it, and any of them can answer.
 */
public final class FollowedFloors {
    private static final long ASK_AGAIN_NS = 20 * Timing.MS;

    /** As many as fit in a datagram for certain. */
    private static final int ROOMS_PER_ASK = 100;

    private final Catalog catalog;
    private final Collection<Link> links;
    private final Consumer<Room> onChange;
    private final Long2ObjectMap<Followed> byRoom = new Long2ObjectOpenHashMap<>();
    private final LongSet stale = new LongLinkedOpenHashSet();
    private final LongLinkedOpenHashSet unasked = new LongLinkedOpenHashSet();
    final Leavers leavers;
    private final Writer out = new Writer();
    private long askAgainAtNs;

    private static final class Followed {
        int users;

        /** The room as a bridge had it at {@code knownAt}. */
        @Nullable
        Room known;

        /** The floor that the known one was waiting for. */
        @Nullable
        Floor leaver;

        long knownAt;
        long changedAt;
        long askedNs;
    }

    FollowedFloors(Catalog catalog, Collection<Link> links, Consumer<Room> onChange) {
        this.catalog = catalog;
        this.links = links;
        this.onChange = onChange;
        leavers = new Leavers(catalog);
    }

    /** Keeps the room's floor in the catalog until a matching {@link #drop}. The feed's watchers hear when it has come. */
    public void follow(long room) {
        if (byRoom.computeIfAbsent(room, _ -> new Followed()).users++ == 0) {
            onChanged(room);
        }
    }

    public void drop(long id) {
        if (--byRoom.get(id).users == 0) {
            byRoom.remove(id);
            stale.remove(id);
            unasked.remove(id);
            amend(id);
        }
    }

    public boolean isKnown(long room) {
        Followed followed = byRoom.get(room);
        return followed != null && followed.known != null;
    }

    /** The floor of a followed room under this grant, if that is the present one or is just being left. */
    public @Nullable Floor under(long room, long grant) {
        Followed followed = byRoom.get(room);
        if (followed == null || followed.known == null) {
            return null;
        }
        Floor floor = followed.known.floor().grant() == grant ? followed.known.floor() : followed.leaver;
        return floor != null && floor.grant() == grant ? floor : null;
    }

    /** Who had a followed room's floor before its pending hand-off. It is empty if nobody had, or that is not known. */
    public String leaver(long room) {
        Followed followed = byRoom.get(room);
        return followed == null || followed.leaver == null ? "" : followed.leaver.speaker();
    }

    /** The room with the floor that is known here in place of its own. */
    Room withKnownFloor(Room room) {
        Followed followed = byRoom.get(room.id());
        return followed == null || followed.known == null
                ? room.with(Floor.FREE)
                : room.with(followed.known.floor()).with(followed.known.notice());
    }

    /** The catalog's present version may have changed the room's floor. */
    void onChanged(long room) {
        Followed followed = byRoom.get(room);
        if (followed != null && followed.knownAt < catalog.version()) {
            followed.changedAt = catalog.version();
            stale.add(room);
            unasked.add(room);
        }
    }

    void onReplaced() {
        leavers.clear();
        byRoom.keySet().forEach((long room) -> {
            amend(room);
            onChanged(room);
        });
    }

    /** For a bridge. Each datagram has its version, and some of the rooms, each with its leaver if it has one. */
    void onAsk(Link from, Reader in) {
        int start = CatalogFeed.Kind.FLOORS.start(out).varint(catalog.version()).length();
        while (in.remaining() > 0) {
            Room room = catalog.room(in.varint());
            byte[] entry = room == null ? new byte[0] : answerFor(room);
            if (out.length() + entry.length > Datagram.MAX_MESSAGE_BYTES) {
                from.send(out);
                out.truncate(start);
            }
            out.raw(entry);
        }
        from.send(out);
    }

    /** The largest entry leaves no space for a name. */
    private byte[] answerFor(Room room) {
        byte[] entry = room.toBytes();
        Floor leaver = leavers.of(room.id());
        Writer answer = new Writer().raw(entry);
        if (leaver != null) {
            answer.bool(true).varint(leaver.grant()).text(leaver.speaker());
        }
        if (leaver == null || answer.length() > CatalogFeed.MAX_ENTRY_BYTES) {
            answer.truncate(entry.length);
            answer.bool(false);
        }
        return answer.toBytes();
    }

    void onAnswer(Reader in) {
        long version = in.varint();
        while (in.remaining() > 0) {
            Entry entry = Entry.read(in);
            Floor leaver = in.bool() ? new Floor(in.varint(), in.text(), false) : null;
            if (entry instanceof Room room && stale.contains(room.id()) && version >= byRoom.get(room.id()).changedAt) {
                Followed followed = byRoom.get(room.id());
                boolean isNews =
                        leaver != null || followed.knownAt < followed.changedAt || !room.equals(followed.known);
                followed.known = room;
                followed.leaver = leaver;
                followed.knownAt = followed.changedAt = version;
                // A bridge that has started in the hand-off has no leaver, so the others are asked too.
                if (leaver != null || !room.notice().isGiven()) {
                    stale.remove(room.id());
                }
                amend(room.id()).filter(_ -> isNews).ifPresent(onChange);
            }
        }
    }

    /** Asks the source of the entries, which has the version for certain. If that brings nothing, it asks every bridge. */
    long onTick(long now, @Nullable Link source) {
        if (stale.isEmpty()) {
            unasked.clear();
            return Long.MAX_VALUE;
        }
        boolean repeats = false;
        if (now >= askAgainAtNs) {
            askAgainAtNs = now + ASK_AGAIN_NS;
            stale.removeIf((long room) -> catalog.room(room) == null);
            for (long room : stale) {
                repeats |= now - byRoom.get(room).askedNs >= ASK_AGAIN_NS && unasked.add(room);
            }
        }
        while (!unasked.isEmpty()) {
            CatalogFeed.Kind.WANT_FLOORS.start(out);
            for (int left = ROOMS_PER_ASK; left > 0 && !unasked.isEmpty(); left--) {
                byRoom.get(unasked.firstLong()).askedNs = now;
                out.varint(unasked.removeFirstLong());
            }
            for (Link link : links) {
                if (link == source || (link.role() == Role.BRIDGE && (repeats || source == null))) {
                    link.send(out);
                }
            }
        }
        return askAgainAtNs;
    }

    private Optional<Room> amend(long id) {
        Optional<Room> room = Optional.ofNullable(catalog.room(id)).map(this::withKnownFloor);
        room.ifPresent(catalog::amend);
        return room;
    }
}
