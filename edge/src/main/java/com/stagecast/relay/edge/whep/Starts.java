package com.stagecast.relay.edge.whep;

import com.stagecast.relay.protocol.wire.Frame;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;

/**
 * Where a cohort's other server has placed the first frames of takes that this one has not reached. No frame carries a time
 * that all servers read alike, so two that each placed a take by their own clock would stamp all of it differently.
 */
final class Starts {
    /** Far more than can begin within a frame's life. The oldest gives way. */
    private static final int CAPACITY = 8;

    private final Deque<Timeline> told = new ArrayDeque<>();

    void add(Timeline start) {
        if (told.size() == CAPACITY) {
            told.removeFirst();
        }
        told.add(start);
    }

    void forgetUpTo(Timeline reached) {
        told.removeIf(reached::goesOnFrom);
    }

    /** Places the frame that follows {@code last}. */
    Timeline place(Timeline last, Frame frame) {
        Timeline own = last.then(frame);
        forgetUpTo(last);
        if (told.isEmpty() || last.isContinuedBy(frame)) {
            return own;
        }
        return told.stream()
                .filter(start -> own.goesOnFrom(start) || start.goesOnFrom(own))
                .min(Comparator.comparingLong(start -> Math.abs(start.mediaUs() - own.mediaUs())))
                .map(own::onClockOf)
                .orElse(own);
    }
}
