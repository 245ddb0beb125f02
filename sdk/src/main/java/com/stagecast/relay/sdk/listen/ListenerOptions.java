package com.stagecast.relay.sdk.listen;

/**
 * How a listener joins.
 *
 * @param preferredCell the cell to try first, or empty to let the relay choose
 * @param receipt what an earlier listener with this token was given, so as to resume; empty for a fresh join
 * @param resumption what an earlier listener of this participant saved, or empty
 */
public record ListenerOptions(String preferredCell, byte[] receipt, String resumption) {
    public static final ListenerOptions DEFAULT = new ListenerOptions("", new byte[0]);

    public ListenerOptions(String preferredCell, byte[] receipt) {
        this(preferredCell, receipt, "");
    }

    /**
     * Goes on from an earlier listener: straight to its server, with no key exchange, and playing nothing that it may have
     * played. A resumption that is stale, damaged or another participant's is passed over, and the token is used.
     */
    public ListenerOptions restoring(String earlierResumption) {
        return new ListenerOptions(preferredCell, receipt, earlierResumption);
    }

    /** Leaves out the resumption, which is a secret. */
    @Override
    public String toString() {
        return "ListenerOptions[preferredCell=" + preferredCell + "]";
    }

    public ListenerOptions preferring(String cell) {
        return new ListenerOptions(cell, receipt, resumption);
    }

    public ListenerOptions resuming(byte[] earlierReceipt) {
        return new ListenerOptions(preferredCell, earlierReceipt, resumption);
    }
}
