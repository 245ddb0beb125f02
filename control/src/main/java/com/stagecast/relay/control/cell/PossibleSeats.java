package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.control.seating.CellSeats;
import com.stagecast.relay.core.directory.Seat;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The most listeners that a capped room can have in the cell, for a leader that lacks some server's seats. Nobody hears without an
 * assignment, and none is forgotten while a server is out of touch.
 */
final class PossibleSeats {
    private final Directory directory;
    private final CellSeats table;
    /** By room, those who were admitted with no assignment, which may still be on its way through the log. */
    private final Map<Long, Set<Seat>> unassigned = new HashMap<>();

    PossibleSeats(Directory directory, CellSeats table) {
        this.directory = directory;
        this.table = table;
    }

    void onAdmitted(Seat seat) {
        if (!isAssigned(seat)) {
            unassigned.computeIfAbsent(seat.room(), _ -> new HashSet<>()).add(seat);
        }
    }

    /** For the moment between a commit and the next round, it may count somebody twice. */
    int count(long room) {
        return directory.size(room) + unassigned.getOrDefault(room, Set.of()).size();
    }

    boolean isAssigned(Seat seat) {
        return directory.committedGeneration(seat) != 0;
    }

    void onRound() {
        unassigned.values().forEach(seats -> seats.removeIf(seat -> isAssigned(seat) || table.listed(seat) == null));
        unassigned.values().removeIf(Set::isEmpty);
    }
}
