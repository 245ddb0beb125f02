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

    boolean contains(Seat seat) {
        return all.contains(seat);
    }

    int unlisted(long room) {
        return unlistedByRoom.getOrDefault(room, Set.of()).size();
    }

    boolean isUnlisted(Seat seat) {
        return !all.isEmpty()
                && unlistedByRoom.getOrDefault(seat.room(), Set.of()).contains(seat);
    }

    boolean isEmpty() {
        return all.isEmpty();
    }

    void clear() {
        all.clear();
        unlistedByRoom.clear();
    }
}
