package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.Mesh;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The capped rooms that have been assigned to this cell alone, until it has all their seats. Their listeners may still sit in other
 * cells. Every member keeps them, so that a new leader knows them too.
 */
final class ArrivingRooms {
    private final Catalog catalog;
    private final Directory directory;
    private final List<String> onlyHere;
    private final Set<Long> rooms = new TreeSet<>();

    ArrivingRooms(Mesh mesh, String cell, Directory directory) {
        this.directory = directory;
        catalog = mesh.catalog();
        onlyHere = List.of(cell);
        mesh.feed().watch(change -> {
            if (change.entry() instanceof Room room
                    && room.options().maxListeners() != 0
                    && room.cells().equals(onlyHere)
                    && change.before() != null
                    && !change.before().cells().equals(onlyHere)) {
                rooms.add(room.id());
            }
        });
    }

    boolean contains(long id) {
        return rooms.contains(id);
    }

    /** Of a room that a server says has this cell alone. That server may know of an assignment that this member has missed. */
    boolean mayHaveSeatsElsewhere(long id) {
        Room room = catalog.room(id);
        return contains(id) || (room != null && !room.cells().equals(onlyHere));
    }

    void forEach(Consumer<Long> action) {
        rooms.forEach(action);
    }

    void onRound() {
        rooms.removeIf(id -> {
            Room room = catalog.room(id);
            return room == null
                    || !room.cells().equals(onlyHere)
                    || directory.shares().getOrDefault(id, 0) >= room.options().maxListeners();
        });
    }
}
