package com.stagecast.relay.sdk.speak;

import com.stagecast.relay.protocol.door.SignedTime;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The servers' time of day, as told by the door that answers quickest. By round trips alone, a far broker has to charge a
 * frame for the way to the speaker and back. Given this time, it charges only the way from that door. The speaker's own
 * wall clock is never used.
 */
final class ServerTime {
    /** The time that is told falls behind by a thousandth of this, for drift. */
    private static final long ASK_INTERVAL_NS = Timing.SECOND;

    private static final long ASK_WITHOUT_FLOOR_NS = 5 * Timing.SECOND;

    /** Of two cells that are about as near, the first is kept, or the speaker's room would move between them. */
    private static final long NEARER_BY_NS = 10 * Timing.MS;

    private final Env env;
    private final Trust trust;
    private final Supplier<List<Address>> doors;
    private final Map<Long, Query> unanswered = new HashMap<>();
    private final Writer out = new Writer();
    private @Nullable Reading best;
    private long askedNs = Long.MIN_VALUE;
    private String nearestCell = "";
    private long nearestNs = Long.MAX_VALUE;
    private boolean surveyed;
    private int turn;

    private record Query(Address door, long askedNs) {}

    private record Reading(Query query, long wallMs, long cameNs) {
        /** The most that the time which follows from it can be behind. */
        long errorNs(long nowNs) {
            return cameNs - query.askedNs() + (nowNs - cameNs) / Timing.DRIFT_DIVISOR;
        }
    }

    ServerTime(Env env, Trust trust, Supplier<List<Address>> doors) {
        this.env = env;
        this.trust = trust;
        this.doors = doors;
    }

    /** The least that the door's wall clock reads now, or 0 if no door has said. */
    long atLeastMs(long nowNs) {
        if (best == null) {
            return 0;
        }
        long sinceNs = nowNs - best.cameNs();
        return best.wallMs() + (sinceNs - sinceNs / Timing.DRIFT_DIVISOR) / Timing.MS;
    }

    /** Ends a {@code CLOCK} with the time, the round trip in which it was learnt, and the nearest cell, if a door has said. */
    Writer tell(Writer clock, long nowNs) {
        return best == null
                ? clock
                : clock.varint(atLeastMs(nowNs))
                        .varint(Math.min(best.errorNs(nowNs), Timing.SECOND) / 1000)
                        .text(nearestCell);
    }

    /** The device may have slept, and may have moved. */
    void forget() {
        best = null;
        nearestNs = Long.MAX_VALUE;
        surveyed = false;
        askedNs = Long.MIN_VALUE;
        unanswered.clear();
    }

    /** Takes a {@code TIME} whose type and nonce have been read. */
    void onTime(long nonce, Reader in) {
        Query query = unanswered.remove(nonce);
        if (query == null) {
            return;
        }
        long nowNs = env.nowNs();
        SignedTime time = SignedTime.read(in);
        Reading reading = new Reading(query, time.wallMs(), nowNs);
        if ((best == null || reading.errorNs(nowNs) <= best.errorNs(nowNs)) && time.isAcceptedBy(trust)) {
            best = reading;
            long roundTripNs = nowNs - query.askedNs();
            if (roundTripNs + NEARER_BY_NS < nearestNs || time.signer().cell().equals(nearestCell)) {
                nearestCell = time.signer().cell();
                nearestNs = Math.min(nearestNs, roundTripNs);
            }
        }
    }

    /** Asks every door at first, and from then on the quickest and one other in turn. */
    void refresh(boolean hasFloor) {
        long nowNs = env.nowNs();
        if (nowNs < askedNs + (hasFloor ? ASK_INTERVAL_NS : ASK_WITHOUT_FLOOR_NS)) {
            return;
        }
        askedNs = nowNs;
        unanswered.clear();
        List<Address> all = doors.get();
        turn = (turn + 1) % all.size();
        for (int i = 0; i < all.size(); i++) {
            if (!surveyed
                    || i == turn
                    || (best != null && all.get(i).equals(best.query().door()))) {
                ask(all.get(i), nowNs);
            }
        }
        surveyed = true;
    }

    private void ask(Address door, long nowNs) {
        long nonce = env.random().nextLong();
        unanswered.put(nonce, new Query(door, nowNs));
        SignedTime.query(out, nonce);
        env.send(door, out.array(), out.length());
    }
}
