package com.stagecast.relay.recorder;

import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.recorder.piece.Note;
import com.stagecast.relay.recorder.spool.Spool;

/** Notes one room's frames in the spool, with who has the floor and for how long the feed has been alive. */
final class Tape {
    /** A feed that fails for less is not told from one that is slow. The sequence numbers show what it has lost. */
    private static final long LONGEST_BLINK_MS = 500;

    private static final long NOTE_WATCH_EVERY_MS = 400;
    /** The most by which two paths may date one moment differently. */
    private static final long DATING_ERROR_NS = Timing.MAX_AGE_NS;

    /** A broker repeats its word of shedding well within this. */
    private static final long SHED_FOR_NS = 250 * Timing.MS;

    private static final long NEVER = 0;

    private final Spool spool;
    private final Writer note = new Writer();
    private final long[] shedUntilNs = {Long.MIN_VALUE, Long.MIN_VALUE};
    Recording recording;
    /** As it last was, if it has ended. */
    Room room;

    private long notedGrant;
    private long watchedSinceMs = NEVER;
    private long watchedUntilMs;
    private Mark take = Mark.NONE;
    private long takeCapturedNs;
    private long grant;
    private long highest;
    /** Bit n is set if the frame n before the highest is noted. */
    private long seen;

    Tape(Spool spool, Recording recording, Room room) {
        this.spool = spool;
        this.recording = recording;
        this.room = room;
        onRoom(room);
    }

    /** Frames are noted as they come, late ones too. Only the assembly puts them in order, so none is given up for lost. */
    void onFrame(FrameBuffer frame, long capturedAtUs) {
        if (!isOfReplacedSource(frame) && !isSecondCopy(frame)) {
            add(Note.writeAudio(note.clear(), frame, capturedAtUs));
        }
    }

    /** It is noted even as a second copy, so that it also shows what the spool has lost before it. */
    void onLastFrame(FrameBuffer frame, long capturedAtUs) {
        if (capturedAtUs >= 1000 * recording.startedAtMs() && !isOfReplacedSource(frame)) {
            add(Note.writeAudio(note.clear(), frame, capturedAtUs));
        }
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

    void onAlive(long nowMs) {
        if (watchedSinceMs == NEVER || nowMs - watchedUntilMs > LONGEST_BLINK_MS) {
            noteWatch();
            watchedSinceMs = nowMs;
        }
        watchedUntilMs = nowMs;
        if (nowMs - watchedSinceMs >= NOTE_WATCH_EVERY_MS) {
            noteWatch();
        }
    }

    void onShed(Lane lane, long nowNs) {
        shedUntilNs[lane.ordinal()] = nowNs + SHED_FOR_NS;
    }

    /** Whether the lane may lack frames that its broker was sent. */
    boolean isShed(Lane lane, long nowNs) {
        return nowNs < shedUntilNs[lane.ordinal()];
    }

    /** However soon the feed is whole again, this moment is not vouched for. */
    void endWatch() {
        noteWatch();
        watchedSinceMs = NEVER;
    }

    void onClockSetBack(long byMs) {
        add(Note.writeSetback(note.clear(), byMs));
    }

    void noteWatch() {
        if (watchedSinceMs != NEVER && add(Note.writeWatch(note.clear(), watchedSinceMs, watchedUntilMs))) {
            watchedSinceMs = watchedUntilMs;
        }
    }

    /** A time in which anything was dropped does not count as watched. */
    private boolean add(Writer written) {
        boolean isKept = spool.add(recording, written);
        watchedSinceMs = isKept ? watchedSinceMs : NEVER;
        return isKept;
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

    /** It only saves space, so it says no when in doubt. */
    private boolean isSecondCopy(FrameBuffer frame) {
        if (frame.isAfter(grant, highest)) {
            long ahead = frame.grant() == grant ? frame.sequence() - highest : Long.SIZE;
            seen = (ahead < Long.SIZE ? seen << ahead : 0) | 1;
            grant = frame.grant();
            highest = frame.sequence();
            return false;
        }
        long behind = highest - frame.sequence();
        long bit = frame.grant() == grant && behind < Long.SIZE ? 1L << behind : 0;
        boolean isSeen = (seen & bit) != 0;
        seen |= bit;
        return isSeen;
    }
}
