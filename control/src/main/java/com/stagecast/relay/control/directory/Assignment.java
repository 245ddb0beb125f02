package com.stagecast.relay.control.directory;

import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A listener's assignment to this cell. It is listed while it has a holder or a bid.
 *
 * @param settled the generation that has ended all lower ones
 * @param holders who claims that one. Two may for a moment, while the listener moves to its standby; so no order between
 *     their claims and releases is needed.
 * @param lapsedAtSweep how many sweeps had passed when it was last listed
 */
public record Assignment(long settled, List<Tenure> holders, long lapsedAtSweep, Contest contest) {
    /** A join that its client has not taken up yet, or at the settled generation, a standby that plays. */
    record Bid(Tenure tenure, long generation) {}

    /**
     * What it has besides its holders, which for nearly every assignment is nothing.
     *
     * @param bids the highest last
     * @param latest the highest generation that was ever committed
     * @param mark the highest that a reader of presence may have seen
     */
    record Contest(List<Bid> bids, long latest, long mark) {
        static final Contest NONE = new Contest(List.of(), 0, 0);

        void write(Writer out) {
            out.list(bids, (to, bid) -> to.varint(bid.tenure().id()).varint(bid.generation()));
            out.varint(latest).varint(mark);
        }

        static Contest read(Reader in, Map<Long, Tenure> tenures) {
            return new Contest(
                    in.list(each -> new Bid(Objects.requireNonNull(tenures.get(each.varint())), each.varint())),
                    in.varint(),
                    in.varint());
        }
    }

    static Assignment unclaimed(long generation) {
        return new Assignment(generation, List.of(), 0, Contest.NONE);
    }

    public boolean isListed() {
        return !holders.isEmpty() || !contest.bids().isEmpty();
    }

    /** Of the highest claim, or with none, of the last join. */
    public long generation() {
        if (!contest.bids().isEmpty()) {
            return contest.bids().getLast().generation();
        }
        return holders.isEmpty() ? latest() : settled;
    }

    /** The server that made the highest claim last, or the empty name. */
    public String server() {
        if (!holders.isEmpty() && generation() == settled) {
            return holders.getLast().server();
        }
        return isListed() ? claimant(claimCount() - 1).server() : "";
    }

    /** The generation of its presence events. It never falls, since their readers keep the highest. */
    public long mark() {
        return Math.max(settled, contest.mark());
    }

    long latest() {
        return Math.max(settled, contest.latest());
    }

    int claimCount() {
        return holders.size() + contest.bids().size();
    }

    /** Who made one of its claims: the holders' come first. A stampede goes through these a million times. */
    Tenure claimant(int index) {
        return index < holders.size()
                ? holders.get(index)
                : contest.bids().get(index - holders.size()).tenure();
    }

    boolean isClaimedBy(Predicate<Tenure> tenure) {
        for (int i = 0; i < claimCount(); i++) {
            if (tenure.test(claimant(i))) {
                return true;
            }
        }
        return false;
    }

    /** Adds its claims to their tenures' counts, or with -1 takes them off. */
    void count(int change) {
        for (int i = 0; i < claimCount(); i++) {
            claimant(i).claims += change;
        }
    }

    /** Visits once each tenure that has a claim below a generation. */
    public void forEachClaimantBelow(long generation, Consumer<Tenure> action) {
        boolean holdersToo = settled < generation;
        for (int i = 0; holdersToo && i < holders.size(); i++) {
            action.accept(holders.get(i));
        }
        for (int i = 0; i < contest.bids().size(); i++) {
            Bid bid = contest.bids().get(i);
            if (bid.generation() < generation && !(holdersToo && holders.contains(bid.tenure()))) {
                action.accept(bid.tenure());
            }
        }
    }

    /** With a tenure's claims in place of those that it had. */
    Assignment staked(Tenure tenure, Seat.Stake stake) {
        long held = stake.bid() == settled && holders.contains(tenure) ? Math.max(settled, stake.held()) : stake.held();
        long floor = Math.max(settled, held);
        Bid bid = stake.bid() >= floor && stake.bid() > held ? new Bid(tenure, stake.bid()) : null;
        return with(
                floor,
                floor > settled ? tenure.alone : holdersWith(tenure, held == floor),
                new Contest(
                        bidsWith(tenure, bid, floor),
                        Math.max(latest(), stake.highest()),
                        Math.max(mark(), stake.highest())));
    }

    private List<Tenure> holdersWith(Tenure tenure, boolean holds) {
        if (holders.contains(tenure) == holds) {
            return holders;
        }
        List<Tenure> holding = new ArrayList<>(holders);
        if (!holding.remove(tenure)) {
            holding.add(tenure);
        }
        return holding;
    }

    private List<Bid> bidsWith(Tenure tenure, @Nullable Bid own, long floor) {
        List<Bid> before = contest.bids();
        if (before.isEmpty() || (before.size() == 1 && before.getFirst().tenure() == tenure)) {
            return own == null ? List.of() : List.of(own);
        }
        List<Bid> bids = new ArrayList<>(before);
        bids.removeIf(bid -> bid.tenure() == tenure || bid.generation() < floor);
        if (own != null) {
            bids.add(own);
            bids.sort(Comparator.comparingLong(Bid::generation));
        }
        return bids;
    }

    Assignment without(Predicate<Tenure> leaves) {
        List<Bid> bids = contest.bids().stream()
                .filter(bid -> !leaves.test(bid.tenure()))
                .toList();
        return with(settled, holders.stream().filter(leaves.negate()).toList(), new Contest(bids, latest(), mark()));
    }

    Assignment marked(long generation) {
        return with(new Contest(contest.bids(), latest(), Math.max(mark(), generation)));
    }

    Assignment with(Contest newContest) {
        return with(settled, holders, newContest);
    }

    Assignment lapsedAt(long sweep) {
        return new Assignment(settled, holders, sweep, contest);
    }

    private Assignment with(long floor, List<Tenure> holding, Contest above) {
        boolean listed = !holding.isEmpty() || !above.bids().isEmpty();
        return new Assignment(
                floor,
                holding.size() == 1 ? holding.getFirst().alone : List.copyOf(holding),
                listed ? 0 : lapsedAtSweep,
                above.mark() > floor || !above.bids().isEmpty()
                        ? new Contest(List.copyOf(above.bids()), Math.max(floor, above.latest()), above.mark())
                        : Contest.NONE);
    }
}
