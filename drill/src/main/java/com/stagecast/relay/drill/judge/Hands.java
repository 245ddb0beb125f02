package com.stagecast.relay.drill.judge;

import com.stagecast.relay.drill.record.HandTally;
import com.stagecast.relay.drill.record.HandTally.End;
import com.stagecast.relay.drill.record.HandTally.Hand;
import com.stagecast.relay.drill.record.HandTally.Listing;
import com.stagecast.relay.drill.record.HandTally.Lowering;
import com.stagecast.relay.drill.record.MessageTally;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Holds the backend's lists of raised hands against what the listeners and the backend had done. */
final class Hands {
    /** With no fault, a change of a hand has reached the other side by then. In a large room it waits up to 3 s for a ping. */
    private static final long SETTLES_NS = 4 * Timing.SECOND;
    /** A hand goes with its seat, which outlasts a listener who left with no goodbye. */
    private static final long SEAT_ENDS_NS = com.stagecast.relay.drill.history.Listing.SETTLES_NS;

    private final Evidence evidence;
    private final HandTally record;
    private final Map<Seat, List<Hand>> hands;
    private final Map<Seat, List<Lowering>> lowerings;
    private long checked;

    private record Seat(int room, String participant) {}

    Hands(Evidence evidence) {
        this.evidence = evidence;
        record = evidence.tally.hands;
        hands = record.hands.stream()
                .collect(Collectors.groupingBy(
                        hand -> new Seat(hand.room(), hand.participant()), LinkedHashMap::new, Collectors.toList()));
        lowerings = record.lowerings.stream()
                .collect(Collectors.groupingBy(call -> new Seat(call.room(), call.participant())));
        record.listings.forEach(this::judge);
        record.hands.forEach(this::judgeTelling);
    }

    /** For the report's details. */
    Map<String, Double> figures() {
        return record.listings.isEmpty() ? Map.of() : Map.of("hands_checked", (double) checked);
    }

    private void judge(Listing listing) {
        Set<String> listed = new HashSet<>();
        for (String participant : listing.participants()) {
            List<Hand> own = hands.getOrDefault(new Seat(listing.room(), participant), List.of());
            if (!listed.add(participant)) {
                count(listing.room(), participant, listing.answeredNs(), "was listed twice");
            } else if (own.stream().noneMatch(hand -> mayBeUp(hand, listing))) {
                count(listing.room(), participant, listing.answeredNs(), "was listed, but was down: " + history(own));
            }
        }
        for (Hand hand : record.hands) {
            if (hand.room() == listing.room() && mustBeUp(hand, listing.askedNs(), listing.answeredNs())) {
                checked++;
                if (!listed.contains(hand.participant())) {
                    String what = "was not listed, but was " + history(List.of(hand));
                    count(hand.room(), hand.participant(), listing.answeredNs(), what);
                }
            }
        }
    }

    private void judgeTelling(Hand hand) {
        if (hand.end() == End.TOLD && callsOn(hand).stream().noneMatch(call -> mayHit(call, hand, hand.toNs()))) {
            count(hand.room(), hand.participant(), hand.toNs(), "was told of a lowering that nobody asked for");
        }
        for (Lowering call : callsOn(hand)) {
            if (hit(call, hand) && hasSettled(hand, call.answeredNs(), hand.toNs())) {
                String what = "was not told in time that it was lowered at %.3f s".formatted(call.answeredNs() / 1e9);
                count(hand.room(), hand.participant(), hand.toNs(), what);
            }
        }
    }

    private boolean mustBeUp(Hand hand, long fromNs, long toNs) {
        return isUp(hand, fromNs, toNs) && callsOn(hand).stream().noneMatch(call -> mayHit(call, hand, toNs));
    }

    /** As far as its listener has a say. */
    private boolean isUp(Hand hand, long fromNs, long toNs) {
        return hand.toNs() > toNs + evidence.clockErrorNs
                && hasSettled(hand, hand.fromNs(), fromNs)
                && evidence.programme.faultyNs(fromNs, toNs) == 0;
    }

    private boolean mayBeUp(Hand hand, Listing listing) {
        long askedNs = listing.askedNs();
        if (hand.fromNs() > listing.answeredNs() + evidence.clockErrorNs
                || callsOn(hand).stream().anyMatch(call -> hit(call, hand) && call.answeredNs() < askedNs)) {
            return false;
        }
        return hand.end() == End.LEFT
                ? askedNs - SEAT_ENDS_NS < hand.toNs()
                        || evidence.programme.faultyNs(askedNs - SEAT_ENDS_NS, askedNs) > 0
                : !hasSettled(hand, hand.toNs(), askedNs);
    }

    /** Whether an acknowledged call surely found this hand up. */
    private boolean hit(Lowering call, Hand hand) {
        return call.answeredNs() != MessageTally.NEVER && isUp(hand, call.calledNs(), call.calledNs());
    }

    private boolean mayHit(Lowering call, Hand hand, long byNs) {
        return call.calledNs() <= byNs + evidence.clockErrorNs
                && call.answeredNs() >= hand.fromNs() - evidence.clockErrorNs;
    }

    /** Whether a change was followed by enough time with no fault, up to {@code byNs}. */
    private boolean hasSettled(Hand hand, long changedNs, long byNs) {
        long sinceNs = byNs - SETTLES_NS;
        return Math.max(changedNs, evidence.tally.levelRaisedNs) <= sinceNs
                && evidence.programme.faultyNs(sinceNs, byNs) == 0
                && hand.stalls().stream().noneMatch(stall -> stall.fromNs() <= byNs && stall.toNs() >= sinceNs);
    }

    private List<Lowering> callsOn(Hand hand) {
        return lowerings.getOrDefault(new Seat(hand.room(), hand.participant()), List.of());
    }

    private static String history(List<Hand> own) {
        return own.stream()
                .map(hand -> "up from %.3f s until %s at %.3f s"
                        .formatted(hand.fromNs() / 1e9, hand.end(), hand.toNs() / 1e9))
                .collect(Collectors.joining(", "));
    }

    private void count(int room, String participant, long atNs, String what) {
        String name = evidence.programme.room(room).name();
        evidence.tally.count(Key.WRONG_HANDS, atNs, "the hand of %s in %s %s".formatted(participant, name, what));
    }
}
