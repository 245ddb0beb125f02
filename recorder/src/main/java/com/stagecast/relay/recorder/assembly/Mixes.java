package com.stagecast.relay.recorder.assembly;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Pieces of format 2 have a stage's mix in place of its voices. This makes the mixers take turns in a file as they did on air. A mix is dated by its oldest voice, so its dates swing by as much as a
 * voice is late. The times at which it was mixed do not, and only those show where two mixers overlap.
 */
final class Mixes {
    /** Dates that improve are followed at this fraction of the time that passes, so a few wrong ones move nothing. */
    private static final int CATCH_UP_DIVISOR = 20;

    private @Nullable Frame dated;
    /** How long after its date that frame was mixed. */
    private long lagNs;

    /** The first of the mixer that the file ends with. */
    private @Nullable Frame written;

    /** Takes frames in the order of their numbers, and dates each by when it was mixed. */
    Frame asMixed(Frame frame) {
        if (dated != null && Takeovers.isSameSource(dated, frame)) {
            long stepNs = 1000 * (frame.mediaUs() - dated.mediaUs());
            long byMediaNs = dated.captureNs() + stepNs - frame.captureNs();
            lagNs = byMediaNs < -Timing.MAX_AGE_NS || stepNs < 0
                    ? 0
                    : byMediaNs - Math.clamp(byMediaNs, -stepNs / CATCH_UP_DIVISOR, stepNs / Timing.DRIFT_DIVISOR);
        } else if (dated == null || dated.grant() != frame.grant() || Takeovers.isSilent(frame)) {
            lagNs = 0; // a mixer begins with silence, which has no voice to date it
        } else { // or it goes on from where the other has left off
            lagNs = Math.clamp(Takeovers.endNs(dated) - frame.captureNs(), 0, Math.max(0, lagNs));
        }
        lagNs = Math.min(lagNs, Timing.MAX_AGE_NS);
        dated = Timeline.shifted(frame, lagNs);
        return dated;
    }

    /** The frame as it is to follow a file that ends at this time, or null if it is a mixer's first silence and there is no time for it. */
    @Nullable
    Frame fitted(Frame frame, long fileEndNs) {
        if (written != null && Takeovers.isSameSource(written, frame)) {
            return frame;
        }
        if (fileEndNs >= Takeovers.endNs(frame) && Takeovers.isSilent(frame)) {
            return null;
        }
        written = frame;
        return frame.startingTake();
    }
}
