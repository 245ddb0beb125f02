package com.stagecast.relay.drill.record;

import java.util.ArrayList;
import java.util.List;

/** What listeners did with their hands, and what the backend saw of them and did. */
public final class HandTally {
    public final List<Hand> hands = new ArrayList<>();
    public final List<Listing> listings = new ArrayList<>();
    public final List<Lowering> lowerings = new ArrayList<>();

    /** How a raised hand ended, as its app saw it. */
    public enum End {
        LOWERED,
        /** It was told that the backend had lowered it. */
        TOLD,
        /** Its client stopped. */
        LEFT
    }

    /**
     * From a call to raise it until its end.
     *
     * @param stalls when its own link or device held the client back
     */
    public record Hand(int room, String participant, long fromNs, long toNs, End end, List<Reigns.Span> stalls) {}

    /** All pages of a list that no cell was missing from. */
    public record Listing(int room, long askedNs, long answeredNs, List<String> participants) {}

    /** A call whose outcome is not known is answered at {@link MessageTally#NEVER}. */
    public record Lowering(int room, String participant, long calledNs, long answeredNs) {}

    void add(HandTally other) {
        hands.addAll(other.hands);
        listings.addAll(other.listings);
        lowerings.addAll(other.lowerings);
    }
}
