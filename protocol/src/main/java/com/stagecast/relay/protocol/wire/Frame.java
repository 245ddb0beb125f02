package com.stagecast.relay.protocol.wire;

import com.stagecast.relay.protocol.time.PeerClock;

/**
 * One packet of speech on its way to the listeners.
 *
 * @param grant the floor grant that it was spoken under; a room's grants only rise, also if the room is made again
 * @param sequence counts up by one within a take, and jumps forward when the speaker starts a new one
 * @param startsTake whether the sequence jumped here, so that nothing before it is missing
 * @param mediaUs where the audio starts on the take's own timeline, silences included
 * @param captureNs the earliest moment at which it can have been captured, on this machine's monotonic clock
 * @param lane the lane that carried this copy
 * @param brokerEpoch the epoch under which that lane's broker held its slot; 0 before a broker has admitted it
 */
public record Frame(
        long grant,
        long sequence,
        boolean startsTake,
        long mediaUs,
        int durationUs,
        long captureNs,
        Lane lane,
        long brokerEpoch,
        byte[] payload) {

    /** Leaves room in one datagram for the longest headers of any hop. */
    public static final int MAX_PAYLOAD_BYTES = 1100;

    /** The longest that Opus allows. */
    public static final int MAX_DURATION_US = 120_000;

    /** Keeps sequences exact in languages whose numbers are doubles. */
    public static final long MAX_SEQUENCE = 1L << 53;

    private static final int LANE_B = 1;
    private static final int STARTS_TAKE = 2;

    /** Refuses, by name, a packet that no frame can carry. Nothing is ever cut to fit. */
    public static void checkFits(byte[] payload, int durationUs) {
        if (payload.length > MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException("a packet of " + payload.length + " bytes is over the limit of "
                    + MAX_PAYLOAD_BYTES + "; use a lower bit rate or shorter packets");
        }
        if (durationUs <= 0 || durationUs > MAX_DURATION_US) {
            throw new IllegalArgumentException(
                    "a packet must last from 1 to " + MAX_DURATION_US + " microseconds, not " + durationUs);
        }
    }

    /** Whether this frame comes after the given place in the room's order. */
    public boolean isAfter(long otherGrant, long otherSequence) {
        return grant > otherGrant || (grant == otherGrant && sequence > otherSequence);
    }

    public boolean isTooOld(long nowNs) {
        return nowNs - captureNs >= Timing.MAX_AGE_NS;
    }

    /** This frame as a broker passes it on. */
    public Frame via(Lane brokerLane, long epoch) {
        return new Frame(grant, sequence, startsTake, mediaUs, durationUs, captureNs, brokerLane, epoch, payload);
    }

    public void write(Writer out) {
        out.u8((lane == Lane.B ? LANE_B : 0) | (startsTake ? STARTS_TAKE : 0))
                .varint(grant)
                .varint(sequence)
                .varint(mediaUs)
                .varint(durationUs)
                .varint(Math.max(0, captureNs / 1000))
                .varint(brokerEpoch)
                .bytes(payload);
    }

    /** Reads a frame and restates its capture time. While the sender's clock is unknown, the frame is too old. */
    public static Frame read(Reader in, PeerClock sender, long nowNs) {
        int flags = in.u8();
        Frame frame = new Frame(
                in.varint(),
                in.varint(),
                (flags & STARTS_TAKE) != 0,
                in.varint(),
                in.count(),
                sender.earliestLocalNs(in.varint(), nowNs),
                (flags & LANE_B) != 0 ? Lane.B : Lane.A,
                in.varint(),
                in.bytes());
        if (frame.payload.length > MAX_PAYLOAD_BYTES || frame.durationUs > MAX_DURATION_US) {
            throw new MalformedException("a frame is too large or too long");
        }
        return frame;
    }
}
