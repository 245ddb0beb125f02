package com.stagecast.relay.api;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Limits the requests that are open at one member, as TCP's slow start does. Each takes a connection, and a new one
 * costs the member far more than the request does. So the limit starts low, and rises only as the member answers.
 */
final class Window {
    static final int LEAST = 8;
    static final int MOST = 256;
    static final int MAX_WAITING = 10_000;

    private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
    private double size = LEAST;
    private int open;

    /** A slow member must not get more handshakes for it, so only a whole window of slow answers earns one more connection. */
    enum Outcome {
        PROMPT,
        SLOW,
        NO_ANSWER
    }

    /** Runs the request now or in its turn, after which it must {@link #leave}. False if too many wait already. */
    boolean enter(Runnable request) {
        synchronized (this) {
            if (waiting.size() >= MAX_WAITING) {
                return false;
            }
            waiting.add(request);
        }
        admit();
        return true;
    }

    /** Forgets a request, or returns false if its turn has come. */
    synchronized boolean withdraw(Runnable request) {
        return waiting.remove(request);
    }

    void leave(Outcome outcome) {
        synchronized (this) {
            if (outcome == Outcome.NO_ANSWER) {
                size = Math.max(LEAST, size / 2);
            } else if (!waiting.isEmpty()) {
                size = Math.min(MOST, size + (outcome == Outcome.PROMPT ? 1 : 1 / size));
            }
            open--;
        }
        admit();
    }

    private void admit() {
        List<Runnable> admitted = new ArrayList<>();
        synchronized (this) {
            for (; open + 1 <= size && !waiting.isEmpty(); open++) {
                admitted.add(waiting.removeFirst());
            }
        }
        admitted.forEach(Runnable::run);
    }
}
