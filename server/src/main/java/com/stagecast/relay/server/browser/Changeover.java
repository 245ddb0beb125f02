package com.stagecast.relay.server.browser;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;

/**
 * Goes from one WebRTC connection to the next without repeating, as web/src/changeover.ts does with two jitter buffers. The drill's
 * frames all differ, so one that both connections have brought relates their clocks.
 */
final class Changeover {
    /** A frame's life. */
    private static final int KEPT = 20;

    private final Deque<Arrival> heard = new ArrayDeque<>();
    private final Deque<Arrival> unheard = new ArrayDeque<>();

    /** How far the former connection was played, on the clock of the present one, until that has passed it. */
    private OptionalInt playedUpTo = OptionalInt.empty();

    /** A frame, its timestamp on its own connection, and when its packet reached this host. */
    @SuppressWarnings("ArrayRecordComponent")
    record Arrival(byte[] payload, int timestamp, long atNs) {}

    /** Takes a frame of the connection that is heard, and says whether to play it. */
    boolean onHeard(Arrival frame) {
        if (playedUpTo.isPresent() && frame.timestamp() - playedUpTo.getAsInt() <= 0) {
            return false;
        }
        playedUpTo = OptionalInt.empty();
        keep(heard, frame);
        return true;
    }

    /** Takes a frame of the next connection, while the former one is heard. */
    void onUnheard(Arrival frame) {
        keep(unheard, frame);
    }

    /** Whether the next connection has brought a frame that was played, and so lacks none after it. */
    boolean isLevel() {
        return lastPlayedOnNextClock().isPresent();
    }

    /** The next connection is heard from now on. Returns its frames so far, or none if it never came level: those have played unheard. */
    List<Arrival> finish() {
        playedUpTo = lastPlayedOnNextClock();
        List<Arrival> rest = playedUpTo.isPresent() ? List.copyOf(unheard) : List.of();
        heard.clear();
        unheard.clear();
        return rest;
    }

    private OptionalInt lastPlayedOnNextClock() {
        for (Arrival next : unheard) {
            for (Arrival played : heard) {
                if (Arrays.equals(next.payload(), played.payload())) {
                    return OptionalInt.of(next.timestamp() + heard.getLast().timestamp() - played.timestamp());
                }
            }
        }
        return OptionalInt.empty();
    }

    private static void keep(Deque<Arrival> frames, Arrival frame) {
        if (frames.size() == KEPT) {
            frames.removeFirst();
        }
        frames.addLast(frame);
    }
}
