package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.fence.FiledBookmark;
import com.stagecast.relay.core.log.ReplicatedState.Snapshot;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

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

    Snapshot snapshot() {
        return Snapshot.inTurn(byLane.stream()
                .map(byRoom -> Snapshot.ofList(List.copyOf(byRoom.values()), FiledBookmark::write))
                .toList());
    }

    /** Older snapshots end before them. */
    void restore(Reader in) {
        byLane.forEach(Map::clear);
        if (in.remaining() > 0) {
            Stream.of(Lane.values())
                    .forEach(lane -> in.list(FiledBookmark::read).forEach(each -> file(lane, each)));
        }
    }
}
