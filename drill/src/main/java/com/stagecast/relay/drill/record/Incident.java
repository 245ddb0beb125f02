package com.stagecast.relay.drill.record;

import java.util.List;

/**
 * A fault or an event, as it turned out.
 *
 * @param id the same on every host
 * @param endNs when it was undone, or the end of the run
 * @param victims the names of the nodes that it hit
 * @param failedCells cells that it put out of service, whose listeners are judged by how soon they hear again
 * @param noControl whether it took the registry or a directory below its majority
 * @param rejoinLimitNs its own limit on that time, or 0
 */
public record Incident(
        String id,
        String description,
        long startNs,
        long endNs,
        List<String> victims,
        List<String> failedCells,
        boolean noControl,
        boolean rollingRestart,
        long rejoinLimitNs) {
    public static String idOfFault(int index) {
        return "fault " + (index + 1);
    }

    public static String idOfEvent(int index) {
        return "event " + (index + 1);
    }

    public boolean overlaps(long fromNs, long toNs) {
        return fromNs <= endNs && toNs >= startNs;
    }

    @Override
    public String toString() {
        int shown = Math.min(3, victims.size());
        String more = shown < victims.size() ? " and " + (victims.size() - shown) + " more" : "";
        return description + (shown == 0 ? "" : ": " + String.join(", ", victims.subList(0, shown)) + more);
    }
}
