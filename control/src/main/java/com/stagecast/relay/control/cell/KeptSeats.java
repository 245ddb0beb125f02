package com.stagecast.relay.control.cell;

import com.stagecast.relay.core.directory.Seat;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The seats of servers that have just restarted, whose listeners are still failing over. A server that stays down keeps its seats
 * until its lease ends, and these are kept for as long.
 */
final class KeptSeats {
    private static final long ROUNDS = Upkeep.LEASE_NS / Upkeep.ROUND_NS;

    private final SequencedMap<Seat, Long> untilRound = new LinkedHashMap<>();
    /** A standby that plays has a seat listed, which must not count twice. It may stop again before the listener has moved. */
    private final Set<Seat> unlisted = new HashSet<>();

    private long round;

    void add(Seat seat) {
        untilRound.putLast(seat, round + ROUNDS);
    }

    void setListed(Seat seat, boolean isListed) {
        if (untilRound.containsKey(seat)) {
            var _ = isListed ? unlisted.remove(seat) : unlisted.add(seat);
        }
    }

    boolean contains(Seat seat) {
        return !untilRound.isEmpty() && untilRound.containsKey(seat);
    }

    int unlisted() {
        return unlisted.size();
    }

    boolean isEmpty() {
        return untilRound.isEmpty();
    }

    void onRound() {
        round++;
        while (!untilRound.isEmpty() && untilRound.firstEntry().getValue() < round) {
            unlisted.remove(untilRound.pollFirstEntry().getKey());
        }
    }
}
