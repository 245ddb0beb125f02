package com.stagecast.relay.control.lead;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The cells for whose sake alone the lead has lately been moved. A cell that falls silent to whoever leads would otherwise
 * move it for ever, and each move can hold up the other cells' hand-offs.
 */
final class Favours {
    /** A second, real cut from such a cell leaves it silent at the leader for up to this long, as a dead one would be. */
    private static final long REMEMBERED_NS = 600 * Timing.SECOND;

    private final Map<String, Long> doneAtNs = new TreeMap<>();

    void note(String cell, long now) {
        doneAtNs.put(cell, now);
    }

    List<String> recent(long now) {
        doneAtNs.values().removeIf(atNs -> now - atNs > REMEMBERED_NS);
        return List.copyOf(doneAtNs.keySet());
    }
}
