package com.stagecast.relay.control.uplink;

import com.stagecast.relay.control.uplink.PresenceLog.Event;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/** Consecutive presence events, packed. As objects they would take several times the memory of their names. */
final class PresenceBlock {
    private final long[] rooms; // sorted, so that most questions are answered without unpacking
    private final byte[] packed;

    PresenceBlock(List<Event> events) {
        LongSet named = new LongOpenHashSet();
        events.forEach(event -> named.add(event.room()));
        rooms = named.toLongArray();
        Arrays.sort(rooms);
        packed = new Writer().list(events, this::write).toBytes();
    }

    boolean has(long room) {
        return Arrays.binarySearch(rooms, room) >= 0;
    }

    boolean hasAny(LongPredicate room) {
        return Arrays.stream(rooms).anyMatch(room);
    }

    List<Event> events() {
        return new Reader(packed).list(this::read);
    }

    private void write(Writer out, Event event) {
        out.varint(Arrays.binarySearch(rooms, event.room()));
        if (event.room() != Event.FORGOTTEN.room()) {
            out.text(event.participant()).varint(event.generation()).bool(event.present());
        }
    }

    private Event read(Reader in) {
        long room = rooms[(int) in.varint()];
        return room == Event.FORGOTTEN.room() ? Event.FORGOTTEN : new Event(room, in.text(), in.varint(), in.bool());
    }
}
