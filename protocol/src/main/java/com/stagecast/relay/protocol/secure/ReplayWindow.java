package com.stagecast.relay.protocol.secure;

/** Tells new numbers from repeated ones, among the 64 up to the highest so far. Older ones count as repeated. */
public final class ReplayWindow {
    private long highest;
    private long seen; // bit n: (highest - n) has been added

    public long highest() {
        return highest;
    }

    public boolean isNew(long number) {
        long behind = highest - number;
        return number >= 0 && (behind < 0 || (behind < Long.SIZE && (seen >>> behind & 1) == 0));
    }

    /** Takes a new number. Call it only for what has proved authentic, since it may move the window. */
    public void add(long number) {
        long ahead = number - highest;
        if (ahead > 0) {
            seen = ahead >= Long.SIZE ? 0 : seen << ahead;
            highest = number;
        }
        seen |= 1L << (highest - number);
    }
}
