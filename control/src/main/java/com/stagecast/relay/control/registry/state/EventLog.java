package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.RoomReactions;
import com.stagecast.relay.control.ops.RoomTotals;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.protocol.listen.ReactionTotals;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The last events of rooms, floors and speakers. An event's id is at least the catalog version that it describes. */
public final class EventLog {
    static final int KEPT = 100_000;

    /** Bounds the time that a look for one room's events takes from the registry's thread. */
    private static final int MAX_SCANNED = 10_000;

    private final NavigableMap<Long, Event> byId = new TreeMap<>();
    /** Where a restore or a recovery leapt to. Events before each may be missing. */
    private final NavigableSet<Long> gaps = new TreeSet<>();

    /** By room, the id of its one event about reactions. */
    private final Long2LongMap lastReactions = new Long2LongOpenHashMap();

    private long forgottenId;

    /** Where this cluster's ids begin, or 0 if an earlier release founded it. */
    private long origin;

    /** The events of one room, or of all with the empty name. */
    public Read.EventPage after(String room, long id, int limit) {
        return find(new Read.ListEvents(room, id, limit, Read.ListEvents.ALL));
    }

    public Read.EventPage find(Read.ListEvents asked) {
        long id = asked.after();
        List<Event> found = new ArrayList<>();
        long next = Math.max(id, forgottenId);
        int scanned = 0;
        for (Event event : byId.tailMap(id, false).values()) {
            if (found.size() == asked.limit() || scanned++ == MAX_SCANNED) {
                break;
            }
            next = event.id();
            if (asked.wants(event)) {
                found.add(event);
            }
        }
        if (byId.higherKey(next) == null) {
            next = Math.max(next, lastGap());
        }
        boolean crossesGap = !gaps.subSet(id, false, next, true).isEmpty();
        return new Read.EventPage(found, next, id < forgottenId || crossesGap);
    }

    boolean mayHaveAnyAfter(long id, Room room) {
        return id < forgottenId
                || byId.tailMap(id, false).values().stream().anyMatch(event -> event.roomId() == room.id());
    }

    /** The names of the rooms whose ends it still has. */
    public Stream<String> endedRooms() {
        return byId.values().stream()
                .filter(event -> event.type() == Event.Type.ROOM_ENDED)
                .map(Event::room);
    }

    /** When a room's floor was first given after a catalog version, or 0. */
    public long firstGrantAtMs(long room, long afterVersion) {
        return byId.tailMap(afterVersion, false).values().stream()
                .filter(event -> event.roomId() == room && event.grant() > afterVersion)
                .filter(event -> event.type() == Event.Type.FLOOR_GRANTED || event.type() == Event.Type.STAGE_CHANGED)
                .mapToLong(Event::atMs)
                .findFirst()
                .orElse(0);
    }

    /** Where the last restore or recovery leapt to, or 0. */
    public long lastGap() {
        return gaps.isEmpty() ? 0 : gaps.last();
    }

    /** No event has a higher id, and each later one will. */
    public long lastId(long version) {
        return Math.max(Math.max(version, origin), byId.isEmpty() ? forgottenId : byId.lastKey());
    }

    /** Whether a reader cannot have got this place here. */
    public boolean isForeign(long id, long version) {
        return id > lastId(version) || (id != 0 && id < origin);
    }

    void startAfter(long id) {
        origin = id;
    }

    /** A speaker's event changes no catalog, so it takes the id after the last, and the ids run ahead of the versions. */
    void add(long version, Event.Type type, long atMs, Room room, String participant) {
        boolean isChange = type != Event.Type.SPEAKER_CONNECTED
                && type != Event.Type.SPEAKER_LOST
                && type != Event.Type.BACKUP_TOOK_OVER
                && type != Event.Type.MIX_LIMIT_REACHED
                && type != Event.Type.MIX_FAILED;
        long id = lastId(isChange ? version - 1 : version) + 1;
        add(new Event(
                id,
                type,
                atMs,
                room.name(),
                room.id(),
                participant,
                room.floor().grant()));
    }

    /** The room may have ended. */
    void add(long version, long atMs, RecordingInfo recording) {
        add(new Event(
                lastId(version - 1) + 1,
                Event.Type.RECORDING_FINISHED,
                atMs,
                recording.room(),
                recording.roomId(),
                "",
                0,
                recording,
                null));
    }

    void addEnd(long version, long atMs, Room room, @Nullable RoomTotals totals) {
        add(new Event(
                lastId(version - 1) + 1, Event.Type.ROOM_ENDED, atMs, room.name(), room.id(), "", 0, null, totals));
    }

    /** Totals are running ones, so each event takes the place of its room's last. A crowd that reacts then pushes out no other events. */
    void addReactions(long version, long atMs, Room room, RoomReactions reactions) {
        add(new Event(
                lastId(version) + 1,
                Event.Type.REACTIONS_COUNTED,
                atMs,
                room.name(),
                room.id(),
                "",
                room.floor().grant(),
                null,
                null,
                reactions));
    }

    void add(Event event) {
        if (event.reactions() != null) {
            byId.remove(lastReactions.put(event.roomId(), event.id()));
        }
        byId.put(event.id(), event);
        if (byId.size() > KEPT) {
            Event oldest = byId.pollFirstEntry().getValue();
            forgottenId = oldest.id();
            lastReactions.remove(oldest.roomId(), forgottenId);
        }
    }

    /** Keeps the events, and tells readers as they pass this id that some may be missing. */
    void markGap(long id) {
        gaps.add(id);
    }

    /** Tells readers who have not reached this id that they have missed something. */
    void forgetUpTo(long id) {
        byId.headMap(id, true).clear();
        forgottenId = id;
    }

    Table<?> table() {
        return new Table<Event>(() -> List.copyOf(byId.values()), EventLog::write, EventLog::read, stored -> {
            byId.clear();
            lastReactions.clear();
            stored.forEach(this::add);
        });
    }

    Table<?> forgottenTable() {
        return Table.ofNumber(() -> forgottenId, stored -> forgottenId = stored);
    }

    Table<?> gapsTable() {
        return Table.of(gaps, Writer::varint, Reader::varint);
    }

    Table<?> originTable() {
        return Table.ofNumber(() -> origin, this::startAfter);
    }

    private static void write(Writer out, Event event) {
        out.varint(event.id()).choice(event.type()).varint(event.atMs()).text(event.room());
        out.varint(event.roomId()).text(event.participant()).varint(event.grant());
        if (event.totals() != null) {
            event.totals().write(out);
        }
        if (event.reactions() != null) {
            new ReactionTotals(event.reactions().totals()).write(out);
        }
        if (event.recording() != null) {
            RecordingInfo.write(out, event.recording());
        }
    }

    private static Event read(Reader in) {
        long id = in.varint();
        Event.Type type = in.choice(Event.Type.values());
        return new Event(
                id,
                type,
                in.varint(),
                in.text(),
                in.varint(),
                in.text(),
                in.varint(),
                type == Event.Type.RECORDING_FINISHED ? RecordingInfo.read(in) : null,
                type == Event.Type.ROOM_ENDED && in.remaining() > 0 ? RoomTotals.read(in) : null,
                type == Event.Type.REACTIONS_COUNTED
                        ? new RoomReactions(ReactionTotals.read(in).byName())
                        : null);
    }
}
