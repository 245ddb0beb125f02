package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.core.mesh.Mesh;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Grants only rise, so a holder whose cue is called off keeps the floor under a new one. This remembers the first, for the sources that are
 * bound to it. Fencing does not depend on it.
 */
final class CalledOffCues {
    private final Catalog catalog;

    /** Each room's floor before the first cue of its present holder. */
    private final Long2ObjectMap<Floor> firstByRoom = new Long2ObjectOpenHashMap<>();

    CalledOffCues(Mesh mesh) {
        catalog = mesh.catalog();
        mesh.feed().watch(this::onChange);
    }

    /** The speaker's first grant since the floor last left it, or 0 if it has had no cue since. */
    long heldSince(long room, String speaker) {
        Floor first = firstByRoom.get(room);
        return first != null && first.speaker().equals(speaker) ? first.grant() : 0;
    }

    private void onChange(CatalogFeed.Change change) {
        switch (change.entry()) {
            case null -> firstByRoom.clear(); // the floor may have left in the entries that were skipped
            case Room room -> onRoom(room, change.before());
            case Entry.Removal(Entry.Removal.Kind kind, String _)
            when kind == Entry.Removal.Kind.ROOM ->
                firstByRoom.keySet().removeIf((long room) -> catalog.room(room) == null);
            default -> {}
        }
    }

    /** Once a cue is scheduled, brokers may admit its speaker with no further word from the registry. */
    private void onRoom(Room room, @Nullable Room before) {
        if (room.notice().isCued() && !room.notice().isScheduled()) {
            if (before != null && before.floor().isHeldBy(before.floor().speaker())) {
                firstByRoom.putIfAbsent(room.id(), before.floor());
            }
        } else if (heldSince(room.id(), room.floor().speaker()) == 0) {
            firstByRoom.remove(room.id());
        }
    }
}
