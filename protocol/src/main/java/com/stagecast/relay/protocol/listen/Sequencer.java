package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameHead;
import com.stagecast.relay.protocol.wire.Lane;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Puts copies of a room's frames, from any number of paths, into one strictly rising order. A frame behind a hole waits
 * for a bounded time. The mark and the fences only rise: no silence, however long, lets an old sender back in.
 */
public final class Sequencer {
    /** 400 ms of the shortest Opus packets is 160 frames. */
    public static final int MAX_WAITING = 256;

    private final List<Waiting> waiting = new ArrayList<>(1); // in order
    private final Replays replays = new Replays();
    private boolean afterReplay;
    private long markGrant;
    private long markSequence;
    private @Nullable Mark mark; // the same, made only when it is asked for
    private long epochA;
    private long epochB;
    private boolean expectsStart;

    /** What became of an offered frame. */
    public enum Verdict {
        TAKEN,
        /** It is here already, or its turn has passed. */
        COPY,
        /** Its speaker or its broker has a successor. */
        FENCED
    }

    private record Waiting(Frame frame, Mark place, Mark previous, long untilNs) {}

    /** Takes a frame that is to wait for {@code previous} until the given time. Poll until null afterwards. */
    public Verdict offer(Frame frame, Mark previous, long untilNs) {
        return offer(frame, Mark.of(frame), previous, untilNs);
    }

    /** The same, for a caller that has made the frame's mark already. */
    public Verdict offer(Frame frame, Mark place, Mark previous, long untilNs) {
        if (!admit(frame)) {
            return Verdict.FENCED;
        }
        int at = waiting.size();
        while (at > 0 && waiting.get(at - 1).place.isAfter(place)) {
            at--;
        }
        if (!place.isAfter(at == 0 ? mark() : waiting.get(at - 1).place)) {
            if (at > 0
                    && mark().isAfter(previous)
                    && waiting.get(at - 1).previous.isAfter(mark())) {
                waiting.set(at - 1, new Waiting(frame, place, previous, untilNs)); // its sender gave up on the hole
            }
            return Verdict.COPY;
        }
        waiting.add(at, new Waiting(frame, place, previous, untilNs));
        return Verdict.TAKEN;
    }

    /**
     * Settles a frame that need not wait for the one spoken before it, and keeps nothing. If it is taken, its turn has
     * come. Null means that it must be offered.
     */
    public @Nullable Verdict pass(FrameHead frame) {
        boolean followsHole = !frame.startsTake() && frame.isAfter(markGrant, markSequence + 1);
        if (followsHole || afterReplay || !waiting.isEmpty()) {
            return null;
        }
        if (!admit(frame)) {
            return Verdict.FENCED;
        }
        if (!frame.isAfter(markGrant, markSequence)) {
            return Verdict.COPY;
        }
        moveMark(frame);
        return afterReplay ? Verdict.COPY : Verdict.TAKEN;
    }

    /** Nothing is on its way, so a first frame that follows a hole has overtaken the real first, and waits as any other. */
    public void expectStart() {
        expectsStart = true;
    }

    /** Whether a waiting frame's turn has come. */
    public boolean isReady(long nowNs) {
        return !waiting.isEmpty()
                && (!waiting.get(0).previous.isAfter(mark())
                        || (mark().equals(Mark.NONE) && !expectsStart)
                        || waiting.size() > MAX_WAITING
                        || nowNs >= dueNs());
    }

    /** The next frame whose turn has come, or null. */
    public @Nullable Frame poll(long nowNs) {
        while (isReady(nowNs)) {
            Waiting next = waiting.remove(0);
            if (!isFenced(next.frame)) {
                Frame frame = afterReplay ? next.frame.startingTake() : next.frame;
                moveMark(frame);
                mark = next.place;
                if (!afterReplay) {
                    return frame;
                }
            }
        }
        return null;
    }

    /** When the first hole is given up, or {@code Long.MAX_VALUE} if nothing waits. */
    public long dueNs() {
        long dueNs = Long.MAX_VALUE;
        for (int i = 0; i < waiting.size(); i++) {
            dueNs = Math.min(dueNs, waiting.get(i).untilNs);
        }
        return dueNs;
    }

    /** The last frame that was let through. */
    public Mark mark() {
        if (mark == null) {
            mark = new Mark(markGrant, markSequence);
        }
        return mark;
    }

    /** Whether a later frame of the same grant has been let through. */
    public boolean hasPassed(FrameHead frame) {
        return frame.grant() == markGrant && frame.sequence() < markSequence;
    }

    /** The frame behind the last hole, or null if nothing waits. */
    public @Nullable Mark behindLastHole() {
        for (int i = waiting.size() - 1; i >= 0; i--) {
            if (i == 0 || waiting.get(i).previous.isAfter(waiting.get(i - 1).place)) {
                return waiting.get(i).place;
            }
        }
        return null;
    }

    /** Drops the frames that wait. Copies of them are welcome afterwards. */
    public void dropWaiting() {
        waiting.clear();
    }

    private void moveMark(FrameHead frame) {
        markGrant = frame.grant();
        markSequence = frame.sequence();
        mark = null;
        afterReplay = !replays.admit(frame);
    }

    /** Says whether a frame is unfenced, and if so lets it fence its broker's predecessors. */
    private boolean admit(FrameHead frame) {
        if (isFenced(frame)) {
            return false;
        }
        if (frame.lane() == Lane.A) {
            epochA = frame.brokerEpoch();
        } else {
            epochB = frame.brokerEpoch();
        }
        return true;
    }

    private boolean isFenced(FrameHead frame) {
        return frame.grant() < markGrant || frame.brokerEpoch() < (frame.lane() == Lane.A ? epochA : epochB);
    }
}
