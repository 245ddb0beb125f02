package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.counts.CountCopy;
import com.stagecast.relay.control.counts.CountMessage;
import com.stagecast.relay.control.seating.CellSeats;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Role;

/** Keeps rooms within their {@code max_listeners}. This cell's count is exact, and the registry says, a moment later, what all cells have. */
final class Caps {
    private final Mesh mesh;
    private final CellSeats table;
    private final CountCopy inAllCells;
    private boolean knowsAllSeats;

    Caps(Mesh mesh, CellSeats table, long nowNs) {
        this.mesh = mesh;
        this.table = table;
        inAllCells = new CountCopy(mesh.catalog(), nowNs, (_, _) -> {});
    }

    /** Whoever has a seat here keeps it. One who comes with a receipt may be counted in the cell that they have just left. */
    boolean refuses(Seat.Report report) {
        long room = report.seat().room();
        int cap = capOf(room);
        if (cap == 0
                || report.joining() == 0
                || report.seated() != 0
                || report.covered() != 0
                || table.listed(report.seat()) != null) {
            return false;
        }
        return table.listedCount(room) >= cap
                || (!report.rejoins() && (!knowsAllSeats || inAllCells.listeners(room) >= cap));
    }

    /** 0 if it has none. */
    int capOf(long id) {
        Room room = mesh.catalog().room(id);
        return room == null ? 0 : room.options().maxListeners();
    }

    void setKnowsAllSeats(boolean knows) {
        knowsAllSeats = knows;
    }

    void onPage(CountMessage.Page page) {
        inAllCells.onPage(page);
    }

    long onTick(long nowNs) {
        return inAllCells.onTick(nowNs, () -> mesh.links(Role.REGISTRY), true, false);
    }
}
