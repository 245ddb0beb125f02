package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.fence.FiledBookmark;
import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.protocol.wire.Lane;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The newest {@link FiledBookmark} of each open room, in each lane. */
public final class FiledBookmarks {
    private final Catalog catalog;
    private final List<Map<Long, FiledBookmark>> byLane = List.of(new TreeMap<>(), new TreeMap<>());

    FiledBookmarks(Catalog catalog) {
        this.catalog = catalog;
    }

    public FiledBookmark of(Lane lane, long room) {
        return byLane.get(lane.ordinal()).getOrDefault(room, FiledBookmark.none(room));
    }

    public boolean lacks(Lane lane, FiledBookmark bookmark) {
        FiledBookmark filed = of(lane, bookmark.room());
        return catalog.room(bookmark.room()) != null && !filed.and(bookmark).equals(filed);
    }

    void file(Lane lane, FiledBookmark bookmark) {
        if (lacks(lane, bookmark)) {
            byLane.get(lane.ordinal()).merge(bookmark.room(), bookmark, FiledBookmark::and);
        }
    }

    Room onEnded(Room room) {
        byLane.forEach(byRoom -> byRoom.remove(room.id()));
        return room;
    }

    Table<?> table(Lane lane) {
        Map<Long, FiledBookmark> byRoom = byLane.get(lane.ordinal());
        return new Table<FiledBookmark>(
                () -> List.copyOf(byRoom.values()), FiledBookmark::write, FiledBookmark::read, stored -> {
                    byRoom.clear();
                    stored.forEach(each -> file(lane, each));
                });
    }
}
