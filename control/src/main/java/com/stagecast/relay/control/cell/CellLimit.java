package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.seating.CellSeats;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.directory.DirectoryMessage.Ruling;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.wire.Role;
import java.util.HashSet;
import java.util.Set;

/**
 * Keeps the cell within its servers' seats. Whoever has a seat here keeps it, through a failover too. Everybody else needs a free one,
 * with a ticket or without.
 */
final class CellLimit {
    private final Catalog catalog;
    private final String cell;
    private final Lookout lookout;
    private final CellSeats table;
    private final KeptSeats kept = new KeptSeats();
    /** Those who came by ticket and so are listed, but for whom there may be no seat. */
    private final Set<Seat> onTrial = new HashSet<>();

    private boolean awaitsOlderClaims = true;
    private boolean maySellOut = true;
    /** Those of servers that are down count too, so that a failover never finds the cell sold out to others. */
    private long cellSeats;

    CellLimit(Catalog catalog, String cell, Lookout lookout, CellSeats table) {
        this.catalog = catalog;
        this.cell = cell;
        this.lookout = lookout;
        this.table = table;
    }

    /** Only a claim that hears already can be pending, and it is to be listed meanwhile. */
    Ruling rule(Seat.Report report) {
        Seat seat = report.seat();
        boolean mayWait = report.hears() && maySellOut && awaitsOlderClaims;
        boolean isSoldOut = cellSeats > 0 && table.listedCount() + kept.unlisted() - onTrial.size() >= cellSeats;
        if (report.highest() == 0) {
            return Ruling.ADMITTED;
        } else if (report.standing() == Seat.Standing.REPLACING && !table.isSeated(seat)) {
            return Ruling.REFUSED; // Listed until its server gave it up, it would take a free seat from another join.
        } else if ((!mayWait && !isSoldOut) || hasSeat(report)) {
            endTrial(seat);
            return Ruling.ADMITTED;
        } else if (mayWait) {
            onTrial.add(seat);
            return Ruling.PENDING;
        }
        return Ruling.REFUSED;
    }

    void endTrial(Seat seat) {
        if (!onTrial.isEmpty()) {
            onTrial.remove(seat);
        }
    }

    void onLostInRestart(Seat seat) {
        if (!onTrial.contains(seat)) {
            kept.add(seat);
            onPresence(seat);
        }
    }

    void onPresence(Seat seat) {
        if (!kept.isEmpty()) {
            kept.setListed(seat, table.listed(seat) != null);
        }
        if (!onTrial.isEmpty() && table.listed(seat) == null) {
            onTrial.remove(seat);
        }
    }

    void onRound() {
        cellSeats =
                catalog.nodes(Role.VOICE, cell).stream().mapToLong(Node::seats).sum();
        awaitsOlderClaims = !lookout.hasAllReports() || lookout.expectsUnknownListeners();
        maySellOut = lookout.statedClaims() + onTrial.size() >= cellSeats;
        onTrial.removeIf(seat -> table.listedCount(seat.room()) == 0);
        kept.onRound();
    }

    /** A listener who drops out may keep its standby after its seat has been freed, so a standby alone proves nothing. */
    private boolean hasSeat(Seat.Report report) {
        Seat seat = report.seat();
        boolean isOnTrial = onTrial.contains(seat);
        return kept.contains(seat)
                || (!isOnTrial && table.listed(seat) != null)
                || switch (report.standing()) {
                    case ADMITTED -> true;
                    case STOOD_BY -> !table.hasLapsed(seat) && !isOnTrial;
                    case NEW, REPLACING -> false;
                };
    }
}
