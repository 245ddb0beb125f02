package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Keeps the order and the fencing of frames from a listener to the one that restores its {@link Resumption}. The first
 * may have played on after that was saved, so the second also plays nothing that was captured before it began.
 */
final class Succession {
    private long earliestCaptureNs = Long.MIN_VALUE;
    private long grant;
    private long sequence;
    private long epochA;
    private long epochB;
    private Fences inherited = Fences.NONE;

    /** An earlier listener of this application may have played until now. */
    void begin(long nowNs) {
        earliestCaptureNs = nowNs + Timing.WALL_SKEW_NS; // by which a frame can look too young
    }

    /** Only for fences of this very room, and not those of an earlier one with its name. */
    void inherit(Fences fences) {
        inherited = fences;
        grant = fences.played().grant();
        sequence = fences.played().sequence();
        epochA = fences.epochA();
        epochB = fences.epochB();
    }

    /** Takes the frames in their order, and says whether to play each. */
    boolean admit(Frame frame) {
        boolean inLaneA = frame.lane() == Lane.A;
        if (frame.captureNs() < earliestCaptureNs
                || !frame.isAfter(inherited.played().grant(), inherited.played().sequence())
                || frame.brokerEpoch() < (inLaneA ? inherited.epochA() : inherited.epochB())) {
            return false;
        }
        earliestCaptureNs = Long.MIN_VALUE; // those that follow are later, however loosely they are dated
        grant = frame.grant();
        sequence = frame.sequence();
        epochA = inLaneA ? Math.max(epochA, frame.brokerEpoch()) : epochA;
        epochB = inLaneA ? epochB : Math.max(epochB, frame.brokerEpoch());
        return true;
    }

    Fences fences() {
        return new Fences(new Mark(grant, sequence), epochA, epochB);
    }
}
