package com.stagecast.relay.recorder;

import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.recorder.piece.Note;
import com.stagecast.relay.recorder.spool.Spool;

/** Notes one room's frames in the spool, with who has the floor and for how long the feed has been alive. */
final class Tape {
    /** A feed that fails for less is not told from one that is slow. The sequence numbers show what it has lost. */
    private static final long LONGEST_BLINK_MS = 500;

    private static final long NOTE_WATCH_EVERY_MS = 400;
    private static final long NEVER = 0;

    private final Spool spool;
    private final Writer note = new Writer();
    Recording recording;
    /** As it last was, if it has ended. */
    Room room;

    private long notedGrant;
    private long watchedSinceMs = NEVER;
    private long watchedUntilMs;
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
        if (!isSecondCopy(frame)) {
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
