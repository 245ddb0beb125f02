package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.Mesh;

/**
 * Notes when this cell is drained, or a capped room is assigned away from it. That costs a silent directory its shares, and such a
 * directory can hear of it only from its servers.
 */
final class Closures {
    private final Catalog catalog;
    private final String cell;
    private long version;

    Closures(Mesh mesh, String cell) {
        this.cell = cell;
        catalog = mesh.catalog();
        mesh.feed().watch(change -> {
            if (change.entry() instanceof Room room
                    && room.options().maxListeners() != 0
                    && !room.allows(cell)
                    && change.before() != null
                    && change.before().allows(cell)) {
                version = catalog.version();
            }
        });
    }

    /** The catalog's version at the latest, or 0. Ask often. */
    long version() {
        Cell own = catalog.cell(cell);
        if (own != null && own.drainByMs() != 0) {
            version = catalog.version();
        }
        return version;
    }
}
