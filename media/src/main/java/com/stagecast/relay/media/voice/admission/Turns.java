package com.stagecast.relay.media.voice.admission;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.protocol.door.Route;
import com.stagecast.relay.protocol.wire.Timing;

/** Tells each listener who is turned away when to come back, so that a crowd returns at a pace that can be served. */
public final class Turns {
    private static final long RUSH_TURN_NS = Timing.SECOND / 2500;

    /** A line at a full server is slower, since its questions take time from those who are seated. */
    private static final long FULL_TURN_NS = Timing.SECOND / 500;

    private static final long SOONEST_NS = 200 * Timing.MS;
    private static final long LATEST_IN_RUSH_NS = 1500 * Timing.MS;
    private static final long LATEST_NS = Route.LONGEST_WAIT_MS * Timing.MS;

    /**
     * A stampede's line asks again about once a second, and shrinks. Turns are dealt faster than that takes, even when half
     * of the cell's servers are left to serve it, so only a line that keeps growing uses them up.
     */
    private static final long DEAL_NS = Timing.SECOND / 7500;

    private static final long STAMPEDE_NS = 20_000 * DEAL_NS;

    /** In a rejoin a server is full for a while, of seats that are about to be replaced or to lapse. */
    private static final long FULL_FOR_NS = 4 * Timing.SECOND;

    /** A line that moves by one in this time is no lasting one. */
    private static final long MOVING_NS = 10 * Timing.MS;

    private static final int MOVES_TO_COUNT = 4;

    private final Allowance pace = new Allowance(DEAL_NS, STAMPEDE_NS);
    private long lastTurnNs;
    private long roomNs;

    void onRoom(long nowNs) {
        roomNs = nowNs;
    }

    /** Seats that are taken again as soon as they come free are never seen empty, but the line moves. */
    void onSeatTaken(long nowNs) {
        roomNs = Math.min(nowNs, Math.max(roomNs, nowNs - FULL_FOR_NS - MOVES_TO_COUNT * MOVING_NS) + MOVING_NS);
    }

    /** Whether so many have come, for so long, that the next gets no turn but only the longest wait. */
    boolean isExhausted(long nowNs) {
        return pace.isSpent(nowNs);
    }

    /** How long the next in line is to wait. */
    long next(long nowNs) {
        if (!pace.trySpend(nowNs)) {
            return LATEST_NS; // More come than turns pass, and each early return would cost a join's time.
        }
        boolean lasting = nowNs - roomNs > FULL_FOR_NS;
        long turnNs = lastTurnNs + (lasting ? FULL_TURN_NS : RUSH_TURN_NS);
        long latestNs = nowNs + (lasting ? LATEST_NS : LATEST_IN_RUSH_NS);
        // Past the last turn, a second line is dealt over the same stretch of time.
        lastTurnNs = turnNs > latestNs ? nowNs + SOONEST_NS : Math.max(turnNs, nowNs + SOONEST_NS);
        return lastTurnNs - nowNs;
    }
}
