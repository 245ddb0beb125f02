package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.core.mesh.CatalogFeed;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The catalog version of the last call about each room's floor or stage, and about its recording. A call that changes nothing counts too,
 * since it is still its caller's last word: a start that comes late must not undo a stop that found nothing to stop.
 */
final class RoomRevisions {
    final Part stage = new Part("stage");
    final Part recording = new Part("recording");

    private final Catalog catalog;
    private final CatalogFeed feed;

    /** The versions after the first, up to the second, were taken by calls that changed nothing. No snapshot has these. */
    private long idleAfter;

    private long idleUpTo;

    /** One of the two. */
    final class Part {
        private final String name;
        private final Map<Long, Long> byRoom = new TreeMap<>();

        private Part(String name) {
            this.name = name;
        }

        /** Makes a change and counts it, unless the caller has not seen the last. */
        Room revise(String roomName, long expected, Supplier<Room> change) {
            Room old = catalog.room(roomName);
            if (old != null && expected != Write.ANY_REVISION) {
                long present = this == stage ? of(old).stage() : of(old).recording();
                if (present != expected) {
                    throw new RefusedException(
                            Problem.REVISION_CHANGED,
                            "the room's " + name + "_revision is " + present + ", not " + expected);
                }
            }
            long before = catalog.version();
            Room room = change.get();
            if (catalog.version() == before) {
                idleAfter = lastChange();
                feed.publish(room);
                idleUpTo = catalog.version();
            }
            byRoom.put(room.id(), catalog.version());
            return room;
        }

        Table<?> table() {
            return Table.ofMap(
                    byRoom,
                    (out, row) -> out.varint(row.getKey()).varint(row.getValue()),
                    in -> Map.entry(in.varint(), in.varint()));
        }
    }

    RoomRevisions(Catalog catalog, CatalogFeed feed) {
        this.catalog = catalog;
        this.feed = feed;
    }

    RoomInfo.Revisions of(Room room) {
        RoomInfo.Revisions first = RoomInfo.Revisions.first(room);
        return new RoomInfo.Revisions(
                Math.max(first.stage(), stage.byRoom.getOrDefault(room.id(), 0L)),
                recording.byRoom.getOrDefault(room.id(), first.recording()));
    }

    long lastChange() {
        return catalog.version() == idleUpTo ? idleAfter : catalog.version();
    }

    Room onEnded(Room room) {
        stage.byRoom.remove(room.id());
        recording.byRoom.remove(room.id());
        return room;
    }
}
