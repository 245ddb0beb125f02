package com.stagecast.relay.recorder.assembly;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.piece.Note;
import com.stagecast.relay.recorder.piece.Pieces;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Puts the notes of a recording's tapes, each of which has its own clock, on the clock of the one with the first frame. The frames that two
 * tapes have in common show how far their clocks are apart.
 */
final class Timeline {
    /** Tapes whose clocks kept this close to the cluster's have seen no step of it. */
    private static final long STEP_MS = 1000;

    /** A recorder that has just started may be told the time late. It has had a quick answer within this. */
    private static final long SETTLES_MS = 3000;

    private final Recording recording;
    private final LongUnaryOperator stepsNs;
    private final Map<Long, Tape> tapes = new LinkedHashMap<>();
    /** Those that have frames, in the order of their first. */
    private final List<Tape> placed = new ArrayList<>();

    private final NavigableMap<Mark, Copy> waiting = new TreeMap<>(Pieces.IN_ORDER);
    /** The least that each tape has noted for a frame. */
    private final Map<Mark, Map<Tape, Long>> agesMs = new HashMap<>();

    private long latestNs;

    private record Copy(Frame frame, Tape tape) {
        long atNs() {
            return frame.captureNs() + tape.shiftNs;
        }
    }

    private static final class Tape {

        Note.Clock clock = new Note.Clock(0, 0, 0, false);
        /** What is added to its times. */
        long shiftNs;
        /** Whether common frames link it to the first tape. Until then its shift is a guess. */
        boolean isLinked;
        /** 0 unless it ran until the stop. */
        long stopMs;

        /** By how much its clock was set too early, as its first looks at the cluster's showed. */
        long slowMs;

        long beganMs = Long.MAX_VALUE;

        void onClock(Note.Clock note) {
            clock = note.atMs() >= clock.atMs() ? note : clock;

            slowMs = note.atMs() < beganMs - SETTLES_MS ? 0 : slowMs;
            beganMs = Math.min(beganMs, note.atMs());
            if (note.atMs() <= beganMs + SETTLES_MS && note.aheadMs() <= STEP_MS) {
                slowMs = Math.max(slowMs, note.aheadMs());
            }
        }
    }

    /** @param stepsNs what is added to the times of a tape, by its id, for steps of the clocks before it began */
    Timeline(Recording recording, LongUnaryOperator stepsNs) {
        this.stepsNs = stepsNs;
        this.recording = recording;
    }

    /** Pieces come in the order of their lowest frames. Those of release 0.4.0 name no tape, and count as of one. */
    void addPiece(List<Note> notes) {
        Map<Tape, List<Frame>> frames = new LinkedHashMap<>();
        Tape tape = tapeOf(notes.stream()
                .flatMap(note -> note instanceof Note.Clock clock ? Stream.of(clock.tape()) : Stream.empty())
                .findFirst()
                .orElse(0L));
        for (Note note : notes) {
            switch (note) {
                case Note.Clock clock -> {
                    tape = tapeOf(clock.tape());
                    tape.onClock(clock);
                    tape.shiftNs = placed.contains(tape)
                            ? tape.shiftNs
                            : tape.slowMs * Timing.MS + stepsNs.applyAsLong(clock.tape());
                }
                case Note.Audio(Frame frame) ->
                    frames.computeIfAbsent(tape, _ -> new ArrayList<>()).add(frame);

                case Note.Stop(long stoppedAtMs, long atMs) ->
                    tape.stopMs = stoppedAtMs == recording.stoppedAtMs() ? atMs : 0;
                case Note.Age(Mark mark, long ms) ->
                    agesMs.computeIfAbsent(mark, _ -> new HashMap<>()).merge(tape, ms, Math::min);
                default -> {}
            }
        }
        frames.forEach(this::place);
    }

    /** What is added to a tape's times, as far as the pieces so far show. */
    long shiftNs(long tape) {
        return tapeOf(tape).shiftNs;
    }

    /** Removes the frames before a mark, and returns them in their order. */
    List<Frame> takeBefore(Mark mark) {
        Map<Mark, Copy> due = waiting.headMap(mark);
        List<Frame> frames = due.values().stream()
                .map(copy -> shifted(copy.frame(), copy.tape().shiftNs))
                .toList();
        due.clear();
        return frames;
    }

    /** By how much a frame's date may be too early. The worst tape counts, since the others may have been shifted to fit its dates. */
    long doubtNs(Frame frame) {
        Map<Tape, Long> ms = agesMs.get(Mark.of(frame));
        return ms == null ? Timing.MAX_AGE_NS : Math.min(Collections.max(ms.values()) * Timing.MS, Timing.MAX_AGE_NS);
    }

    /** Removes the frame's {@link Note.Age}s and returns the least, or 0 if it has none. */
    long takeAgeNs(Frame frame) {
        Map<Tape, Long> ms = agesMs.remove(Mark.of(frame));
        return ms == null ? 0 : Collections.min(ms.values()) * Timing.MS;
    }

    /** When the recording stopped. A slow link makes a tape date that a little late, and a tape that slept through it is far too early. */
    long stopMs() {
        Collection<Tape> witnesses = placed.isEmpty() ? tapes.values() : placed;
        long latestMs = stopsOf(witnesses).max().orElse(0);
        return stopsOf(witnesses)
                .filter(atMs -> atMs >= latestMs - STEP_MS)
                .min()
                .orElseGet(() -> recording.stoppedAtMs() + shiftOfClusterNs() / Timing.MS);
    }

    private static LongStream stopsOf(Collection<Tape> some) {
        return some.stream().filter(tape -> tape.stopMs != 0).mapToLong(tape -> tape.stopMs + tape.shiftNs / Timing.MS);
    }

    private Tape tapeOf(long id) {
        return tapes.computeIfAbsent(id, _ -> new Tape());
    }

    /** A tape follows only earlier ones, and does so at each piece, since two machines' clocks drift apart. */
    private void place(Tape tape, List<Frame> frames) {
        if (!placed.contains(tape)) {
            tape.shiftNs = placed.isEmpty() ? tape.shiftNs : tape.slowMs * Timing.MS + shiftOfClusterNs();
            long earlyNs = latestNs - (frames.getFirst().captureNs() + tape.shiftNs);
            boolean comesLast = waiting.isEmpty() || Mark.of(frames.getFirst()).isAfter(waiting.lastKey());
            tape.shiftNs += comesLast && earlyNs > STEP_MS * Timing.MS ? earlyNs : 0; // a step back that no tape saw
            tape.isLinked = placed.isEmpty();
            placed.add(tape);
        }
        List<Tape> earlier = placed.subList(0, placed.indexOf(tape));
        tape.isLinked |= follow(tape, frames, other -> other.isLinked && earlier.contains(other));
        if (!tape.isLinked) {
            follow(tape, frames, earlier::contains);
        }
        for (Frame frame : frames) {
            Copy copy = new Copy(frame, tape);
            Copy other = waiting.get(Mark.of(frame));
            if (other != null && tape.isLinked && !other.tape().isLinked) {
                other.tape().shiftNs += copy.atNs() - other.atNs();
                other.tape().isLinked = true;
            }
            if (other == null || isBetter(copy, other)) {
                waiting.put(Mark.of(frame), copy);
            }
            latestNs = Math.max(latestNs, frame.captureNs() + tape.shiftNs);
        }
    }

    /** A slow link can only make a frame look older. Between dates that agree, the earlier tape's counts. */
    private boolean isBetter(Copy copy, Copy other) {
        long laterNs = copy.atNs() - other.atNs();
        boolean differ = Math.abs(laterNs) > Timing.WALL_SKEW_NS && Math.abs(laterNs) < STEP_MS * Timing.MS;
        return differ ? laterNs > 0 : placed.indexOf(other.tape()) > placed.indexOf(copy.tape());
    }

    /** Shifts a tape by the frames that it has in common with some others, and says whether there were any. */
    private boolean follow(Tape tape, List<Frame> frames, Predicate<Tape> leads) {
        LongList apartNs = new LongArrayList();
        for (Frame frame : frames) {
            Copy other = waiting.get(Mark.of(frame));
            if (other != null && leads.test(other.tape())) {
                apartNs.add(other.atNs() - frame.captureNs());
            }
        }
        if (apartNs.isEmpty()) {
            return false;
        }
        apartNs.sort(null);
        tape.shiftNs = apartNs.getLong(apartNs.size() / 2);
        return true;
    }

    /** What is added to a time of the cluster's clock, as that was when a placed tape last looked. */
    private long shiftOfClusterNs() {
        return placed.stream()
                .max(Comparator.comparingLong(tape -> tape.clock.atMs() * Timing.MS + tape.shiftNs))
                .map(tape -> tape.shiftNs - tape.clock.aheadMs() * Timing.MS)
                .orElse(0L);
    }

    static Frame shifted(Frame frame, long byNs) {
        return new Frame(
                frame.grant(),
                frame.sequence(),
                frame.startsTake(),
                frame.mediaUs(),
                frame.durationUs(),
                frame.captureNs() + byNs,
                frame.lane(),
                frame.brokerEpoch(),
                frame.payload());
    }
}
