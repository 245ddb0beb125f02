package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.Index;
import com.stagecast.relay.core.directory.Hand;
import com.stagecast.relay.core.directory.Seat;
import java.util.ArrayList;
import java.util.List;

/** One server's claims, by seat. Nearly every seat has just one, so any more hang from the first. */
final class ClaimTable {
    private final Index<Seat, Claim> firsts = new Index<>(Claim.class, Claim::seat);
    private int size;

    List<Seat> seats() {
        return firsts.stream().map(Claim::seat).toList();
    }

    /** A copy, oldest first. */
    List<Claim> on(Seat seat) {
        List<Claim> all = new ArrayList<>(1);
        for (Claim claim = firsts.get(seat); claim != null; claim = claim.next) {
            all.add(claim);
        }
        return all;
    }

    /** 0 if the seat is not claimed. */
    long highestGeneration(Seat seat) {
        return report(seat, Seat.Cap.NONE).highest();
    }

    Seat.Report report(Seat seat, Seat.Cap cap) {
        long seated = 0;
        long covered = 0;
        long joining = 0;
        Hand hand = Hand.NONE;
        boolean mayTakeReserved = false;
        Seat.Standing standing = Seat.Standing.REPLACING;
        for (Claim claim = firsts.get(seat); claim != null; claim = claim.next) {
            mayTakeReserved |= claim.mayTakeReserved;
            standing = claim.standing.compareTo(standing) > 0 ? claim.standing : standing;
            switch (claim.kind) {
                case SEATED -> {
                    hand = claim.generation > seated || (claim.generation == seated && claim.hand.isAfter(hand))
                            ? claim.hand
                            : hand;
                    seated = Math.max(seated, claim.generation);
                }
                case COVERED -> covered = Math.max(covered, claim.generation);
                case FIRST_JOIN, REJOIN -> joining = Math.max(joining, claim.generation);
            }
        }
        return new Seat.Report(seat, seated, covered, joining, mayTakeReserved, standing, cap, hand);
    }

    /** How many seats are claimed. */
    int size() {
        return size;
    }

    void add(Claim claim) {
        List<Claim> earlier = on(claim.seat());
        if (earlier.isEmpty()) {
            firsts.put(claim);
            size++;
        } else {
            earlier.getLast().next = claim;
        }
    }

    void remove(Claim claim) {
        List<Claim> all = on(claim.seat());
        int at = all.indexOf(claim);
        if (at > 0) {
            all.get(at - 1).next = claim.next;
        } else if (claim.next != null) {
            firsts.put(claim.next);
        } else {
            firsts.remove(claim);
            size--;
        }
        claim.next = null;
    }
}
