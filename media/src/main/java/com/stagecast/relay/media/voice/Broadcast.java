package com.stagecast.relay.media.voice;

import com.stagecast.relay.protocol.listen.AudioHead;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Decides what a room's listeners are sent, and when. Every datagram promises when the next will come, and a beacon
 * keeps the promise if no frame does. So a listener can tell a silent speaker from a silent server within one frame.
 */
final class Broadcast {
    private static final long USUAL_FRAME_NS = 20 * Timing.MS;
    private static final long LONGEST_FRAME_NS = 120 * Timing.MS;

    /** How late a frame may come from upstream before a beacon goes in its place. */
    private static final long GRACE_NS = 15 * Timing.MS;

    /** After this much silence, standbys send the next frame too. */
    private static final long ONSET_AFTER_NS = 60 * Timing.MS;

    /** After this much, beacons slow down. It is later, so that each standby is already on guard by then. */
    private static final long LULL_AFTER_NS = ONSET_AFTER_NS + 40 * Timing.MS;

    private static final long LULL_BEACON_NS = 200 * Timing.MS;
    private static final long FEED_CHECK_NS = 4 * Timing.MS;

    /** A feed that has just failed may be losing most of its datagrams, and would pass for a silent speaker. */
    private static final long FEED_SUSPECT_NS = 300 * Timing.MS;

    /**
     * What a nearly full server adds to its promise. It outlasts the moment in which a lost neighbour's listeners arrive,
     * or its own would ask for cover too.
     */
    private static final long TIGHT_MARGIN_NS = 20 * Timing.MS;

    /** The margin ends here. With a near listener's slack and round trip, this makes a gap of 160 ms. */
    private static final long TIGHT_PROMISE_NS = 115 * Timing.MS;

    /** A server that is behind skips frames of this age if they overflow a datagram, and did in the last turn too. */
    private static final long LATE_NS = 120 * Timing.MS;

    /** The same in the first turn, since one stall is made up in the next. Near listeners can still play these. */
    private static final long STALE_NS = 260 * Timing.MS;

    private static final int REPEATED_FRAMES = 6;
    private static final int FRAME_HEADER_BYTES = 32;

    final Backlog backlog = new Backlog();
    final byte[] roomKey;

    SpeakerState speaker = SpeakerState.UNKNOWN;

    private final FanOut fanOut;
    private final Bundling bundling;
    private final Stagger stagger;
    private final List<Wave> waves = new ArrayList<>();
    private long frameNs = USUAL_FRAME_NS;
    private long frameDueNs;
    private long heldNs;
    private boolean feedAlive;
    private boolean feedHeard;

    /** Set by a tick, so that a server that wakes from a pause to a socket full of frames sees no silence in it. */
    private boolean onGuard = true;

    private long feedSuspectUntilNs;

    Broadcast(FanOut fanOut, Bundling bundling, Random random) {
        this.fanOut = fanOut;
        this.bundling = bundling;
        roomKey = Keys.random(random, Keys.BYTES);
        stagger = new Stagger(random);
    }

    boolean isFeedAlive() {
        return feedAlive;
    }

    /** Puts a seat in a wave of the given kind, and takes it out of any other. */
    void place(RemoteSeat seat, Wave.Kind kind, long nowNs) {
        if (seat.wave != null && seat.wave.kind == kind) {
            return;
        }
        remove(seat);
        for (Wave wave : waves) {
            if (wave.kind == kind && wave.seats.size() < Wave.CAPACITY) {
                wave.add(seat);
                return;
            }
        }
        boolean plays = kind != Wave.Kind.STANDING_BY;
        Wave wave = new Wave(this, kind);
        wave.next = backlog.end();
        wave.dueNs = plays ? nowNs + promiseNs(nowNs) : Long.MAX_VALUE;
        wave.add(seat);
        waves.add(wave);
    }

    void remove(RemoteSeat seat) {
        Wave wave = seat.wave;
        if (wave != null) {
            wave.remove(seat);
            if (wave.seats.isEmpty()) {
                waves.remove(wave);
            }
        }
    }

    void onFrame(FrameBuffer frame, long nowNs) {
        boolean onset = onGuard;
        onGuard = false;
        frameNs = Math.clamp(frame.durationUs() * 1000L, USUAL_FRAME_NS, LONGEST_FRAME_NS);
        frameDueNs = nowNs + frameNs;
        feedAlive = true;
        speaker = SpeakerState.CONNECTED;
        backlog.add(frame, nowNs);
        int bundle = bundle();
        boolean hasTime = fanOut.isUpToDate(nowNs);
        for (int i = 0; i < waves.size(); i++) {
            Wave wave = waves.get(i);
            if (wave.kind == Wave.Kind.STANDING_BY) {
                if (onset) {
                    fanOut.enqueue(wave, nowNs);
                }
            } else if (backlog.end() - wave.next >= bundle) {
                fanOut.enqueue(wave, nowNs);
            } else {
                wave.dueNs = Math.min(wave.dueNs, nowNs + holdNs());
            }
        }
        if (hasTime && bundle > 1) {
            for (Wave early; (early = stagger.early(waves, backlog.end(), bundle)) != null; ) {
                fanOut.enqueue(early, nowNs);
            }
        }
    }

    /** Frames are waiting behind a hole, so this is no silence. */
    void onFramesHeld(long nowNs) {
        heldNs = nowNs;
    }

    /** Queues the waves whose promise falls due, and returns when to call again. */
    long onTick(boolean isFeedHeard, long nowNs) {
        feedSuspectUntilNs = feedHeard && !isFeedHeard ? nowNs + FEED_SUSPECT_NS : feedSuspectUntilNs;
        feedHeard = isFeedHeard;
        onGuard |= nowNs + FEED_CHECK_NS - frameDueNs >= ONSET_AFTER_NS;
        boolean isFeedAlive = isFeedHeard && (nowNs >= feedSuspectUntilNs || nowNs < frameDueNs + GRACE_NS);
        boolean news = isFeedAlive != feedAlive;
        feedAlive = isFeedAlive;
        backlog.expire(nowNs);
        long dueNs = nowNs + promiseNs(nowNs);
        for (int i = 0; i < waves.size(); i++) {
            Wave wave = waves.get(i);
            if (wave.dueNs <= nowNs || (news && wave.kind != Wave.Kind.STANDING_BY)) {
                fanOut.enqueue(wave, nowNs);
            } else {
                dueNs = Math.min(dueNs, wave.dueNs);
            }
        }
        // When speech breaks off, listeners must hear at once whether it was the speaker or the feed that stopped.
        return isLull(nowNs) ? dueNs : Math.min(dueNs, Math.max(frameDueNs + GRACE_NS, nowNs + FEED_CHECK_NS));
    }

    /** The latest time for the next {@link #onTick}, after a frame or a new seat. */
    long soonestDueNs(long nowNs) {
        return nowNs + GRACE_NS;
    }

    /** Sends a queued wave its frames, or a beacon. */
    void send(Wave wave, long nowNs) {
        if (wave.seats.isEmpty()) {
            return;
        }
        backlog.expire(nowNs);
        long end = backlog.end();
        if (wave.kind == Wave.Kind.STANDING_BY) {
            long newest = Math.max(backlog.start(), end - 1);
            writeHead(0, newest, true, nowNs);
            send(wave, newest, end);
            return;
        }
        long promiseNs = promiseNs(nowNs);
        wave.dueNs = nowNs + promiseNs;
        long from = Math.max(wave.next, backlog.start());
        boolean chained = true;
        long staleBeforeNs = nowNs - (wave.overflowed ? LATE_NS : STALE_NS);
        boolean late = from < end && backlog.get(from).captureNs() < staleBeforeNs && fanOut.isBehind(nowNs);
        int leftOut = fanOut.congestion.framesToLeaveOut(nowNs);
        if (late || (leftOut > 0 && from < end)) {
            // One datagram is all there is time or room for, and the newest frames can still be played.
            long kept = late ? firstWorthSending(from, end, staleBeforeNs) : Math.min(end - 1, from + leftOut);
            chained = kept == from;
            (late ? fanOut.skipped : fanOut.thinned).add((kept - from) * wave.seats.size());
            from = kept;
        } else if (wave.kind == Wave.Kind.REPEATING && !isLull(nowNs)) {
            from = Math.min(from, firstThatFits(Math.max(backlog.start(), from - REPEATED_FRAMES), end));
        }
        // A wave that has waited takes all that has piled up. Sending the rest apart would double a late server's work.
        writeHead(promiseNs, from, chained, nowNs);
        wave.next = send(wave, from, end);
        wave.overflowed = wave.next < end;
        if (wave.overflowed) {
            fanOut.enqueue(wave, nowNs);
        }
    }

    /**
     * Sends one seat what is kept after one mark and up to another, or else a beacon.
     *
     * @return how many datagrams that took
     */
    int catchUp(RemoteSeat seat, Mark after, Mark upTo, long nowNs) {
        backlog.expire(nowNs);
        Wave wave = seat.wave;
        long promiseNs = wave == null || wave.kind == Wave.Kind.STANDING_BY ? 0 : Math.max(1, wave.dueNs - nowNs);
        long to = backlog.after(upTo);
        long next = after.equals(Mark.NONE) ? to : Math.min(to, backlog.after(after));
        int datagrams = 0;
        do {
            // What came before the first kept frame, this server cannot send, and the listener is not to wait for.
            writeHead(promiseNs, next, next != backlog.start(), nowNs);
            next = fanOut.send(fanOut.only(seat), 1, roomKey, backlog, next, to);
            datagrams++;
        } while (next < to);
        return datagrams;
    }

    Mark newest() {
        return backlog.before(backlog.end());
    }

    private long send(Wave wave, long from, long to) {
        return fanOut.send(fanOut.all(wave), wave.seats.size(), roomKey, backlog, from, to);
    }

    /** If the frames from {@code from} on are chained, a listener waits for the one before them. */
    private void writeHead(long promiseNs, long from, boolean chained, long nowNs) {
        AudioHead.write(
                fanOut.startBody(),
                feedAlive,
                speaker,
                fanOut.isBusy(nowNs),
                promiseNs == 0 ? 0 : ms(Math.max(promiseNs + fanOut.lagNs(nowNs), leastPromiseNs())),
                ms(holdNs()),
                chained ? backlog.grantBefore(from) : Mark.NONE.grant(),
                chained ? backlog.sequenceBefore(from) : Mark.NONE.sequence());
    }

    /** Skips only frames that are stale and do not fit. What then overflows goes with the wave's next turn. */
    private long firstWorthSending(long from, long to, long staleBeforeNs) {
        long first = firstThatFits(from, to);
        while (first > from && backlog.get(first - 1).captureNs() >= staleBeforeNs) {
            first--;
        }
        return first;
    }

    /** The first of the frames up to {@code to} that fit one datagram together. The last one always does. */
    private long firstThatFits(long from, long to) {
        int bytes = 0;
        for (long index = to - 1; index >= from; index--) {
            bytes += backlog.get(index).payloadBytes() + FRAME_HEADER_BYTES;
            if (bytes > Frame.MAX_PAYLOAD_BYTES) {
                return Math.min(index + 1, to - 1);
            }
        }
        return from;
    }

    private int bundle() {
        long longestNs = Math.max(Bundling.MAX_FRAMES, bundling.frames()) * USUAL_FRAME_NS;
        return Math.clamp(longestNs / frameNs, 1, bundling.frames());
    }

    private long holdNs() {
        return bundle() == 1 ? 0 : (bundle() - 1) * frameNs + GRACE_NS;
    }

    private long promiseNs(long nowNs) {
        return isLull(nowNs) ? LULL_BEACON_NS : bundle() * frameNs + GRACE_NS;
    }

    private long leastPromiseNs() {
        long tightNs = Math.min(TIGHT_PROMISE_NS, bundling.frames() * USUAL_FRAME_NS + GRACE_NS + TIGHT_MARGIN_NS);
        return bundling.isTight() && bundling.frames() >= Bundling.MAX_FRAMES ? tightNs : 0;
    }

    private boolean isLull(long nowNs) {
        return nowNs - Math.max(frameDueNs, heldNs) >= LULL_AFTER_NS;
    }

    private static int ms(long ns) {
        return (int) Math.ceilDiv(ns, Timing.MS);
    }
}
