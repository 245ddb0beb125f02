package com.stagecast.relay.edge.whep;

import com.stagecast.relay.edge.rtp.Reports;

/**
 * One server's share of the packet indexes of a stream that two servers may send. They hold the same SRTP keys and the
 * index is the nonce, so their shares must be disjoint whatever is lost, late or partitioned between them.
 *
 * <p>Blocks of indexes go to the shares in turn, and each server skips those of others. So that the owner need not skip,
 * the standby keeps its own counter {@link #LEAD} ahead and lends the owner everything below it.
 *
 * <p>One server has an even share and the other an odd one. A server that has forgotten the stream has forgotten how far
 * it got, so the other gives it the next share of its kind, and nobody touches the former again.
 */
final class Numbering {
    /** Above a browser's replay window of 1,024, which therefore shuts out the server that has been overtaken. */
    static final long LEAD = 2048;

    /** A receiver follows a jump of up to 32,767, and a takeover and its undoing together jump less. */
    static final long BLOCK = 1024;

    private static final int SHARES = Reports.SHARES;
    private static final long EVERYTHING = Long.MAX_VALUE;

    private int own;
    private int others = -1;
    private long passed;
    private long used;
    private long borrowedUpTo;

    private Numbering(long borrowedUpTo) {
        this.borrowedUpTo = borrowedUpTo;
    }

    static Numbering ofOwner() {
        return new Numbering(EVERYTHING);
    }

    /** It takes no index before {@link #onGranted}. */
    static Numbering ofStandby() {
        return new Numbering(0);
    }

    int ownShare() {
        return own;
    }

    int othersShare() {
        return others;
    }

    /** No index up to this one will be taken from now on. */
    long passed() {
        return passed;
    }

    /** The last index that was taken, or 0. */
    long used() {
        return used;
    }

    /** The next index, at least this many on from the last. */
    long take(long step) {
        passed += step;
        while (!mayTake(passed)) {
            passed += BLOCK - passed % BLOCK;
        }
        used = passed;
        return used;
    }

    /** Gives a standby that knows nothing of the stream a share of its own, and says whether one was left. */
    boolean grant() {
        if (others + 2 >= SHARES) {
            return false;
        }
        others += 2;
        borrowedUpTo = passed + LEAD;
        return true;
    }

    void onGranted(int share, int ownersShare) {
        own = share;
        others = ownersShare;
    }

    /** Call it before a player's keys leave. The standby overtakes the mark that goes with them. */
    void beginSharing() {
        borrowedUpTo = borrowedUpTo == EVERYTHING ? passed + LEAD : borrowedUpTo;
    }

    /** No other server has ever had the keys of any player that is left. */
    void endSharing() {
        borrowedUpTo = EVERYTHING;
    }

    /** Moves well clear of an index that the other server has reached. */
    void overtake(long index) {
        passed = Math.max(passed, index + LEAD);
    }

    /** Takes the standby's {@link #used()}, which must be overtaken, and its {@link #passed()}, which is on loan. */
    void onReport(long standbyUsed, long lent) {
        if (standbyUsed > 0) {
            overtake(standbyUsed);
        }
        borrowedUpTo = Math.max(borrowedUpTo, lent);
    }

    /**
     * Shuts out the other server, wherever it has gone on a report of this index. The start of the next block would be only a
     * replay window ahead of its first packet, and leave the later ones in. The middle leaves it half a block to have sent.
     */
    void passAnswerTo(long reportedUsed) {
        long block = (reportedUsed + LEAD + 1) / BLOCK;
        block += Math.floorMod(others - block, SHARES);
        passed = Math.max(passed, (block + 1) * BLOCK + BLOCK / 2);
    }

    private boolean mayTake(long index) {
        long share = index / BLOCK % SHARES;
        boolean retired = share < (share % 2 == own % 2 ? own : others);
        return share == own || (index <= borrowedUpTo && !retired);
    }
}
