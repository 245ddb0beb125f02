package com.stagecast.relay.recorder;

import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.recorder.piece.Note;
import java.util.List;
import java.util.function.Predicate;

/**
 * The times for which a tape has all that any listener can have heard. A speaker may reach only one broker, so a live lane proves that
 * only for itself, unless nobody may speak, or its broker vouches that it hears the floor's holder.
 */
final class Watches {
    /** A feed that fails for less is not told from one that is slow. The sequence numbers show what it has lost. */
    private static final long LONGEST_BLINK_MS = 500;

    private static final long NOTE_EVERY_MS = 400;
    /** A broker repeats its word of shedding well within this. */
    private static final long SHED_FOR_MS = 250;

    private static final long VOUCHED_FOR_MS = 3 * SpeakerState.ROLL_CALL_NS / 2 / Timing.MS;
    /** A broker that is cut off hears of no fence, and carries the former holder until its lease ends. */
    private static final long CARRIES_ON_MS = 2 * Timing.BROKER_LEASE_NS / Timing.MS;

    private static final long NEVER = 0;

    private final Predicate<Writer> keep;
    private final Writer note = new Writer();
    private final List<Feed> feeds = List.of(new Feed(Note.Lanes.A), new Feed(Note.Lanes.B));
    private final Watch ofBoth = new Watch(Note.Lanes.BOTH);
    private Floor floor = Floor.FREE;
    private boolean maySpeak;
    private boolean awaitsVouching;

    private final class Feed {
        final Watch watch;
        long wholeAtMs;
        long shedUntilMs;
        long vouchedUntilMs;

        Feed(Note.Lanes lane) {
            watch = new Watch(lane);
        }
    }

    private final class Watch {
        final Note.Lanes lanes;
        long sinceMs = NEVER;
        long untilMs;

        Watch(Note.Lanes lanes) {
            this.lanes = lanes;
        }

        void extend(long nowMs) {
            if (sinceMs == NEVER || nowMs - untilMs > LONGEST_BLINK_MS) {
                note();
                sinceMs = nowMs;
            }
            untilMs = nowMs;
            if (nowMs - sinceMs >= NOTE_EVERY_MS) {
                note();
            }
        }

        /** However soon it is extended again, this moment is not covered. */
        void end() {
            note();
            sinceMs = NEVER;
        }

        private void note() {
            if (sinceMs != NEVER && keep.test(Note.writeWatch(note.clear(), lanes, sinceMs, untilMs))) {
                sinceMs = untilMs;
            }
        }
    }

    /** {@code keep} takes a note, and says whether there was room for it. */
    Watches(Predicate<Writer> keep) {
        this.keep = keep;
    }

    /** {@code isOnAir} says whether anybody may speak now, as the former holder may under notice. */
    void onFloor(Floor now, boolean isOnAir, long nowMs) {
        maySpeak = isOnAir;
        if (now.equals(floor)) {
            return;
        }
        if (awaitsVouching || feeds.stream().allMatch(feed -> nowMs - feed.wholeAtMs < CARRIES_ON_MS)) {
            ofBoth.end();
        }
        floor = now;
        awaitsVouching = now.isHeldBy(now.speaker());
        if (awaitsVouching) { // the assembly takes more than this off the end of a watch
            feeds.forEach(feed -> feed.vouchedUntilMs = nowMs + VOUCHED_FOR_MS);
        }
    }

    void onVouched(Lane lane, long nowMs) {
        feeds.get(lane.ordinal()).vouchedUntilMs = nowMs + VOUCHED_FOR_MS;
        awaitsVouching = false;
    }

    void onShed(Lane lane, long nowMs) {
        feeds.get(lane.ordinal()).shedUntilMs = nowMs + SHED_FOR_MS;
    }

    /** A lane that has no broker carries nothing, so all of that is had. */
    void look(Predicate<Lane> isAlive, Predicate<Lane> hasNoBroker, long nowMs) {
        boolean coversBoth = false;
        boolean wouldCoverBoth = false;
        for (Lane lane : Lane.values()) {
            Feed feed = feeds.get(lane.ordinal());
            if (nowMs < feed.shedUntilMs) {
                feed.watch.end();
                continue;
            }
            boolean hasAll = !maySpeak || nowMs < feed.vouchedUntilMs;
            wouldCoverBoth |= hasAll;
            if (isAlive.test(lane)) {
                feed.wholeAtMs = nowMs;
                coversBoth |= hasAll;
                feed.watch.extend(nowMs);
            } else if (hasNoBroker.test(lane)) {
                feed.watch.extend(nowMs);
            }
        }
        if (coversBoth) {
            ofBoth.extend(nowMs);
        } else if (!wouldCoverBoth) {
            ofBoth.end();
        }
    }

    void end() {
        feeds.forEach(feed -> feed.watch.end());
        ofBoth.end();
    }

    /** A note was dropped, so the time since the last watch that was noted does not count. */
    void onLoss() {
        feeds.forEach(feed -> feed.watch.sinceMs = NEVER);
        ofBoth.sinceMs = NEVER;
    }
}
