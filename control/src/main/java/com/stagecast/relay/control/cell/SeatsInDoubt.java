package com.stagecast.relay.control.cell;

import com.stagecast.relay.core.directory.Seat;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The seats of servers that the leader has given up, but that may only be cut off and playing on. */
final class SeatsInDoubt {
    private final Set<Seat> all = new HashSet<>();

    /** A standby may have one listed for a while, and it must then not count twice. */
    private final Map<Long, Set<Seat>> unlistedByRoom = new HashMap<>();

    void add(Seat seat) {
        all.add(seat);
    }

    void setListed(Seat seat, boolean isListed) {
        if (all.contains(seat)) {
            Set<Seat> unlisted = unlistedByRoom.computeIfAbsent(seat.room(), _ -> new HashSet<>());
            var _ = isListed ? unlisted.remove(seat) : unlisted.add(seat);
        }
    }

    /** How many seats of its room, other than this one, are in doubt and not listed. */
    int besides(Seat seat) {
        Set<Seat> unlisted = unlistedByRoom.getOrDefault(seat.room(), Set.of());
        return unlisted.size() - (unlisted.contains(seat) ? 1 : 0);
    }

    boolean isEmpty() {
        return all.isEmpty();
    }

    void clear() {
        all.clear();
        unlistedByRoom.clear();
    }
}
