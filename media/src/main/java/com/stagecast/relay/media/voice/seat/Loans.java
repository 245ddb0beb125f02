package com.stagecast.relay.media.voice.seat;

import com.stagecast.relay.media.roster.Roster;
import com.stagecast.relay.protocol.env.Counters;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntSupplier;

/**
 * Lends the seats of silent listeners to newcomers. A crowd that has left cannot be told from one whose network is down, so a silent
 * listener keeps its session until its lease ends. If it is heard by then it has its seat back, and the latest newcomer waits again.
 */
public final class Loans {
    private final Roster roster;
    private final Counters counters;
    private final IntSupplier free;
    private final SequencedSet<Seat> silent = new LinkedHashSet<>();
    private final Set<Seat> lent = new HashSet<>();

    /** All who have been admitted while a seat was lent. */
    private final SequencedSet<Seat> borrowers = new LinkedHashSet<>();

    Loans(Roster roster, Counters counters, IntSupplier free) {
        this.roster = roster;
        this.counters = counters;
        this.free = free;
    }

    /** How many seats could be lent now. */
    public int available() {
        return silent.size();
    }

    public int lent() {
        return lent.size();
    }

    /** Says whether a newcomer has a seat. For want of a free one, silent listeners' are freed, here and in the directory. */
    public boolean tryFreeSeatFor(Seat newcomer) {
        if (free.getAsInt() + silent.size() <= 0) {
            return false;
        }
        while (free.getAsInt() <= 0) {
            lendOne();
        }
        if (!lent.isEmpty()) {
            borrowers.add(newcomer);
        }
        return true;
    }

    public void onSilent(Seat seat) {
        if (seat.state() == Seat.State.SEATED) {
            silent.add(seat);
        }
    }

    public void onHeard(Seat seat) {
        if (lent.contains(seat)) {
            // A seat that looks free does not count: its listener may just have moved to another server's reserve.
            if (!silent.isEmpty()) {
                lendOne();
            } else if (!borrowers.isEmpty()) {
                counters.get("seats_taken_back_total").increment();
                borrowers.getLast().onGivenAway();
            }
            roster.reinstate(Objects.requireNonNull(seat.claim));
        }
        forget(seat);
    }

    private void lendOne() {
        Seat lender = silent.removeFirst();
        lent.add(lender);
        roster.suspend(Objects.requireNonNull(lender.claim));
        counters.get("seats_lent_total").increment();
    }

    void forget(Seat seat) {
        silent.remove(seat);
        borrowers.remove(seat);
        if (lent.remove(seat) && lent.isEmpty()) {
            borrowers.clear();
        }
    }
}
