package com.stagecast.relay.protocol.secure;

/** Tells new numbers from repeated ones, among the 64 up to the highest so far. Older ones count as repeated. */
public final class ReplayWindow {
    private long highest;
    private long seen; // bit n: (highest - n) has been added

    public long highest() {
        return highest;
    }

    public boolean isNew(long number) {
        return isNew(highest, seen, number);
    }

    /** Takes a new number. Call it only for what has proved authentic, since it may move the window. */
    public void add(long number) {
        seen = seenWith(highest, seen, number);
        highest = Math.max(highest, number);
    }

    public void set(ReplayWindow other) {
        highest = other.highest;
        seen = other.seen;
    }

    // The same for a Session, which keeps the two words in its own object.

    static boolean isNew(long highest, long seen, long number) {
        long behind = highest - number;
        return number >= 0 && (behind < 0 || (behind < Long.SIZE && (seen >>> behind & 1) == 0));
    }

    static long seenWith(long highest, long seen, long number) {
        long ahead = number - highest;
        if (ahead <= 0) {
            return seen | 1L << -ahead;
        }
        return ahead >= Long.SIZE ? 1 : seen << ahead | 1;
    }
}
