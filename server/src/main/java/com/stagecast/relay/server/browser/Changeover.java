package com.stagecast.relay.server.browser;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * Goes from one WebRTC connection to the next without skipping or repeating, as web/src/changeover.ts does with two jitter buffers.
 * The drill's frames all differ, so it finds the place by their bytes.
 */
final class Changeover {
    /** A frame's life. */
    private static final int KEPT = 20;

    private final Deque<Arrival> heard = new ArrayDeque<>();
    private final Deque<Arrival> unheard = new ArrayDeque<>();

    /** A frame, and when its packet reached this host. */
    @SuppressWarnings("ArrayRecordComponent")
    record Arrival(byte[] payload, long atNs) {
        boolean isSame(Arrival other) {
            return Arrays.equals(payload, other.payload);
        }
    }

    /** Takes each frame that is played. */
    void onPlayed(Arrival frame) {
        keep(heard, frame);
    }

    /** Takes a frame of the next connection, while the former one is heard. */
    void onUnheard(Arrival frame) {
        keep(unheard, frame);
    }

    /** Whether the next connection has brought a frame that was played, and so lacks none after it. */
    boolean isLevel() {
        return unheard.stream().anyMatch(this::wasPlayed);
    }

    /** Forgets the next connection's frames, and returns those that follow the last one played. */
    List<Arrival> takeRest() {
        List<Arrival> rest = unheard.reversed().stream()
                .takeWhile(frame -> !wasPlayed(frame))
                .toList()
                .reversed();
        unheard.clear();
        return rest;
    }

    boolean wasPlayed(Arrival frame) {
        return heard.stream().anyMatch(frame::isSame);
    }

    private static void keep(Deque<Arrival> frames, Arrival frame) {
        if (frames.size() == KEPT) {
            frames.removeFirst();
        }
        frames.addLast(frame);
    }
}
