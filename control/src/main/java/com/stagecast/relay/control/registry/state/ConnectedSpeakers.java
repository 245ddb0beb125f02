package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The speakers whose last event says that they are connected, with or without the floor, and since when. */
public final class ConnectedSpeakers {
    /** As many as one broker takes. */
    public static final int MAX = 100_000;

    public static final Speaker BEFORE_ALL = new Speaker(0, "");

    private final Catalog catalog;
    private final EventLog events;
    private final NavigableMap<Speaker, Long> sinceMs =
            new TreeMap<>(Comparator.comparingLong(Speaker::room).thenComparing(Speaker::participant));

    private final NavigableMap<Speaker, Long> backupsOnAir = new TreeMap<>(sinceMs.comparator());

    public record Speaker(long room, String participant) {
        Writer write(Writer out) {
            return out.varint(room).text(participant);
        }

        static Speaker read(Reader in) {
            return new Speaker(in.varint(), in.text());
        }
    }

    ConnectedSpeakers(Catalog catalog, EventLog events) {
        this.catalog = catalog;
        this.events = events;
    }

    public Stream<Speaker> all() {
        return sinceMs.keySet().stream();
    }

    public List<Speaker> after(Speaker speaker, int limit) {
        List<Speaker> next = new ArrayList<>();
        for (Iterator<Speaker> rest = sinceMs.tailMap(speaker, false).keySet().iterator();
                rest.hasNext() && next.size() < limit; ) {
            next.add(rest.next());
        }
        return next;
    }

    /** A stage's mixers do not count. */
    public boolean hasAnyIn(Room room) {
        return page(room.id(), "", 2).stream()
                .anyMatch(each -> !each.getKey().participant().equals(Names.STAGE));
    }

    public boolean has(Speaker speaker) {
        return sinceMs.containsKey(speaker);
    }

    /** A room's speakers by name, starting after one. */
    public List<Map.Entry<Speaker, Long>> page(long room, String after, int limit) {
        List<Map.Entry<Speaker, Long>> page = new ArrayList<>();
        for (Map.Entry<Speaker, Long> next = sinceMs.higherEntry(new Speaker(room, after));
                next != null && next.getKey().room() == room && page.size() < limit;
                next = sinceMs.higherEntry(next.getKey())) {
            page.add(next);
        }
        return page;
    }

    void attend(Speaker speaker, boolean connected, long atMs) {
        Room room = catalog.room(speaker.room());
        if (room == null || has(speaker) == connected || (connected && sinceMs.size() >= MAX)) {
            return;
        }
        if (connected) {
            sinceMs.put(speaker, atMs);
        } else {
            sinceMs.remove(speaker);
            backupsOnAir.remove(speaker);
        }
        Event.Type type = connected ? Event.Type.SPEAKER_CONNECTED : Event.Type.SPEAKER_LOST;
        events.add(catalog.version(), type, atMs, room, speaker.participant());
    }

    /** The source whose takeover was the speaker's last such event, while it is on air. Otherwise 0. */
    public long backupOnAir(Speaker speaker) {
        return backupsOnAir.getOrDefault(speaker, 0L);
    }

    void takeOver(Speaker speaker, long source, long atMs) {
        Room room = catalog.room(speaker.room());
        if (source == 0) {
            backupsOnAir.remove(speaker);
        } else if (room != null && has(speaker) && backupOnAir(speaker) != source) {
            backupsOnAir.put(speaker, source);
            events.add(catalog.version(), Event.Type.BACKUP_TOOK_OVER, atMs, room, speaker.participant());
        }
    }

    /** The room's own event says that they are all gone. */
    Room onEnded(Room room) {
        sinceMs.subMap(new Speaker(room.id(), ""), new Speaker(room.id() + 1, ""))
                .clear();
        backupsOnAir
                .subMap(new Speaker(room.id(), ""), new Speaker(room.id() + 1, ""))
                .clear();
        return room;
    }

    Table<?> backupsTable() {
        return Table.ofMap(
                backupsOnAir,
                (out, row) -> row.getKey().write(out).u64(row.getValue()),
                in -> Map.entry(Speaker.read(in), in.u64()));
    }

    Table<?> table() {
        return Table.ofMap(
                sinceMs,
                (out, row) -> row.getKey().write(out).varint(row.getValue()),
                in -> Map.entry(Speaker.read(in), in.varint()));
    }
}
