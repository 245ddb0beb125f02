package com.stagecast.relay.drill.record;

import com.stagecast.relay.drill.programme.RoomPlan;
import com.stagecast.relay.drill.programme.Script;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;

/** Holds each frame that one listener plays against the promises that no fault excuses: bytes, order and age. */
final class FrameCheck {
    /** What {@link #check} returns for a frame that must not have been played at all. */
    static final int REJECTED = -1;

    private static final long NEARLY_LATE_NS = Timing.MAX_AGE_NS - 100 * Timing.MS;

    private final Tally tally;
    private final Script script;
    private final Reigns reigns;
    private long grant = -1;
    private long sequence;
    private int slot;

    /** Bit i says whether the slot that is i before {@code slot} was played. */
    private long recent;

    FrameCheck(Tally tally, RoomPlan room) {
        this.tally = tally;
        this.script = room.script();
        this.reigns = tally.reigns(room.number());
    }

    /** Returns the frame's slot, or {@link #REJECTED}. */
    int check(Frame frame, long nowNs, Who who) {
        int stamped = Stamp.slot(script, frame.grant(), frame.payload(), nowNs);
        if (stamped == Stamp.FORGED) {
            return reject(Key.WRONG_ROOM_OR_BYTES, frame, nowNs, who, "with bytes that were not sent there");
        }
        reigns.onPlayed(frame, nowNs, who.listener());
        long ageNs = nowNs - script.captureNs(stamped);
        if (ageNs > Timing.MAX_AGE_NS) {
            reject(Key.PLAYED_LATE, frame, nowNs, who, "%.1f ms after its capture".formatted(ageNs / 1e6));
        } else if (ageNs > NEARLY_LATE_NS) {
            tally.nearlyLate.recordValue(ageNs);
        }
        int ahead = stamped - slot;
        if (frame.grant() == grant && ahead <= 0 && -ahead < Long.SIZE && (recent >>> -ahead & 1) == 1) {
            return reject(Key.DUPLICATES, frame, nowNs, who, "a second time");
        }
        if (!frame.isAfter(grant, sequence) || (frame.grant() == grant && ahead <= 0)) {
            return reject(Key.OUT_OF_ORDER, frame, nowNs, who, "after frame %d of grant %d".formatted(sequence, grant));
        }
        recent = (frame.grant() == grant && ahead < Long.SIZE ? recent << ahead : 0) | 1;
        grant = frame.grant();
        sequence = frame.sequence();
        slot = stamped;
        return stamped;
    }

    private int reject(Key key, Frame frame, long nowNs, Who who, String how) {
        tally.count(key, nowNs, who + " played frame " + frame.sequence() + " of grant " + frame.grant() + " " + how);
        return REJECTED;
    }
}
