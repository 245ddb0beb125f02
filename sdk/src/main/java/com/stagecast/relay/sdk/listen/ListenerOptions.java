package com.stagecast.relay.sdk.listen;

/**
 * How a listener joins.
 *
 * @param preferredCell the cell to try first, or empty to let the relay choose
 * @param receipt what an earlier listener with this token was given, so as to resume; empty for a fresh join
 */
public record ListenerOptions(String preferredCell, byte[] receipt) {
    public static final ListenerOptions DEFAULT = new ListenerOptions("", new byte[0]);

    public ListenerOptions preferring(String cell) {
        return new ListenerOptions(cell, receipt);
    }

    public ListenerOptions resuming(byte[] earlierReceipt) {
        return new ListenerOptions(preferredCell, earlierReceipt);
    }
}
