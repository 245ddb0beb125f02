package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The checkpoints in records 2, which kept one for each room and lane, and named a grant in place of its holder. */
final class OldBookmarks {
    private final Catalog catalog;
    private final List<Map<Long, Row>> byLane = List.of(new TreeMap<>(), new TreeMap<>());

    record Row(long room, long grant, Checkpoint checkpoint) {
        Row and(Row other) {
            if (grant != other.grant) {
                return other.grant > grant ? other : this;
            }
            return new Row(room, grant, checkpoint.and(other.checkpoint));
        }

        static void write(Writer out, Row row) {
            row.checkpoint.write(out.varint(row.room).varint(row.grant));
        }

        static Row read(Reader in) {
            return new Row(in.varint(), in.varint(), Checkpoint.read(in));
        }
    }

    OldBookmarks(Catalog catalog) {
        this.catalog = catalog;
    }

    /** It says something only while the speaker still holds the floor under that grant. */
    Checkpoint of(long id, String speaker) {
        Room room = catalog.room(id);
        if (room == null || !room.floor().speaker().equals(speaker)) {
            return Checkpoint.NONE;
        }
        return byLane.stream()
                .flatMap(byRoom -> Stream.ofNullable(byRoom.get(id)))
                .filter(row -> row.grant() == room.floor().grant())
                .map(Row::checkpoint)
                .reduce(Checkpoint.NONE, Checkpoint::and);
    }

    void file(Lane lane, Row row) {
        if (catalog.room(row.room()) != null) {
            byLane.get(lane.ordinal()).merge(row.room(), row, Row::and);
        }
    }

    void onEnded(Room room) {
        byLane.forEach(byRoom -> byRoom.remove(room.id()));
    }

    Table<?> table(Lane lane) {
        Map<Long, Row> byRoom = byLane.get(lane.ordinal());
        return new Table<Row>(() -> List.copyOf(byRoom.values()), Row::write, Row::read, stored -> {
            byRoom.clear();
            stored.forEach(each -> file(lane, each));
        });
    }
}
