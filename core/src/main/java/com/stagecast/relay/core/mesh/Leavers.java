package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Room;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Whose frames may still come in each room whose floor is pending. The catalog has only the successor by then. */
final class Leavers {
    private final Catalog catalog;
    private final Long2ObjectMap<Floor> byRoom = new Long2ObjectOpenHashMap<>();

    Leavers(Catalog catalog) {
        this.catalog = catalog;
    }

    @Nullable
    Floor of(long room) {
        return byRoom.get(room);
    }

    /** An entry has changed or ended this room. */
    void onChanged(Room before) {
        Room now = catalog.room(before.id());
        if (now == null || !now.floor().pending()) {
            byRoom.remove(before.id());
        } else if (now.floor().grant() != before.floor().grant()
                && (!before.floor().pending() || before.notice().isScheduled())) {
            byRoom.put(before.id(), before.floor());
        }
    }

    /** The catalog is a new copy. */
    void clear() {
        byRoom.clear();
    }
}
