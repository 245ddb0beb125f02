package com.stagecast.relay.control.cell;

import com.stagecast.relay.core.directory.Seat;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The seats of servers that have just restarted, whose listeners are still failing over. A server that stays down keeps its seats
 * until its lease ends, and these are kept for as long.
 */
final class KeptSeats {
    private static final long ROUNDS = Upkeep.LEASE_NS / Upkeep.ROUND_NS;

    private final SequencedMap<Seat, Long> untilRound = new LinkedHashMap<>();
    private long round;

    void add(Seat seat) {
        untilRound.putLast(seat, round + ROUNDS);
    }

    void remove(Seat seat) {
        untilRound.remove(seat);
    }

    /** How many are kept for others than this seat's listener. */
    int besides(Seat seat) {
        return untilRound.isEmpty() ? 0 : untilRound.size() - (untilRound.containsKey(seat) ? 1 : 0);
    }

    boolean isEmpty() {
        return untilRound.isEmpty();
    }

    void onRound() {
        round++;
        while (!untilRound.isEmpty() && untilRound.firstEntry().getValue() < round) {
            untilRound.pollFirstEntry();
        }
    }
}
