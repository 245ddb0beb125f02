package com.stagecast.relay.edge.whep;

import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.protocol.listen.TwinProgress;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * Where the last frame stands on a room's one RTP clock. Within a take the clock follows the speaker's own, and across
 * takes and speakers it advances by the time that really passed, so a player sees a silence and never a restart.
 *
 * @param step how many packets on from the one before, so that a player can tell a loss from a silence
 * @param afterSilence whether it starts a talk spurt, which RTP marks
 * @param twins by which a server knows packets that the other has sent under lower sequences
 */
record Timeline(
        long grant,
        long sequence,
        long mediaUs,
        long durationUs,
        long captureNs,
        long positionUs,
        long step,
        boolean afterSilence,
        TwinProgress twins) {

    static final Timeline EMPTY = new Timeline(0, 0, 0, 0, 0, 0, 0, false, TwinProgress.NONE);

    static final int MAX_BYTES = 6 * 9 + TwinProgress.MAX_BYTES;

    private static final long MAX_STEP = 100;
    private static final long SHORTEST_PACKET_US = 2500;

    /** A source whose timestamps stray further than this from real time has restarted them. */
    private static final long MAX_SKEW_US = Timing.SECOND / 1000;

    /** Before any frame. The clock already runs, since two servers may each begin with another frame. */
    static Timeline startingAt(long nowNs) {
        return new Timeline(0, 0, 0, 0, nowNs - Timing.MAX_AGE_NS, 0, 0, false, TwinProgress.NONE);
    }

    boolean isBefore(Frame frame) {
        return frame.isAfter(grant, sequence) && !twins.hasPassed(frame);
    }

    Timeline then(Frame frame) {
        long elapsedUs = (frame.captureNs() - captureNs) / 1000;
        long mediaStepUs = frame.mediaUs() - mediaUs;
        long frames = frame.sequence() - sequence;
        // Both servers must give a twin's packet one timestamp, whichever twin each got it from.
        boolean fromOtherTwin = frames > Short.MAX_VALUE && twins.isContinuedBy(frame);
        frames = fromOtherTwin ? (short) frames : frames;
        // After a long outage too, or this server would come back with other timestamps than its standby's.
        boolean sameTake = frame.grant() == grant
                && (fromOtherTwin || !frame.startsTake())
                && frames <= Math.max(MAX_STEP, mediaStepUs / SHORTEST_PACKET_US)
                && mediaStepUs > 0
                && (fromOtherTwin || Math.abs(mediaStepUs - elapsedUs) < MAX_SKEW_US);
        boolean showsLoss = sameTake && frames <= MAX_STEP;
        long advanceUs = sameTake ? mediaStepUs : Math.max(durationUs, elapsedUs - elapsedUs % SHORTEST_PACKET_US);
        return new Timeline(
                frame.grant(),
                frame.sequence(),
                frame.mediaUs(),
                frame.durationUs(),
                frame.captureNs(),
                positionUs + advanceUs,
                showsLoss ? frames : 1,
                !showsLoss || advanceUs >= frames * durationUs + SHORTEST_PACKET_US,
                twins.then(frame));
    }

    /** Until it has a frame of its own, it takes the other's clock. */
    Timeline later(Timeline other) {
        return grant == 0 || other.grant > grant || (other.grant == grant && other.sequence > sequence) ? other : this;
    }

    int timestamp() {
        return (int) Opus.ticksOf(positionUs);
    }

    /** What the clock reads for sound that is captured at this time. */
    int timestampAt(long nowNs) {
        return (int) Opus.ticksOf(positionUs + (nowNs - captureNs) / 1000);
    }

    void write(Writer out, long nowNs) {
        out.varint(grant).varint(sequence).varint(mediaUs).varint(durationUs);
        out.varint(Math.max(0, nowNs - captureNs) / 1000).varint(positionUs);
        twins.write(out, nowNs);
    }

    static Timeline read(Reader in, long nowNs) {
        return new Timeline(
                in.varint(),
                in.varint(),
                in.varint(),
                in.varint(),
                nowNs - in.varint() * 1000,
                in.varint(),
                0,
                false,
                TwinProgress.read(in, nowNs));
    }
}
