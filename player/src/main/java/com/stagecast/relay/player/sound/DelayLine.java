package com.stagecast.relay.player.sound;

import java.util.ArrayDeque;
import java.util.Deque;

/** What has come from a room and waits out a chosen delay, in the order of its arrival. Sound waits as Opus, which is 50 times smaller. */
final class DelayLine {
    /** A minute of twelve voices at 64 kbit/s. */
    static final int MOST_BYTES = 16 << 20;

    /** About what an entry takes beside its packet. */
    private static final int ENTRY_BYTES = 200;

    private final Deque<Entry> entries = new ArrayDeque<>();
    private int bytes;

    private record Entry(long arrivedNs, int packetBytes, boolean isSound, Runnable arrive) {}

    /** When the line is full, the sound is lost. */
    void addSound(long arrivedNs, int packetBytes, Runnable arrive) {
        if (bytes + packetBytes + ENTRY_BYTES <= MOST_BYTES) {
            add(new Entry(arrivedNs, packetBytes, true, arrive));
        }
    }

    /** Events come a few times a second at most, and none is lost. */
    void addEvent(long arrivedNs, Runnable arrive) {
        add(new Entry(arrivedNs, 0, false, arrive));
    }

    void release(long arrivedByNs) {
        while (!entries.isEmpty() && entries.element().arrivedNs <= arrivedByNs) {
            Entry next = entries.remove();
            bytes -= next.packetBytes + ENTRY_BYTES;
            next.arrive.run();
        }
    }

    boolean hasSound() {
        return entries.stream().anyMatch(Entry::isSound);
    }

    void dropSound() {
        entries.removeIf(Entry::isSound);
        bytes = entries.size() * ENTRY_BYTES;
    }

    void clear() {
        entries.clear();
        bytes = 0;
    }

    private void add(Entry entry) {
        entries.add(entry);
        bytes += entry.packetBytes + ENTRY_BYTES;
    }
}
