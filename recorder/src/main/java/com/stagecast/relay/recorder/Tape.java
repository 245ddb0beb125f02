package com.stagecast.relay.recorder;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.media.stream.Complaint;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.StuckMark;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.recorder.piece.Note;
import com.stagecast.relay.recorder.spool.Spool;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Notes one room's frames in the spool, with who has the floor and what proves that it has them all. */
final class Tape {
    /** The most by which two paths may date one moment differently. */
    private static final long DATING_ERROR_NS = Timing.MAX_AGE_NS;

    /** After a pause or a cut, old words make the catalog look up to date. They have lapsed well within this. */
    private static final long OLD_WORDS_LAST_MS = 2000;

    private final Spool spool;
    private final Catalog catalog;
    private final Writer note = new Writer();
    private final Writer clockNote = new Writer();
    private final StuckMark stuck = new StuckMark();
    TapeClock clock;
    private final SeenFrames seen = new SeenFrames();
    final Watches watches = new Watches(this::add, seen);
    private final Ages ages = new Ages(this::add);
    private final List<BridgeWatch> bridges = List.of(new BridgeWatch(this::add), new BridgeWatch(this::add));
    /** What was captured earlier is not of this recording. */
    private final long startsAtUs;

    private Recording recording;
    /** As it last was, if it has ended. */
    Room room;
    /** That of the last frame which came in time. It dates those that come before a new link knows its clock. */
    long usualAgeNs;

    private long notedGrant;
    private long clockNotedIn = -1;
    private long clockNotedAtMs;
    private long stopHeardAtMs;
    private long lookedAtMs;
    private long inTouchSinceMs;
    private Mark take = Mark.NONE;
    private long takeCapturedNs;
    private long grant;
    private long highest;

    Tape(Spool spool, Catalog catalog, TapeClock clock, Recording recording, Room room) {
        this.spool = spool;
        this.catalog = catalog;
        this.clock = clock;
        this.recording = recording;
        this.room = room;
        startsAtUs = recording.fromCreation() ? 0 : 1000 * clock.of(recording.startedAtMs(), clock.nowMs());
        onRoom(room);
    }

    /** If the cluster's clock leaps ahead, this machine may have been suspended. Later notes then go by a new clock, which the assembly aligns anew. */
    void lookAtClock() {
        lookAtCatalog();
        if (clock.look() && !recording.isStopped()) {
            bridges.forEach(BridgeWatch::end);
            noteClock();
            clock = clock.successor();
            watches.doubtUntil(clock.nowMs());
            clockNotedIn = -1;
        }
    }

    void onListed(Recording now) {
        stopHeardAtMs = now.stoppedAtMs() == recording.stoppedAtMs() ? stopHeardAtMs : clock.nowMs();
        recording = now;
    }

    /** Frames are noted as they come, late ones too. Only the assembly puts them in order, so none is given up for lost. */
    void onFrame(FrameBuffer frame) {
        if (!seen.has(frame.grant(), frame.sequence())) {
            if (frame.isAfter(grant, highest)) {
                ages.onFrame(frame, Math.max(0, clock.nowMs() - clock.msOf(frame.captureNs())));
            }
            onLastFrame(frame);
        }
    }

    /** Null unless a source that has stopped keeps this timely frame out. Listeners who never got that source hear it. */
    @Nullable
    Complaint complaintOf(FrameBuffer frame, long nowNs) {
        if (frame.isAfter(take.grant(), take.sequence()) || !stuck.isToBeTold(new Mark(grant, highest), frame, nowNs)) {
            return null;
        }
        doubt();
        return new Complaint(room.id(), new Mark(grant, highest), false);
    }

    /** It is noted even as a second copy, so that it also shows what the spool has lost before it. */
    void onLastFrame(FrameBuffer frame) {
        if (!frame.startsTake() && !seen.hasAnyOf(frame.grant())) {
            watches.onTurnJoinedLate(Mark.before(frame), clock.capturedAtUs(frame) / 1000);
        }
        if (isOfReplacedSource(frame) || noteAudio(frame)) {
            seen.add(frame.grant(), frame.sequence());
        }
    }

    void onFed(Note.Bridge bridge) {
        if (bridge.oneOf() <= recording.recorders().size()) { // or else it would prove nothing
            bridges.get(bridge.lane().ordinal()).onFed(bridge, clock.nowMs());
        }
    }

    /** False if the spool has dropped it. */
    private boolean noteAudio(FrameBuffer frame) {
        if (frame.isAfter(grant, highest)) {
            grant = frame.grant();
            highest = frame.sequence();
        }
        long atUs = clock.capturedAtUs(frame);
        return atUs < startsAtUs || add(Note.writeAudio(note.clear(), frame, atUs));
    }

    /** The time that has yet to be noted does not count as watched. */
    private void doubt() {
        watches.doubtUntil(clock.nowMs());
        bridges.forEach(BridgeWatch::forget);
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

    void stop() {
        watches.look(clock);
        bridges.forEach(BridgeWatch::end);
        if (recording.isStopped()) {
            add(Note.writeStop(
                    note.clear(), recording.stoppedAtMs(), clock.of(recording.stoppedAtMs(), stopHeardAtMs)));
        }
    }

    /** Each segment of the spool becomes a piece, and so must name the tape. */
    private boolean add(Writer written) {
        if (clockNotedIn != spool.head() || clock.nowMs() - clockNotedAtMs >= Note.Clock.EVERY_MS) {
            noteClock();
        }
        boolean isKept = spool.add(recording, written);
        if (!isKept) {
            doubt();
        }
        return isKept;
    }

    private void lookAtCatalog() {
        long nowMs = clock.nowMs();
        if (!catalog.isInTouch() || nowMs - lookedAtMs > Note.Clock.EVERY_MS) {
            inTouchSinceMs = nowMs;
        }
        lookedAtMs = nowMs;
    }

    private void noteClock() {
        long nowMs = clock.nowMs();
        lookAtCatalog();
        boolean isRunning =
                !recording.isStopped() && catalog.isUpToDate() && nowMs - inTouchSinceMs >= OLD_WORDS_LAST_MS;
        if (spool.add(recording, Note.writeClock(clockNote.clear(), clock.id, nowMs, clock.aheadMs(), isRunning))) {
            clockNotedIn = spool.head();
            clockNotedAtMs = nowMs;
        }
    }

    /** Two sources that each reach one broker are both on the lanes. Listeners hear the later, and the file must not have that time twice. */
    private boolean isOfReplacedSource(FrameBuffer frame) {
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
