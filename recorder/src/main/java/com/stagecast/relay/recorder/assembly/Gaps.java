package com.stagecast.relay.recorder.assembly;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.media.recording.Point;
import com.stagecast.relay.media.recording.Run;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.piece.Pieces;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a recording lacks, by holding the numbers of its frames against those that were reported, and what it may lack, where the
 * reports break off. Times are in milliseconds from its start.
 */
final class Gaps {
    /** A last frame does not show that it was the last, so a break at the stop lasts this much longer. */
    private static final long PAST_THE_END_MS = 20;

    /** Holes that are closer are listed as one, which bounds the list. */
    private static final long ONE_HOLE_WITHIN_MS = 1000;

    /** Reports of a stop are dated no earlier than this before it. A restore takes longer. */
    private static final long ONE_STOP_WITHIN_MS = 3000;

    /** For a source of which no frame is here. */
    private static final int USUAL_FRAME_US = 20_000;

    private final Recording recording;
    private final Survey survey;
    private final NavigableMap<Mark, Source> sources = new TreeMap<>(Pieces.IN_ORDER);
    private final List<RecordingIndex.Hole> unusable = new ArrayList<>();
    private long lastMs;

    private static final class Source {
        final Mark id;
        final List<Held> held = new ArrayList<>();
        final List<Run> reported = new ArrayList<>();
        boolean isApplication;
        int frameUs = USUAL_FRAME_US;

        Source(Mark id) {
            this.id = id;
        }

        long msOf(long frames) {
            return Math.min(frames, Checkpoint.STEP) * frameUs / 1000;
        }
    }

    /** Frames of the file whose numbers follow each other. */
    private static final class Held {
        final long first;
        final boolean startsTake;
        final long mediaUs;
        final long fromMs;
        long last;
        long toMs;

        Held(Frame frame, long fromMs) {
            first = frame.sequence();
            startsTake = Mark.before(frame).equals(Mark.NONE);
            mediaUs = frame.mediaUs();
            this.fromMs = fromMs;
        }
    }

    Gaps(Recording recording, Survey survey) {
        this.recording = recording;
        this.survey = survey;
        for (Run run : survey.runs()) {
            Source source = sources.computeIfAbsent(run.source(), Source::new);
            source.reported.add(run);
            source.isApplication |= run.isApplication();
        }
    }

    /** Each source's frames come in their order. */
    void onFrame(Frame frame) {
        Source source = sourceOf(frame);
        long atMs = timeOf(frame.captureNs());
        if (source.held.isEmpty() || source.held.getLast().last + 1 != frame.sequence()) {
            source.held.add(new Held(frame, atMs));
        }
        source.frameUs = frame.durationUs();
        source.held.getLast().last = frame.sequence();
        source.held.getLast().toMs = atMs + source.msOf(1);
        lastMs = Math.max(lastMs, atMs + source.msOf(1));
    }

    /** The frame is not Opus, so the file lacks it. */
    void onUnusable(long captureNs, int durationUs) {
        unusable.add(new RecordingIndex.Hole(timeOf(captureNs), timeOf(captureNs) + durationUs / 1000, 1));
    }

    /** Whether neither frame's source is a backup of the other's. */
    boolean areOfTwoApplications(Frame one, Frame other) {
        return sourceOf(one).isApplication && sourceOf(other).isApplication;
    }

    private Source sourceOf(Frame frame) {
        return sources.computeIfAbsent(Run.sourceOf(frame.grant(), frame.sequence()), Source::new);
    }

    List<RecordingIndex.Hole> holes() {
        List<RecordingIndex.Hole> all = new ArrayList<>(unusable);
        sources.values().forEach(source -> all.addAll(holesIn(source)));
        all.sort(Comparator.comparingLong(RecordingIndex.Hole::startMs));
        List<RecordingIndex.Hole> holes = new ArrayList<>();
        for (RecordingIndex.Hole hole : all) {
            long startMs = Math.max(0, hole.startMs());
            RecordingIndex.Hole before =
                    !holes.isEmpty() && startMs - holes.getLast().endMs() < ONE_HOLE_WITHIN_MS
                            ? holes.removeLast()
                            : new RecordingIndex.Hole(startMs, startMs, 0);
            holes.add(new RecordingIndex.Hole(
                    before.startMs(), Math.max(before.endMs(), hole.endMs()), before.frames() + hole.frames()));
        }
        return holes;
    }

    /** @param start as for {@link ReportChain} */
    List<RecordingIndex.Span> unwatched(@Nullable Point start, long stopMs) {
        long endMs = Math.max(stopMs - recording.startedAtMs(), lastMs) + PAST_THE_END_MS;
        Spans watched = OldWatches.of(survey.oldWatches);
        Spans unknown = new Spans();
        for (Lane lane : Lane.values()) {
            List<ReportChain.Step> steps = survey.reportsOn(lane).stream()
                    .filter(step -> !isOfUndoneStop(step, stopMs))
                    .toList();
            for (ReportChain.Break gap : ReportChain.breaksIn(steps, start, endMs)) {
                long fromMs = Math.clamp(gap.fromMs(), 0, endMs - 1);
                watched.lacking(fromMs, Math.clamp(gap.toMs(), fromMs + 1, endMs))
                        .forEach((from, to) -> unspoken(from, to).forEach(unknown::add));
            }
        }
        unknown.add(endMs, endMs + survey.setbackMs); // a time that came twice may have been watched only once
        List<RecordingIndex.Span> spans = new ArrayList<>();
        unknown.forEach((fromMs, toMs) -> spans.add(new RecordingIndex.Span(fromMs, toMs)));
        return spans;
    }

    /** A restore can make a recording run again that had stopped. */
    private boolean isOfUndoneStop(ReportChain.Step step, long stopMs) {
        return step.report().to().equals(Point.END)
                && recording.startedAtMs() + step.toMs() < stopMs - ONE_STOP_WITHIN_MS;
    }

    /** A break in the reports hides nothing while a lone holder's numbers run on through it. */
    private Spans unspoken(long fromMs, long toMs) {
        Spans spoken = new Spans();
        for (Source source : sources.values()) {
            if (!Track.is(source.id.grant())
                    && source.held.stream().anyMatch(held -> held.fromMs < toMs && held.toMs > fromMs)) {
                Spans own = timesOf(
                        Stream.concat(Stream.of(source), standInsFor(source)),
                        Math.min(source.msOf(1), PAST_THE_END_MS) - 1);
                if (own.lacking(fromMs, toMs).length() == 0) {
                    return new Spans();
                }
                own.forEach(spoken::add);
            }
        }
        Spans rest = spoken.lacking(fromMs, toMs);
        return rest.length() > 0 ? rest : new Spans().lacking(fromMs, toMs);
    }

    private List<RecordingIndex.Hole> holesIn(Source source) {
        List<RecordingIndex.Hole> holes = new ArrayList<>();
        for (int i = 0; i <= source.held.size(); i++) {
            Held before = i == 0 ? null : source.held.get(i - 1);
            Held after = i == source.held.size() ? null : source.held.get(i);
            RecordingIndex.Hole hole = before != null && after != null && !after.startsTake
                    ? new RecordingIndex.Hole(before.toMs, after.fromMs, after.first - before.last - 1)
                    : reportedBetween(source, before, after);
            if (hole == null && before == null && after != null && !after.startsTake && !mayPrecedeTheStart(source)) {
                hole = lostStart(source, after);
            }
            if (hole != null) {
                holes.add(hole);
            }
        }
        Spans filled = holes.isEmpty() ? new Spans() : timesOf(standInsFor(source), 0);
        return holes.stream()
                .map(hole -> unfilled(hole, source, filled))
                .filter(hole -> hole.frames() > 0)
                .toList();
    }

    /**
     * The numbers may jump at the start of a take, and a broker that misses that start reports one run across it. Such a run is believed,
     * unless two others show the jump.
     */
    private RecordingIndex.@Nullable Hole reportedBetween(Source source, @Nullable Held before, @Nullable Held after) {
        long first = before == null ? 0 : before.last + 1;
        long end = after == null ? Long.MAX_VALUE : after.first;
        boolean isJump = after != null
                && after.startsTake
                && source.reported.stream().anyMatch(run -> run.last() + 1 == first)
                && source.reported.stream().anyMatch(run -> run.first() == end);
        Spans numbers = new Spans();
        long fromMs = Long.MAX_VALUE;
        long toMs = Long.MIN_VALUE;
        for (Run run : source.reported) {
            if (run.first() < end && run.last() >= first && (run.last() < end || !isJump || run.first() >= first)) {
                numbers.add(Math.max(run.first(), first), Math.min(run.last() + 1, end));
                fromMs = Math.min(fromMs, before != null && run.first() < first ? before.toMs : timeOf(run.fromNs()));
                toMs = Math.max(toMs, after != null && run.last() >= end ? after.fromMs : timeOf(run.toNs()));
            }
        }
        long frames = numbers.length();
        fromMs = before == null ? Math.min(fromMs, toMs - source.msOf(frames)) : fromMs;
        return frames == 0 ? null : new RecordingIndex.Hole(fromMs, toMs, frames);
    }

    /** A recording that is started later may begin in the middle of a take. If what came before was in it, the reports say so. */
    private boolean mayPrecedeTheStart(Source source) {
        long grant = source.id.grant();
        return !recording.fromCreation()
                && (Track.is(grant) || grant < recording.id())
                && (!source.reported.isEmpty()
                        || ofGrant(grant).findFirst().orElseThrow().equals(source));
    }

    /** Nobody has reported the take's first frames. They are taken to have filled its timeline, as far as there was time. */
    private RecordingIndex.Hole lostStart(Source source, Held first) {
        long sinceMs = (Track.is(source.id.grant())
                        ? ofGrant(source.id.grant())
                        : sources.headMap(source.id).values().stream())
                .flatMap(other -> other.held.stream())
                .filter(held -> held.fromMs < first.fromMs)
                .mapToLong(held -> held.toMs)
                .max()
                .orElse(0);
        long frames = Math.max(1, Math.min(first.mediaUs, 1000 * (first.fromMs - sinceMs)) / source.frameUs);
        return new RecordingIndex.Hole(first.fromMs - source.msOf(frames), first.fromMs, frames);
    }

    /** The file has each moment once, so it does not lack frames whose time a stand-in has filled. */
    private static RecordingIndex.Hole unfilled(RecordingIndex.Hole hole, Source source, Spans filled) {
        long toMs = Math.max(hole.endMs(), hole.startMs() + Math.max(1, source.msOf(1)));
        long emptyMs = filled.lacking(hole.startMs(), toMs).length();
        long frames = emptyMs == toMs - hole.startMs()
                ? hole.frames()
                : Math.min(hole.frames(), 1000 * emptyMs / source.frameUs);
        return new RecordingIndex.Hole(hole.startMs(), toMs, frames);
    }

    /** A backup says what its speaker's other sources say. Two applications are two microphones. */
    private Stream<Source> standInsFor(Source source) {
        return ofGrant(source.id.grant())
                .filter(other -> !other.equals(source) && !(other.isApplication && source.isApplication));
    }

    private Stream<Source> ofGrant(long grant) {
        return sources.subMap(new Mark(grant, 0), new Mark(grant + 1, 0)).values().stream();
    }

    private static Spans timesOf(Stream<Source> some, long slackMs) {
        Spans times = new Spans();
        some.flatMap(source -> source.held.stream()).forEach(held -> times.add(held.fromMs, held.toMs + slackMs));
        return times;
    }

    private long timeOf(long unixNs) {
        return unixNs / Timing.MS - recording.startedAtMs();
    }
}
