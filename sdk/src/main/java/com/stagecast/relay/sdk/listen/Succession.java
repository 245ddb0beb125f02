package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Keeps the order and the fencing of frames from a listener to the one that restores its {@link Resumption}. The first
 * may have played on after that was saved, so the second also plays nothing that was captured before it began. It also keeps
 * the fences between one listener's streams.
 */
final class Succession {
    private long earliestCaptureNs = Long.MIN_VALUE;
    private long begunNs = Long.MIN_VALUE;
    private long stageGrant;
    private long voiceCapturedNs;
    private long grant;
    private long sequence;
    private long epochA;
    private long epochB;
    private Fences inherited = Fences.NONE;

    /** An earlier listener of this application may have played until now. */
    void begin(long nowNs) {
        earliestCaptureNs = nowNs + Timing.WALL_SKEW_NS; // by which a frame can look too young
        begunNs = earliestCaptureNs;
    }

    /** Only for fences of this very room, and not those of an earlier one with its name. */
    void inherit(Fences fences) {
        inherited = fences;
        grant = fences.played().grant();
        sequence = fences.played().sequence();
        epochA = fences.epochA();
        epochB = fences.epochB();
    }

    /** Takes the frames of lone holders and of mixes in their order, and says whether to play each. */
    boolean admit(Frame frame) {
        // Two servers may disagree on whether this listener is to get a stage's mix.
        boolean repeatsVoices = frame.grant() == stageGrant && frame.captureNs() - voiceCapturedNs < Timing.MAX_AGE_NS;
        if (frame.captureNs() < earliestCaptureNs
                || !frame.isAfter(inherited.played().grant(), inherited.played().sequence())
                || frame.grant() < stageGrant
                || repeatsVoices
                || !admitBroker(frame)) {
            return false;
        }
        earliestCaptureNs = Long.MIN_VALUE; // those that follow are later, however loosely they are dated
        grant = frame.grant();
        sequence = frame.sequence();
        return true;
    }

    /** The same for a voice's frame, which was spoken while the stage held the floor under this grant. Voices never fence each other. */
    boolean admit(Frame frame, long floorGrant) {
        if (frame.captureNs() < begunNs || floorGrant < grant || !admitBroker(frame)) {
            return false;
        }
        stageGrant = Math.max(stageGrant, floorGrant);
        voiceCapturedNs = frame.captureNs();
        return true;
    }

    /** The highest under which a voice has been played, or 0. */
    long stageGrant() {
        return stageGrant;
    }

    Fences fences() {
        return new Fences(stageGrant > grant ? new Mark(stageGrant, 0) : new Mark(grant, sequence), epochA, epochB);
    }

    private boolean admitBroker(Frame frame) {
        boolean inLaneA = frame.lane() == Lane.A;
        if (frame.brokerEpoch() < (inLaneA ? epochA : epochB)) {
            return false;
        }
        epochA = inLaneA ? frame.brokerEpoch() : epochA;
        epochB = inLaneA ? epochB : frame.brokerEpoch();
        return true;
    }
}
