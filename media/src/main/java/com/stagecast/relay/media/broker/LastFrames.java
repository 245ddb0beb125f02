package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.media.stream.Account;
import com.stagecast.relay.media.stream.Testimony;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the newest frame of each recent take in one recorded room, and repeats it once the take has stopped. A loss shows only in the
 * number of a later frame, so a recorder could not otherwise tell a speaker's lost last words from silence.
 * It also names the take's speaker, since the catalog tells a recorder that has just started only of the newest grant.
 */
final class LastFrames {
    /** One at each roll call. A recorder that misses them all gets no account of that time. */
    private static final int REPEATS = 4;

    private static final long STOPPED_AFTER_NS = Timing.MAX_AGE_NS / 2;

    private final List<Last> takes = new ArrayList<>();
    private long knowsAllSinceNs = Long.MIN_VALUE;

    private static final class Last {
        final FrameBuffer frame = new FrameBuffer();
        String speaker = "";
        int repeats;
    }

    void onAdmitted(String speaker, FrameBuffer frame) {
        Last last = takeOf(frame);
        if (frame.sequence() >= last.frame.sequence()) {
            last.frame.set(frame);
            last.speaker = speaker;
            last.repeats = 0;
        }
    }

    List<Mark> newest() {
        return takes.stream().map(last -> Mark.of(last.frame)).toList();
    }

    /** Every frame that was captured since is of a take that it still keeps. */
    long knowsAllSinceNs() {
        return knowsAllSinceNs;
    }

    /** For each roll call, once the flows have been collected. */
    void repeat(long room, long newestGrant, long nowNs, List<? extends Testimony> hearers) {
        List.copyOf(takes).stream().filter(last -> last.repeats == REPEATS).forEach(this::forget);
        for (Last last : takes) {
            if (nowNs - last.frame.captureNs() >= STOPPED_AFTER_NS) {
                hearers.forEach(hearer -> hearer.onLastFrame(room, last.frame));
                last.repeats++;
            }
            // Afterwards, so that whoever has subscribed in time for the frame gets the name.
            if (last.repeats > 0 || last.frame.grant() != newestGrant) {
                hearers.forEach(hearer -> hearer.onHolder(room, last.frame.grant(), last.speaker));
            }
        }
    }

    /** No two sources share a step of the sequence. */
    private Last takeOf(FrameBuffer frame) {
        for (int i = takes.size() - 1; i >= 0; i--) {
            FrameBuffer newest = takes.get(i).frame;
            if (newest.grant() == frame.grant()
                    && newest.sequence() / Checkpoint.STEP == frame.sequence() / Checkpoint.STEP) {
                if (frame.startsTake() && frame.sequence() > newest.sequence() + 1) {
                    break;
                }
                return takes.get(i);
            }
        }
        if (takes.size() == Account.MOST_TAKES) {
            forget(takes.getFirst());
        }
        takes.add(new Last());
        return takes.getLast();
    }

    private void forget(Last last) {
        takes.remove(last);
        knowsAllSinceNs = Math.max(knowsAllSinceNs, last.frame.captureNs() + Timing.MAX_AGE_NS);
    }
}
