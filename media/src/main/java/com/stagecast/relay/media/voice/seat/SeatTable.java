package com.stagecast.relay.media.voice.seat;

import com.stagecast.relay.core.Index;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Finds a participant's seat on this server, and counts the seats in each state. */
public final class SeatTable {
    /** A listener pings every 3 s, which is six rounds. */
    private static final int OVERDUE_ROUNDS = 7;

    /** Every seat, in the order of the round's visits. Closed ones drop out when their turn comes. */
    final Rota<Seat> round = new Rota<>(seat -> seat.claim == null || seat.claim.standbyName() == null ? 0 : 1);

    private final Long2ObjectMap<Index<String, Seat>> byRoom = new Long2ObjectOpenHashMap<>();
    private final int[] counts = new int[Seat.State.CLOSED.ordinal()];
    private final Counter[] byState = new Counter[Seat.State.CLOSED.ordinal()];
    private int reporters;
    private int strained;
    private int overdue;

    SeatTable(Counters counters) {
        byState[Seat.State.JOINING.ordinal()] = counters.get("joining");
        byState[Seat.State.SEATED.ordinal()] = counters.get("listeners");
        byState[Seat.State.STANDING_BY.ordinal()] = counters.get("standbys");
    }

    /** The seat in which a participant sits or stands by here. */
    @Nullable
    Seat find(long room, String participant) {
        Index<String, Seat> seats = byRoom.get(room);
        return seats == null ? null : seats.get(participant);
    }

    void put(Seat seat) {
        byRoom.computeIfAbsent(seat.audience.room, _ -> new Index<>(Seat.class, each -> each.participant))
                .put(seat);
    }

    void remove(Seat seat) {
        Index<String, Seat> seats = byRoom.get(seat.audience.room);
        if (seats != null) {
            seats.remove(seat);
            if (seats.isEmpty()) {
                byRoom.remove(seat.audience.room);
            }
        }
    }

    public boolean isEmpty() {
        return round.isEmpty();
    }

    public int count(Seat.State state) {
        return counts[state.ordinal()];
    }

    /** How many of the seated can report their queue. An edge's listeners cannot. */
    public int reporters() {
        return reporters;
    }

    /** How many of an edge's seated listeners are known to get their audio late or not at all. */
    public int strained() {
        return strained;
    }

    public void setStrained(Seat seat, boolean isStrained) {
        if (seat.state() == Seat.State.SEATED) {
            strained += Boolean.compare(isStrained, seat.strained) * weight(seat);
        }
        seat.strained = isStrained;
    }

    /** How many of the seated should have pinged by now. */
    public int overdue() {
        return overdue;
    }

    /** Call it in each round for a seated listener who keeps its seat by pings. */
    public void awaitPing(Seat seat) {
        if (seat.roundsSincePing < OVERDUE_ROUNDS && ++seat.roundsSincePing == OVERDUE_ROUNDS) {
            overdue++;
        }
    }

    public void onPing(Seat seat) {
        overdue -= seat.roundsSincePing == OVERDUE_ROUNDS ? 1 : 0;
        seat.roundsSincePing = 0;
    }

    /** A canary takes no seat from a listener, and is not counted as one. */
    static int weight(Seat seat) {
        return seat.pass().isCanary() ? 0 : 1;
    }

    void setState(Seat seat, Seat.State state) {
        if (seat.state() != Seat.State.CLOSED) {
            add(seat, seat.state(), -weight(seat));
        }
        if (state != Seat.State.CLOSED) {
            add(seat, state, weight(seat));
        }
        onPing(seat); // A seat that has ended owes none.
        seat.setState(state);
    }

    private void add(Seat seat, Seat.State state, int change) {
        reporters += state == Seat.State.SEATED && seat.reportsQueue() ? change : 0;
        strained += state == Seat.State.SEATED && seat.strained ? change : 0;
        seat.audience.seated += state == Seat.State.SEATED ? change : 0;
        counts[state.ordinal()] += change;
        byState[state.ordinal()].add(change);
    }
}
