package com.stagecast.relay.raft.gate;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member that has just started from breaking promises which its disk has forgotten. Nothing on a disk shows that
 * it was rolled back, so this holds at every start: the member takes no part until the others have told it the highest
 * term and the highest entry that it can have known, and it counts those as its own until its log has reached them.
 *
 * <p>One thread feeds it, and any thread may ask it.
 */
public final class Gate {
    /**
     * A candidate counts no vote that it gets later than this after it first asked. So once a member has been up for this
     * long, no election that it voted in before can still be won by votes that are yet to be cast.
     */
    public static final Duration VOTE_LIFE = Duration.ofSeconds(1);

    private record Floor(long term, TermIndex entry, boolean mayElect) {}

    private volatile @Nullable Floor floor;
    private volatile boolean caughtUp;
    private volatile String waitingFor = "its first answers";
    private volatile boolean vouched;
    private volatile boolean lacksFounder;
    private volatile boolean aloneAmongMore;
    private volatile List<String> awaited = List.of();
    private @Nullable Census previous;

    /** A gate that trusts the disk, as plain Raft does. Tests use it to show what the gate prevents. */
    public static Gate trusting() {
        return openAfter(-1);
    }

    /** For a member that knows its log to be whole, and that it has not voted in a term after this one. */
    static Gate openAfter(long term) {
        Gate gate = new Gate();
        gate.floor = new Floor(term, Standing.NOTHING, true);
        gate.caughtUp = true;
        return gate;
    }

    /** Takes a census that began when the member had been up for {@code uptime}. */
    public void onCensus(Census census, Duration uptime) {
        lacksFounder = census.silent().isEmpty() && census.lacksFounder();
        aloneAmongMore = census.isAloneAmongMore();
        Optional<String> holder = census.holderOfOrder();
        if (holder.isPresent() || census.isReplaced()) {
            close(holder.map(name -> name + " to carry out a restore or a recovery")
                    .orElse("a cluster file that lists the group's members, since its records have been replaced"));
            return;
        }
        if (aloneAmongMore) {
            close(
                    "a cluster file that lists it alone, or for `stagecast records recover`, which is the only way to grow a group of one");
            return;
        }
        boolean majority = census.hasLedMajority() || (vouched && census.hasWholeMajority());
        boolean enough = census.silent().isEmpty() || (majority && uptime.compareTo(VOTE_LIFE) > 0);
        awaited = !enough && !majority && census.hasWholeMajority() ? census.silent() : List.of();
        Census before = previous;
        previous = enough ? census : null;
        if (!enough) {
            waitingFor = "an answer from " + String.join(", ", census.silent());
        } else if (before != null) {
            settle(before, census);
        }
    }

    private void close(String until) {
        floor = null;
        previous = null;
        awaited = List.of();
        waitingFor = until;
    }

    /**
     * It takes two rounds in a row, because an entry can move from a member not yet asked to one already asked while the
     * first loses its disk. The entry may fall again, since a power cut takes unsynced entries that nobody else has.
     */
    private void settle(Census first, Census second) {
        boolean member = second.isMember(second.self().name());
        boolean lost = second.hasLostMajority();
        long term = Math.max(minimumTerm(), Math.max(first.term(), second.term()));
        TermIndex entry = first.last().compareTo(second.last()) > 0 ? first.last() : second.last();
        Floor earlier = floor;
        if (earlier != null && earlier.mayElect() && earlier.entry().compareTo(entry) < 0) {
            // That covers all that it can have forgotten. A slow member would never reach an entry that kept rising.
            entry = earlier.entry();
        }
        floor = new Floor(term, entry, member && !lost && !second.lacksFounder());
        if (!member) {
            waitingFor = "`stagecast records set-members` to make it a member";
        } else if (lost) {
            waitingFor = "`stagecast records recover`, because most members have lost their data";
        } else if (second.lacksFounder()) {
            waitingFor =
                    "its group to be founded. If it has had records, list a member that has them in the cluster file too, or use `stagecast records restore`";
        } else {
            waitingFor = "a leader to send it the log";
        }
    }

    /** An operator's word that no disk of the members that answer was rolled back. Nothing else can show it. */
    public void vouchForDisks() {
        vouched = true;
    }

    /** The silent members, while the wait for them is one that {@link #vouchForDisks} would end. */
    public List<String> awaited() {
        return awaited;
    }

    /** Takes the last entry that this member has synced. */
    public void onSynced(TermIndex last) {
        Floor now = floor;
        if (now != null && now.mayElect() && last.compareTo(now.entry()) >= 0) {
            floor = new Floor(now.term(), Standing.NOTHING, true);
            caughtUp = true;
        }
    }

    /** Whether this member may vote for a candidate, itself included. It may have voted in any term up to the floor. */
    public boolean allowsVote(boolean preVote, long term, TermIndex candidateLast) {
        Floor now = floor;
        return now != null
                && now.mayElect()
                && (preVote || term > now.term())
                && candidateLast.compareTo(now.entry()) >= 0;
    }

    /** Whether this member may take entries from a leader of at least {@link #minimumTerm}. */
    public boolean hasFloor() {
        return floor != null;
    }

    public long minimumTerm() {
        Floor now = floor;
        return now == null ? 0 : now.term();
    }

    /** Whether every member has answered, and none has records or may found the group. */
    public boolean lacksFounder() {
        return lacksFounder && !caughtUp;
    }

    /** See {@link Census#isAloneAmongMore}. */
    public boolean isAloneAmongMore() {
        return aloneAmongMore;
    }

    public boolean isCaughtUp() {
        return caughtUp;
    }

    /** For the operator, while the member has not caught up. */
    public String waitingFor() {
        return waitingFor;
    }
}
