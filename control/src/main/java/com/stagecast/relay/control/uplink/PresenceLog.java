package com.stagecast.relay.control.uplink;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;

/** The last comings and goings in a cell, as one leader has seen them. They are numbered from 1. */
public final class PresenceLog {
    /** A whole cell's rejoining fits. */
    private static final int KEPT = 1 << 18;

    /** Bounds the time that one question takes from the room server. */
    private static final int MAX_SCANNED = 1 << 16;

    private static final int BLOCK = 256;

    private final List<PresenceBlock> blocks = new ArrayList<>(); // oldest first
    private final List<Event> newest = new ArrayList<>(); // too few for a block
    private long first = 1; // the number of the oldest event that is held
    private long next = 1;

    /** A listener was listed, was listed under another generation, or went. */
    public record Event(long room, String participant, long generation, boolean present) {
        static final Event FORGOTTEN = new Event(0, "", 0, false); // No room has this id.
    }

    /** {@code next} is the number to go on from, and {@code missed} says that some events are no longer kept. */
    public record Page(List<Event> events, long next, boolean missed) {}

    public void record(Event event) {
        next++;
        newest.add(event);
        if (newest.size() == BLOCK) {
            blocks.add(new PresenceBlock(newest));
            newest.clear();
        }
        if (blocks.size() > KEPT / BLOCK) {
            blocks.removeFirst();
            first += BLOCK;
        }
    }

    /** Lets go of the events of rooms that have ended, which nobody can ask for any more. */
    public void forget(LongPredicate hasEnded) {
        LongPredicate isDue = room -> room != Event.FORGOTTEN.room() && hasEnded.test(room);
        UnaryOperator<Event> forgetting = event -> isDue.test(event.room()) ? Event.FORGOTTEN : event;
        newest.replaceAll(forgetting);
        blocks.replaceAll(block -> block.hasAny(isDue)
                ? new PresenceBlock(block.events().stream().map(forgetting).toList())
                : block);
    }

    Page read(long room, long from) {
        if (from == 0) {
            return new Page(List.of(), next, false);
        }
        long oldest = Math.max(first, next - KEPT);
        long at = Math.clamp(from, oldest, next);
        long end = Math.min(next, at + MAX_SCANNED);
        List<Event> events = new ArrayList<>();
        while (at < end && events.size() < Question.MAX_ITEMS) {
            int block = (int) ((at - first) / BLOCK);
            long blockStart = first + (long) block * BLOCK;
            long blockEnd = Math.min(end, blockStart + BLOCK);
            if (block < blocks.size() && !blocks.get(block).has(room)) {
                at = blockEnd;
                continue;
            }
            List<Event> held = block < blocks.size() ? blocks.get(block).events() : newest;
            for (; at < blockEnd && events.size() < Question.MAX_ITEMS; at++) {
                Event event = held.get((int) (at - blockStart));
                if (event.room() == room) {
                    events.add(event);
                }
            }
        }
        return new Page(events, at, from < oldest || from > next);
    }
}
