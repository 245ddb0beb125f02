package com.stagecast.relay.edge.whep;

/**
 * One server's share of the packet indexes of a stream that two servers may send. They hold the same SRTP keys and the
 * index is the nonce, so their shares must be disjoint whatever is lost, late or partitioned between them.
 *
 * <p>Blocks of indexes alternate between the owner and the standby, and each skips the other's. So that the owner need
 * not skip, the standby keeps its own counter {@link #LEAD} ahead and lends the owner everything below it.
 */
final class Numbering {
    /** Above a browser's replay window of 1,024, which therefore shuts out the server that has been overtaken. */
    static final long LEAD = 2048;

    /** A receiver follows a jump of up to 32,767, and a takeover and its undoing together jump less. */
    static final long BLOCK = 8192;

    private final int ownParity;
    private long passed;
    private long used;
    private long borrowedUpTo;

    private Numbering(int ownParity, long borrowedUpTo) {
        this.ownParity = ownParity;
        this.borrowedUpTo = borrowedUpTo;
    }

    static Numbering ofOwner() {
        return new Numbering(0, 0);
    }

    static Numbering ofStandby() {
        return new Numbering(1, 0);
    }

    static Numbering unshared() {
        return new Numbering(0, Long.MAX_VALUE);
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
        if (passed > borrowedUpTo && passed / BLOCK % 2 != ownParity) {
            passed += BLOCK - passed % BLOCK;
        }
        used = passed;
        return used;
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
}
