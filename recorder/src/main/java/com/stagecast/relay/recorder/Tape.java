package com.stagecast.relay.recorder;

import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.media.recording.AirReport;
import com.stagecast.relay.media.recording.Point;
import com.stagecast.relay.media.stream.Complaint;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.StuckMark;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.recorder.piece.Note;
import com.stagecast.relay.recorder.spool.Spool;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** Notes one recording's frames and messages in the spool, with who has the floor and the reports that prove whether it has them all. */
final class Tape {
    /** The most by which two paths may date one moment differently. */
    private static final long DATING_ERROR_NS = Timing.MAX_AGE_NS;

    /** More than a room has senders at once. */
    private static final int MOST_NAMED = 64;

    private final Spool spool;
    private final Writer note = new Writer();
    private final Writer clockNote = new Writer();
    private final SeenFrames seen = new SeenFrames();
    private final SequencedSet<MessageSender> named = new LinkedHashSet<>();
    private final Line holders = new Line();
    private final Long2ObjectMap<Line> byTrack = new Long2ObjectOpenHashMap<>();

    /** The newest of each lane's own. */
    private final Map<Lane, AirReport> reports = new EnumMap<>(Lane.class);

    private TapeClock clock;
    private Recording recording;

    /** As it last was, if it has ended. */
    Room room;

    /** That of the last frame which came in time. It dates those that come before a new link knows its clock. */
    long usualAgeNs;

    private long notedGrant;
    private long clockNotedIn = -1;
    private long clockNotedAtMs;
    private long stopHeardAtMs;

    /** Frames that follow each other: those of all lone holders, or of one voice of a stage. */
    private final class Line {
        final Ages ages = new Ages(Tape.this::add);
        final StuckMark stuck = new StuckMark();
        Mark take = Mark.NONE;
        long takeCapturedNs;
        long grant;
        long highest;

        /** Two sources that each reach one broker are both on the lanes. Listeners hear the later, and the file must not have that time twice. */
        boolean isOfReplacedSource(FrameBuffer frame) {
            if (!frame.isAfter(take.grant(), take.sequence())) {
                return frame.captureNs() > takeCapturedNs + DATING_ERROR_NS;
            }
            if (frame.startsTake()) {
                take = Mark.of(frame);
                takeCapturedNs = frame.captureNs();
            }
            return false;
        }
    }

    Tape(Spool spool, TapeClock clock, Recording recording, Room room) {
        this.spool = spool;
        this.clock = clock;
        this.recording = recording;
        this.room = room;
        onRoom(room);
    }

    /** If the cluster's clock leaps ahead, this machine may have been suspended. Later notes then go by a new clock, which the assembly aligns anew. */
    void lookAtClock() {
        if (clock.look() && !recording.isStopped()) {
            noteClock();
            clock = clock.successor();
            clockNotedIn = -1;
        }
    }

    void onListed(Recording now) {
        stopHeardAtMs = now.stoppedAtMs() == recording.stoppedAtMs() ? stopHeardAtMs : clock.nowMs();
        recording = now;
    }

    /** Frames are noted as they come, late ones too. Only the assembly puts them in order, so none is given up for lost. */
    void onFrame(FrameBuffer frame, boolean isLive) {
        if (frame.isMix() || seen.has(frame.grant(), frame.sequence()) || isBrokenTrack(frame)) {
            return;
        }
        if (frame.recording() != recording.id()) {
            add(Note.writeUnflagged(note.clear(), frame, clock.capturedAtUs(frame)));
            return;
        }
        Line line = Track.is(frame.grant()) ? byTrack.computeIfAbsent(frame.grant(), _ -> new Line()) : holders;
        if (frame.isAfter(line.grant, line.highest)) {
            line.grant = frame.grant();
            line.highest = frame.sequence();
            if (isLive) {
                line.ages.onFrame(frame, Math.max(0, clock.nowMs() - clock.msOf(frame.captureNs())));
            }
        }
        if (line.isOfReplacedSource(frame) || add(Note.writeAudio(note.clear(), frame, clock.capturedAtUs(frame)))) {
            seen.add(frame.grant(), frame.sequence());
        }
    }

    /** Null unless a source that has stopped keeps this timely frame out. Listeners who never got that source hear it. */
    @Nullable
    Complaint complaintOf(FrameBuffer frame, long nowNs) {
        Line line = Track.is(frame.grant()) ? byTrack.get(frame.grant()) : holders;
        if (line == null || frame.isAfter(line.take.grant(), line.take.sequence())) {
            return null;
        }
        Mark mark = new Mark(line.grant, line.highest);
        return line.stuck.isToBeTold(mark, frame, nowNs) ? new Complaint(room.id(), mark, false) : null;
    }

    void onReport(AirReport report) {
        if (report.recording() != recording.id()) {
            return;
        }
        AirReport before = report.log() == 0 ? null : reports.get(report.lane());
        boolean isCopy = before != null
                && before.log() == report.log()
                && !report.isLast()
                && before.to().reaches(report.to());
        if (!isCopy && add(Note.writeReport(note.clear(), report, clock.msOf(report.atNs()))) && report.log() != 0) {
            reports.put(report.lane(), report);
        }
    }

    /** Whether both brokers have reported up to the stop, so that no witness need be waited for. */
    boolean hasBothEnds() {
        return reports.values().stream()
                        .filter(report -> report.to().equals(Point.END))
                        .count()
                == Lane.values().length;
    }

    void onRoom(Room now) {
        room = now;
        Floor floor = now.floor();
        if (floor.grant() != notedGrant
                && !floor.speaker().isEmpty()
                && add(Note.writeHolder(note.clear(), floor.grant(), floor.speaker()))) {
            notedGrant = floor.grant();
        }
    }

    void onHolder(long heldGrant, String speaker) {
        if (heldGrant != notedGrant) {
            add(Note.writeHolder(note.clear(), heldGrant, speaker));
        }
    }

    /**
     * The assembly drops copies, and what was sent before the start. The catalog dates a stop too early by the registry's distance, so
     * the time at which this tape heard of it is what ends the messages.
     */
    void onMessage(RoomMessage message) {
        if (recording.isStopped() && clock.msOf(message.sentNs() - Timing.WALL_SKEW_NS) > stopHeardAtMs) {
            return;
        }
        long capturedAtUs = message.hasCapture() ? Math.max(1, clock.usOf(message.captureNs())) : 0;
        add(Note.writeMessage(note.clear(), message, Math.max(0, clock.usOf(message.sentNs())), capturedAtUs));
    }

    void onSender(MessageSender sender) {
        if (!sender.participant().isEmpty() && !named.contains(sender) && add(Note.writeSender(note.clear(), sender))) {
            named.add(sender);
            if (named.size() > MOST_NAMED) {
                named.removeFirst();
            }
        }
    }

    void stop() {
        if (recording.isStopped()) {
            add(Note.writeStop(
                    note.clear(), recording.stoppedAtMs(), clock.of(recording.stoppedAtMs(), stopHeardAtMs)));
        }
    }

    /** Only a faulty bridge sends one, and no file could be made with it. */
    private static boolean isBrokenTrack(FrameBuffer frame) {
        try {
            var _ = Track.is(frame.grant()) ? Track.read(frame.toFrame()) : null;
            return false;
        } catch (MalformedException e) {
            return true;
        }
    }

    /** Each segment of the spool becomes a piece, and so must name the tape. It returns false if the spool has dropped the note. */
    private boolean add(Writer written) {
        if (clockNotedIn != spool.head() || clock.nowMs() - clockNotedAtMs >= Note.Clock.EVERY_MS) {
            noteClock();
        }
        return spool.add(recording, written);
    }

    private void noteClock() {
        long nowMs = clock.nowMs();
        if (spool.add(recording, Note.writeClock(clockNote.clear(), clock.id, nowMs, clock.aheadMs()))) {
            clockNotedIn = spool.head();
            clockNotedAtMs = nowMs;
        }
    }
}
