package com.stagecast.relay.control.uplink;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The last comings and goings in a cell. Every member of the directory records the same events under the same
 * numbers, so a reader's place holds when the leader changes.
 */
public final class PresenceLog {
    /** A whole cell's rejoining fits. */
    private static final int KEPT = 1 << 18;

    /** Bounds the time that one question takes from the room server. */
    private static final int MAX_SCANNED = 1 << 16;

    private static final Event FORGOTTEN = new Event(0, "", 0, false); // No room has this id.

    private final List<Event> ring = new ArrayList<>();
    private long start = 1; // the number that the ring's first place was filled with
    private long next = 1;

    /** A listener's assignment began or ended. */
    public record Event(long room, String participant, long generation, boolean present) {}

    /** {@code next} is the number to go on from, and {@code missed} says that some events are no longer kept. */
    public record Page(List<Event> events, long next, boolean missed) {}

    /** The sequence starts at 1 and rises by one, but for a jump where a snapshot was restored. */
    public void record(long sequence, Event event) {
        if (sequence != next) {
            ring.clear();
            start = sequence;
        }
        if (ring.size() < KEPT) {
            ring.add(event);
        } else {
            ring.set(placeOf(sequence), event);
        }
        next = sequence + 1;
    }

    /** Lets go of the events of rooms that have ended, which nobody can ask for any more. */
    public void forget(LongPredicate hasEnded) {
        ring.replaceAll(event -> hasEnded.test(event.room()) ? FORGOTTEN : event);
    }

    Page read(long room, long from) {
        if (from == 0) {
            return new Page(List.of(), next, false);
        }
        long oldest = next - ring.size();
        long at = Math.clamp(from, oldest, next);
        long end = Math.min(next, at + MAX_SCANNED);
        List<Event> events = new ArrayList<>();
        for (; at < end && events.size() < Question.MAX_ITEMS; at++) {
            Event event = ring.get(placeOf(at));
            if (event.room() == room) {
                events.add(event);
            }
        }
        return new Page(events, at, from < oldest || from > next);
    }

    private int placeOf(long sequence) {
        return (int) ((sequence - start) % KEPT);
    }
}
