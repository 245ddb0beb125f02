package com.stagecast.relay.recorder.assembly;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.piece.Note;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a recording may lack. Nothing is missing between two frames whose sequence numbers follow each other, whatever the recorders
 * went through meanwhile. Any other time must have been watched by a recorder.
 */
final class Gaps {
    /** A feed reads as alive for this long before a new subscription has surely reached the broker. */
    private static final long WATCH_BEGINS_MS = 500;
    /** A frame takes up to 400 ms to come, and a feed reads as alive for 600 ms after its brokers were lost. */
    private static final long WATCH_ENDS_MS = 1000;
    /** The time that the order to record may take to reach a recorder. */
    private static final long STARTS_WITHIN_MS = 1000;
    /** Holes that are closer are listed as one, which bounds the list. */
    private static final long ONE_HOLE_WITHIN_MS = 1000;

    private final Recording recording;
    private final Spans watched = new Spans();
    private final Spans unbroken = new Spans();
    private final List<RecordingIndex.Hole> holes = new ArrayList<>();
    private @Nullable Frame last;
    private long lengthMs;
    private long unbrokenSinceMs;
    private long setbackMs;

    /** A set of moments, in milliseconds from the recording's start. */
    private static final class Spans {
        final NavigableMap<Long, Long> endByStart = new TreeMap<>();

        void add(long fromMs, long toMs) {
            if (fromMs >= toMs) {
                return;
            }
            long start = fromMs;
            long end = toMs;
            for (var met = endByStart.floorEntry(end);
                    met != null && met.getValue() >= start;
                    met = endByStart.floorEntry(end)) {
                start = Math.min(start, met.getKey());
                end = Math.max(end, met.getValue());
                endByStart.remove(met.getKey());
            }
            endByStart.put(start, end);
        }
    }

    Gaps(Recording recording) {
        this.recording = recording;
        lengthMs = recording.stoppedAtMs() - recording.startedAtMs();
    }

    void onWatch(Note.Watch watch) {
        watched.add(watch.fromMs() - recording.startedAtMs(), watch.toMs() - recording.startedAtMs());
    }

    /** A time that came twice may have been watched only once. */
    void onSetback(Note.Setback setback) {
        setbackMs = Math.max(setbackMs, setback.byMs());
    }

    /** Frames come in their order, with those just after the stop. */
    void onFrame(Frame frame) {
        long atMs = timeOf(frame);
        if (recording.toEnd()) { // a room goes on for as long as the call to end it waits
            lengthMs = Math.max(lengthMs, atMs);
        }
        if (last != null && last.grant() == frame.grant() && last.sequence() + 1 == frame.sequence()) {
            last = frame;
            return;
        }
        endUnbroken();
        unbrokenSinceMs = atMs;
        // A recording that is started later may begin in the middle of a take.
        if (!Mark.before(frame).equals(Mark.NONE) && (last != null || recording.fromCreation())) {
            long fromMs = last == null ? 0 : timeOf(last) + last.durationUs() / 1000;
            // If a take's first frames are lost, the numbers do not say how many. Nor can more be missing than there
            // was time for.
            long skipped = last != null && last.grant() == frame.grant() ? frame.sequence() - last.sequence() - 1 : 1;
            long toMs = Math.min(atMs, lengthMs);
            addHole(fromMs, toMs, Math.clamp(Math.ceilDiv(1000 * (toMs - fromMs), frame.durationUs()), 1, skipped));
        }
        last = frame;
    }

    /** The frame is not Opus, so the file lacks it. */
    void onUnusable(Frame frame) {
        addHole(timeOf(frame), timeOf(frame) + frame.durationUs() / 1000, 1);
    }

    List<RecordingIndex.Hole> holes() {
        return holes;
    }

    List<RecordingIndex.Span> unwatched() {
        endUnbroken();
        Spans known = new Spans();
        unbroken.endByStart.forEach(known::add);
        watched.endByStart.forEach((fromMs, toMs) ->
                known.add(fromMs <= STARTS_WITHIN_MS ? 0 : fromMs + WATCH_BEGINS_MS, toMs - WATCH_ENDS_MS));
        known.add(lengthMs, Long.MAX_VALUE);
        List<RecordingIndex.Span> unknown = new ArrayList<>();
        long atMs = 0;
        for (Map.Entry<Long, Long> span : known.endByStart.entrySet()) {
            if (span.getKey() > atMs) {
                unknown.add(new RecordingIndex.Span(atMs, span.getKey()));
            }
            atMs = Math.max(atMs, span.getValue());
        }
        if (setbackMs > 0) {
            unknown.add(new RecordingIndex.Span(lengthMs, lengthMs + setbackMs));
        }
        return unknown;
    }

    private void endUnbroken() {
        if (last != null) {
            unbroken.add(unbrokenSinceMs, timeOf(last));
        }
    }

    private void addHole(long fromMs, long toMs, long frames) {
        if (fromMs >= lengthMs) {
            return;
        }
        RecordingIndex.Hole before =
                !holes.isEmpty() && fromMs - holes.getLast().endMs() < ONE_HOLE_WITHIN_MS
                        ? holes.removeLast()
                        : new RecordingIndex.Hole(fromMs, fromMs, 0);
        holes.add(new RecordingIndex.Hole(before.startMs(), Math.max(before.endMs(), toMs), before.frames() + frames));
    }

    private long timeOf(Frame frame) {
        return frame.captureNs() / Timing.MS - recording.startedAtMs();
    }
}
