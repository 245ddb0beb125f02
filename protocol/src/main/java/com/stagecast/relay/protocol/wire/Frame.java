package com.stagecast.relay.protocol.wire;

import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.time.PeerClock;
import java.util.zip.Checksum;

/**
 * One packet of speech on its way to the listeners.
 *
 * @param grant the floor grant that it was spoken under; a room's grants only rise, also if the room is made again
 * @param sequence counts up by one within a take, and jumps forward when the speaker starts a new one
 * @param startsTake whether the sequence jumped here, so that nothing before it is missing
 * @param mediaUs where the audio starts on the take's own timeline, silences included
 * @param captureNs the earliest moment at which it can have been captured, on this machine's monotonic clock
 * @param lifeUs for how long after that it may be played: 400 ms, or less if its speaker is about to lose the floor
 * @param lane the lane that carried this copy
 * @param brokerEpoch the epoch under which that lane's broker held its slot; from a speaker, the {@linkplain Track#level(int) level}, or 0
 */
public record Frame(
        long grant,
        long sequence,
        boolean startsTake,
        long mediaUs,
        int durationUs,
        long captureNs,
        int lifeUs,
        Lane lane,
        long brokerEpoch,
        byte[] payload)
        implements FrameHead {

    /** Leaves room in one datagram for the longest headers of any hop. */
    public static final int MAX_PAYLOAD_BYTES = 1100;

    /** The longest that Opus allows. */
    public static final int MAX_DURATION_US = 120_000;

    /** Keeps sequences exact in languages whose numbers are doubles. */
    public static final long MAX_SEQUENCE = 1L << 53;

    public static final int FULL_LIFE_US = (int) (Timing.MAX_AGE_NS / 1000);

    /** A frame with its full life. */
    public Frame(
            long grant,
            long sequence,
            boolean startsTake,
            long mediaUs,
            int durationUs,
            long captureNs,
            Lane lane,
            long brokerEpoch,
            byte[] payload) {
        this(grant, sequence, startsTake, mediaUs, durationUs, captureNs, FULL_LIFE_US, lane, brokerEpoch, payload);
    }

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

    /** The bounds of the protocol, for whoever reads a frame from a peer. */
    public static void checkRead(long grant, long sequence, long mediaUs, int durationUs, int payloadBytes) {
        if ((sequence | mediaUs) < 0 || sequence > MAX_SEQUENCE) {
            throw new MalformedException("a frame's sequence or time is out of range");
        }
        int most = Track.is(grant) ? Track.MAX_BYTES : MAX_PAYLOAD_BYTES;
        if (durationUs <= 0 || durationUs > MAX_DURATION_US || payloadBytes > most) {
            throw new MalformedException("a frame lasts no time, or is too long or too large");
        }
    }

    /** This frame as a broker passes it on. */
    public Frame via(Lane brokerLane, long epoch) {
        return new Frame(
                grant, sequence, startsTake, mediaUs, durationUs, captureNs, lifeUs, brokerLane, epoch, payload);
    }

    public Frame withPayload(byte[] other) {
        return new Frame(grant, sequence, startsTake, mediaUs, durationUs, captureNs, lifeUs, lane, brokerEpoch, other);
    }

    /** This frame, saying that nothing before it is missing. */
    public Frame startingTake() {
        return new Frame(grant, sequence, true, mediaUs, durationUs, captureNs, lifeUs, lane, brokerEpoch, payload);
    }

    @Override
    public void addPayloadTo(Checksum sum) {
        sum.update(payload, 0, payload.length);
    }

    public void write(Writer out) {
        FrameBuffer.writeHead(this, out).bytes(payload);
    }

    /** See {@link FrameBuffer#read}. */
    public static Frame read(Reader in, PeerClock sender, long nowNs) {
        return FrameBuffer.readOnce(in, sender, nowNs);
    }
}
