package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.counts.CountCopy;
import com.stagecast.relay.control.counts.CountMessage;
import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.control.seating.CellSeats;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * Keeps rooms within their {@code max_listeners}. This cell's count is exact, and the registry says, a moment later, what all cells have.
 * Until it has, every cell is taken to have grown as much as this one, so each fills only its share of the free seats.
 */
final class Caps {
    /** A period is this and a round trip to the registry. Two outlast the way of a far cell's count to here. */
    private static final long SETTLES_NS = 175 * Timing.MS;

    private final Mesh mesh;
    private final String cell;
    private final Directory directory;
    private final Lookout lookout;
    private final CellSeats table;
    private final CountCopy inAllCells;
    private final SeatsInDoubt inDoubt = new SeatsInDoubt();

    /** The lowest count that each room's newcomers have found here in this period. A period ends only with a word from the registry. */
    private Long2IntMap lowest = new Long2IntOpenHashMap();

    private Long2IntMap lowestInLastPeriod = new Long2IntOpenHashMap();
    private long periodBegunNs;
    private boolean wasSettled = true;
    private boolean knowsAllSeats;
    private boolean hasBeenCurrent;

    /** Those of servers that are down count too, so that a failover never finds the cell sold out to others. */
    private long cellSeats;

    Caps(Mesh mesh, String cell, Lookout lookout, Directory directory, CellSeats table, long nowNs) {
        this.mesh = mesh;
        this.cell = cell;
        this.directory = directory;
        this.lookout = lookout;
        this.table = table;
        inAllCells = CountCopy.lasting(mesh.catalog(), nowNs);
    }

    /**
     * Whoever has a seat here keeps it, through a failover too. Nobody else is listed in a full room, and a ticket does not win
     * back a seat that has lapsed in a cell that is sold out. A join to a capped room also waits until all seats are known,
     * and for a share, unless it shows a receipt and so may be counted in the cell that it has just left.
     */
    boolean refuses(Seat.Report report, long nowNs) {
        long room = report.seat().room();
        if (isSoldOutTo(report)) {
            return true;
        } else if (report.cap().listeners() == 0 || report.highest() == 0 || table.listed(report.seat()) != null) {
            return false;
        } else if (table.listedCount(room) + inDoubt.besides(report.seat())
                >= report.cap().listeners()) {
            return true;
        }
        return !report.hears() && (!knowsAllSeats || (!report.rejoins() && !takeShare(room, report.cap(), nowNs)));
    }

    private boolean isSoldOutTo(Seat.Report report) {
        return cellSeats > 0
                && table.listedCount() >= cellSeats
                && report.highest() != 0
                && (report.hears() ? table.hasLapsed(report.seat()) : table.listed(report.seat()) == null);
    }

    private boolean takeShare(long id, Seat.Cap cap, long nowNs) {
        if (cap.cells() == 1 && nowNs - inAllCells.freshNs() >= CountCopy.LAPSES_AFTER_NS) {
            return true; // The sum only keeps seats for those who are moving here, and an old one is this cell's own
            // count.
        }
        int here = table.listedCount(id);
        int low = Math.min(here, lowest.getOrDefault(id, here));
        int settled = Math.min(low, lowestInLastPeriod.getOrDefault(id, here));
        long unheard = cap.cells() == 1 ? 0 : (long) cap.cells() * (here - settled);
        if (Math.max(settled, inAllCells.listeners(id)) + unheard >= cap.listeners()) {
            return false;
        }
        lowest.put(id, low);
        return true;
    }

    /** 0 if it has none. */
    int capOf(long id) {
        Room room = mesh.catalog().room(id);
        return room == null ? 0 : room.options().maxListeners();
    }

    void onDropped(Seat seat) {
        if (capOf(seat.room()) != 0 || seat.room() > mesh.catalog().version()) {
            inDoubt.add(seat);
            onPresence(seat);
        }
    }

    void onPresence(Seat seat) {
        if (!inDoubt.isEmpty()) {
            inDoubt.setListed(seat, table.listed(seat) != null);
        }
    }

    void onRound(boolean isCurrent) {
        knowsAllSeats = isCurrent;
        cellSeats = mesh.catalog().nodes(Role.VOICE, cell).stream()
                .mapToLong(Node::seats)
                .sum();
        if (isCurrent && !hasBeenCurrent && !lookout.accountsForAll()) {
            // A server may have been cut off with the last leader. Any assignment that nobody has claimed may be its
            // listener's.
            directory.seats().stream().filter(seat -> !table.isSeated(seat)).forEach(this::onDropped);
        }
        hasBeenCurrent |= isCurrent;
        if (inDoubt.isEmpty() || lookout.accountsForAll()) {
            inDoubt.clear();
        } else {
            lookout.askRegistry();
        }
    }

    void onPage(CountMessage.Page page) {
        inAllCells.onPage(page);
    }

    long onTick(long nowNs) {
        if (wasSettled) {
            periodBegunNs = nowNs;
        } else if (inAllCells.freshNs() >= periodBegunNs + SETTLES_NS) {
            periodBegunNs = nowNs;
            lowestInLastPeriod = lowest;
            lowest = new Long2IntOpenHashMap();
        }
        wasSettled = lowest.isEmpty() && lowestInLastPeriod.isEmpty();
        if (!wasSettled) {
            inAllCells.askAt(periodBegunNs + SETTLES_NS);
        }
        return inAllCells.onTick(nowNs, () -> mesh.links(Role.REGISTRY), true, false);
    }
}
