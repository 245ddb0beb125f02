package com.stagecast.relay.core.directory;

/**
 * A session's hand, as its voice server has it.
 *
 * @param turn its client's count of the hand's movements
 * @param raisedAtMs by the cluster's clock, or 0 if it is down
 */
public record Hand(int turn, long raisedAtMs) {
    /** Of a session whose hand has never been up. */
    public static final Hand NONE = new Hand(0, 0);

    public boolean isUp() {
        return raisedAtMs != 0;
    }

    /** Orders what two servers say of one session. Within a turn, a hand can only come down. */
    public boolean isAfter(Hand other) {
        return turn != other.turn ? turn > other.turn : other.isUp() && !isUp();
    }
}
