package com.stagecast.relay.sdk.locate;

import com.stagecast.relay.protocol.door.Route;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The cells that one door recommended, in order, and what each has said. It looks further down the list in each round,
 * so that a silent cell delays a client by two rounds and a silent server by one at most.
 */
final class Shortlist {
    private static final int DOORS_PER_ROUND = 2;

    private final List<Candidate> candidates = new ArrayList<>();
    private int rounds;

    private static final class Candidate {
        final Route.Referral referral;
        int doorsAsked;
        Route.@Nullable Seats answer;

        @Nullable
        Address answerer;

        /** The one door that has found the cell unavailable. */
        @Nullable
        Address doubter;

        Candidate(Route.Referral referral) {
            this.referral = referral;
        }

        boolean refused() {
            return answer != null && answer.refusal() != null;
        }
    }

    Shortlist(List<Route.Referral> referrals) {
        referrals.forEach(referral -> candidates.add(new Candidate(referral)));
    }

    /**
     * Notes what a cell said. An offer by one of its doors stands over a refusal by another. It takes two to say that
     * the cell is unavailable, since a door that has just started knows of no server yet.
     */
    void onAnswer(Address door, Route.Seats answer) {
        for (Candidate candidate : candidates) {
            if (candidate.referral.cell().equals(answer.cell()) && (candidate.answer == null || candidate.refused())) {
                boolean isAlone = answer.refusal() == Reason.UNAVAILABLE
                        && candidate.referral.doors().size() > 1
                        && (candidate.doubter == null || candidate.doubter.equals(door));
                candidate.doubter = isAlone ? door : candidate.doubter;
                candidate.answer = isAlone ? candidate.answer : answer;
                candidate.answerer = isAlone ? candidate.answerer : door;
            }
        }
    }

    void nextRound() {
        rounds++;
    }

    /** Asks the doors whose turn has come: the first cell's, and from the second round on the other cells' too. */
    void ask(Consumer<Address> door) {
        int place = 0;
        for (Candidate candidate : candidates) {
            List<Address> doors = candidate.referral.doors();
            int due = Math.min(doors.size(), DOORS_PER_ROUND * (1 + rounds - (place + 1) / 2));
            while (candidate.answer == null && candidate.doorsAsked < due) {
                door.accept(doors.get(candidate.doorsAsked++));
            }
            place += candidate.refused() ? 0 : 1;
        }
    }

    /** The best offer, once every better cell has refused or has had its time. */
    Route.@Nullable Seats choice() {
        for (Candidate candidate : candidates) {
            if (candidate.answer == null && rounds < 2) {
                return null;
            }
            if (candidate.answer != null && !candidate.refused()) {
                return candidate.answer;
            }
        }
        return null;
    }

    /** The door that gave an answer. */
    @Nullable
    Address doorOf(Route.Seats answer) {
        for (Candidate candidate : candidates) {
            if (answer.equals(candidate.answer)) {
                return candidate.answerer;
            }
        }
        return null;
    }

    boolean allRefused() {
        return candidates.stream().allMatch(Candidate::refused);
    }

    List<String> fullCells() {
        List<String> full = new ArrayList<>();
        for (Candidate candidate : candidates) {
            if (candidate.answer != null && candidate.answer.refusal() == Reason.OVERLOADED) {
                full.add(candidate.referral.cell());
            }
        }
        return full;
    }

    /** Why the best cell that answered has no seat. */
    Reason refusal() {
        for (Candidate candidate : candidates) {
            if (candidate.answer != null && candidate.answer.refusal() != null) {
                return candidate.answer.refusal();
            }
        }
        return Reason.UNAVAILABLE;
    }
}
