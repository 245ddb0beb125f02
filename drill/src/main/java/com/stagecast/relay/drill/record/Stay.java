package com.stagecast.relay.drill.record;

import com.stagecast.relay.drill.record.MessageStamp.Author;
import java.util.List;
import java.util.Map;

/**
 * What one client got of a room's messages. Its times are rounded in the relay's favour, so that many stays are equal.
 *
 * @param fromNs when it first listened
 * @param stalls when its own link or device held it back
 * @param hostStalls when the drill's host stood still
 * @param missed how many it was told that it had missed, by {@link Author#term}
 */
public record Stay(
        int room,
        long startedNs,
        long fromNs,
        long toNs,
        List<String> cells,
        List<Reigns.Span> stalls,
        List<Reigns.Span> hostStalls,
        List<Run> runs,
        Map<String, Long> missed) {

    /** Messages with serials in a row. */
    public record Run(Author author, int first, int last) {
        public boolean has(Author sender, int serial) {
            return serial >= first && serial <= last && author.equals(sender);
        }
    }

    public boolean wasStalled(long sinceNs, long untilNs) {
        return touches(stalls, sinceNs, untilNs);
    }

    public boolean didHostStall(long sinceNs, long untilNs) {
        return touches(hostStalls, sinceNs, untilNs);
    }

    private static boolean touches(List<Reigns.Span> spans, long sinceNs, long untilNs) {
        return spans.stream().anyMatch(span -> span.fromNs() <= untilNs && span.toNs() >= sinceNs);
    }
}
