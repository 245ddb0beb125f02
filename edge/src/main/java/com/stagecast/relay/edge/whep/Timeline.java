package com.stagecast.relay.edge.whep;

import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.protocol.listen.Mark;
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

    Mark mark() {
        return new Mark(grant, sequence);
    }

    boolean isBefore(Frame frame) {
        return frame.isAfter(grant, sequence) && !twins.hasPassed(frame);
    }

    /** Whether the speaker's clock places the frame. Otherwise it begins a take, which takes an estimate. */
    boolean isContinuedBy(Frame frame) {
        long mediaStepUs = frame.mediaUs() - mediaUs;
        return frame.grant() == grant
                && mediaStepUs > 0
                && holds(mediaStepUs, framesTo(frame))
                && (isFromOtherTwin(frame)
                        || (!frame.startsTake() && keepsTime(mediaStepUs, frame.captureNs() - captureNs)));
    }

    /** Both servers must give a twin's packet one timestamp, whichever twin each got it from. */
    private boolean isFromOtherTwin(Frame frame) {
        return frame.sequence() - sequence > Short.MAX_VALUE && twins.isContinuedBy(frame);
    }

    private long framesTo(Frame frame) {
        long frames = frame.sequence() - sequence;
        return isFromOtherTwin(frame) ? (short) frames : frames;
    }

    /** After a long outage too, or a server would come back with other timestamps than its standby's. */
    private static boolean holds(long mediaStepUs, long frames) {
        return frames <= Math.max(MAX_STEP, mediaStepUs / SHORTEST_PACKET_US);
    }

    private static boolean keepsTime(long mediaStepUs, long elapsedNs) {
        return Math.abs(mediaStepUs - elapsedNs / 1000) < MAX_SKEW_US;
    }

    Timeline then(Frame frame) {
        long elapsedUs = (frame.captureNs() - captureNs) / 1000;
        long mediaStepUs = frame.mediaUs() - mediaUs;
        long frames = framesTo(frame);
        boolean sameTake = isContinuedBy(frame);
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

    /** The further of the two, on the other's clock if they are in one take or this one has had no frame. */
    Timeline later(Timeline other) {
        boolean isBehind = grant == 0 || other.grant > grant || (other.grant == grant && other.sequence > sequence);
        return isBehind ? other : keepingTo(other);
    }

    /** The same frame, on the other's clock if it goes on from there. */
    Timeline keepingTo(Timeline other) {
        return goesOnFrom(other) ? onClockOf(other) : this;
    }

    /** Whether this is the other's frame, or a later one of the same take. */
    boolean goesOnFrom(Timeline other) {
        long mediaStepUs = mediaUs - other.mediaUs;
        long frames =
                mediaUs >= TwinProgress.START_US ? (short) (sequence - other.sequence) : sequence - other.sequence;
        return grant == other.grant
                && frames >= 0
                && Long.signum(mediaStepUs) == Long.signum(frames)
                && holds(mediaStepUs, frames)
                && keepsTime(mediaStepUs, captureNs - other.captureNs);
    }

    /** The same frame, placed by the speaker's clock from another of its take. */
    Timeline onClockOf(Timeline other) {
        long placeUs = other.positionUs + mediaUs - other.mediaUs;
        return new Timeline(grant, sequence, mediaUs, durationUs, captureNs, placeUs, step, afterSilence, twins);
    }

    int timestamp() {
        return (int) Opus.ticksOf(positionUs);
    }

    /** How far the timestamp is ahead of the speaker's clock. */
    int offset() {
        return timestamp() - (int) Opus.ticksOf(mediaUs % TwinProgress.START_US);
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
