package com.stagecast.relay.recorder.assembly;

import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins the sources of one grant, so that the file has each moment once. Brokers that lose each other may each air another source, and the
 * order of the frames is then not that of time. Where two overlap, the one that goes on for longer is kept, and the other fills its holes.
 */
final class Takeovers {
    /** Well over the time for which a broker that is cut off airs a source of its own. */
    private static final long HELD_FOR_NS = 5 * Timing.BROKER_LEASE_NS;
    /** That time's worth of the shortest frames. */
    private static final int MOST_HELD = 2000;
    /** A slow link makes frames look older, so two sources that overlap for less may have been heard in turn. */
    private static final long DATING_ERROR_NS = Timing.MAX_AGE_NS;

    private final Sink sink;
    private final Strays strays;
    private final Gaps gaps;
    /** The newest frames, in the order of time. */
    private final Deque<Item> held = new ArrayDeque<>();
    /** The newest source's frames, until it has got past those that are held. */
    private final List<Item> overlapping = new ArrayList<>();

    private Spans passedOfThisGrant = new Spans();
    private @Nullable Item seen;
    private @Nullable Item passed;
    private Kind kind = Kind.VOICE;
    private boolean leads;
    /** The latest time at which the newest source's timeline can have begun. */
    private long originNs;

    interface Sink {
        void onFrame(Frame frame) throws IOException;
    }

    /** How far a frame can stand in for another source's. */
    enum Kind {
        /** A stage, in pieces of format 2. Two mixers make the same sound, and date it alike. */
        MIX,
        VOICE,
        /** Its date cannot be compared. */
        UNDATED
    }

    record Item(Frame frame) {
        long middleNs() {
            return frame.captureNs() + frame.durationUs() * 500L;
        }

        boolean isSilent() {
            return Takeovers.isSilent(frame);
        }
    }

    Takeovers(Strays strays, Gaps gaps, Sink sink) {
        this.gaps = gaps;
        this.strays = strays;
        this.sink = sink;
    }

    static boolean isSilent(Frame frame) {
        return new FrameBuffer().set(frame).isSilent();
    }

    static boolean isSameSource(Frame one, Frame other) {
        return one.grant() == other.grant() && one.sequence() / Checkpoint.STEP == other.sequence() / Checkpoint.STEP;
    }

    /** Takes frames in the order of their numbers, each with how much too early its date may be. */
    void add(Frame frame, Kind ofFrame, long doubtNs) throws IOException {
        boolean isNext = seen != null && Mark.before(frame).equals(Mark.of(seen.frame));
        Item item = new Item(frame);
        boolean goesOn = seen != null && (isNext || isSameSource(seen.frame, frame));
        if (!goesOn && seen != null && seen.frame.grant() == frame.grant() && ofFrame != Kind.UNDATED) {
            merge(held, overlapping);
            leads = false;
            originNs = Long.MAX_VALUE;
        } else if (!goesOn) {
            flush();
            passedOfThisGrant = new Spans();
            leads = true;
        }
        originNs = Math.min(originNs, frame.captureNs() + doubtNs - 1000 * frame.mediaUs());
        seen = item;
        kind = ofFrame;
        if (leads) {
            held.add(item);
            while (held.size() > MOST_HELD || item.middleNs() - held.getFirst().middleNs() > HELD_FOR_NS) {
                pass(held.remove());
            }
        } else if (!passedOfThisGrant.contains(item.middleNs()) && !setsAside(item)) {
            overlapping.add(item);
            if (overlapping.size() == MOST_HELD || item.middleNs() >= endNs(held.getLast().frame)) {
                merge(overlapping, held);
                leads = true;
            }
        }
    }

    /** Passes on what it holds, as it must after the last frame. */
    void flush() throws IOException {
        merge(held, overlapping);
        while (!held.isEmpty()) {
            pass(held.remove());
        }
    }

    /** Whether the frame's place has been passed, and it is silence or can be put there by another run. */
    private boolean setsAside(Item item) {
        boolean isAside = passed != null
                && passed.frame.grant() == item.frame.grant()
                && item.middleNs() < passed.middleNs()
                && ((kind == Kind.MIX && item.isSilent()) || strays.offer(item));
        if (isAside && !item.isSilent()) {
            addTime(item, passedOfThisGrant);
        }
        return isAside;
    }

    /** Silence never takes the place of sound, since a mixer that is cut off hears nobody. */
    private void merge(Collection<Item> kept, Collection<Item> filling) {
        if (overlapping.isEmpty()) {
            return;
        }
        boolean isBrief = kind == Kind.VOICE
                && held.getLast().middleNs() - overlapping.getFirst().middleNs() < DATING_ERROR_NS;
        if (isBrief) {
            filling.removeIf(item -> kept.stream().anyMatch(other -> isCopy(item, other)));
            dropSureRepeats();
        } else {
            Spans sound = timesOf(filling.stream().filter(item -> !item.isSilent()));
            kept.removeIf(item -> item.isSilent() && sound.contains(item.middleNs()));
            Spans taken = timesOf(kept.stream());
            filling.removeIf(item -> taken.contains(item.middleNs()));
        }
        List<Item> earlier = List.copyOf(held);
        held.clear();
        for (Item item : earlier) {
            while (!overlapping.isEmpty() && overlapping.getFirst().middleNs() < item.middleNs() && !isBrief) {
                held.add(overlapping.removeFirst());
            }
            held.add(item);
        }
        held.addAll(overlapping);
        overlapping.clear();
    }

    /**
     * A source may begin with a backlog. Listeners leave out what they have heard of that, and so does the file, if the dates prove it. Two
     * applications are two microphones, so neither repeats the other.
     */
    private void dropSureRepeats() {
        List<Item> alike = held.stream()
                .filter(item ->
                        overlapping.isEmpty() || !gaps.areOfTwoApplications(item.frame, overlapping.getFirst().frame))
                .toList();
        Spans any = timesOf(alike.stream());
        Spans sound = timesOf(alike.stream().filter(item -> !item.isSilent()));
        overlapping.removeIf(item -> {
            Spans taken = item.isSilent() ? any : sound;
            long doubtNs = Math.max(0, originNs + 1000 * item.frame.mediaUs() - item.frame.captureNs());
            return taken.contains(item.middleNs()) && taken.contains(item.middleNs() + doubtNs);
        });
    }

    private void pass(Item item) throws IOException {
        for (Item stray = strays.takeBefore(item); stray != null; stray = strays.takeBefore(item)) {
            passAlone(stray);
        }
        passAlone(item);
    }

    private void passAlone(Item item) throws IOException {
        Item last = passed;
        passed = item;
        addTime(item, passedOfThisGrant);
        boolean hasOwnTimeline = last != null
                && !isSameSource(last.frame, item.frame)
                && item.frame.mediaUs() != last.frame.mediaUs() + last.frame.durationUs();
        sink.onFrame(hasOwnTimeline ? item.frame.startingTake() : item.frame);
    }

    private static boolean isCopy(Item one, Item other) {
        return (one.frame.mediaUs() == other.frame.mediaUs()
                        || Math.abs(one.middleNs() - other.middleNs()) < one.frame.durationUs() * 500L)
                && Arrays.equals(one.frame.payload(), other.frame.payload());
    }

    private static Spans timesOf(Stream<Item> items) {
        Spans times = new Spans();
        items.forEach(item -> addTime(item, times));
        return times;
    }

    private static void addTime(Item item, Spans times) {
        times.add(item.frame.captureNs(), endNs(item.frame) + Timing.MS); // dates jitter a little
    }

    static long endNs(Frame frame) {
        return frame.captureNs() + frame.durationUs() * 1000L;
    }
}
