package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.time.PeerClock;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * Writes or reads the frames of one audio body, each as what sets it apart from the one before it. Nothing carries over
 * to the next body, so any datagram can be read by itself.
 *
 * <pre>flags | [step | [grant | sequence]] | [media] | [duration] | [epoch] | [life] | age | [length] | payload</pre>
 */
public final class FramePacker implements FrameReader {
    /** What a frame adds to a bundle beside its payload, unless it is the first or follows a jump. */
    public static final int USUAL_HEADER_BYTES = 6;

    private static final int LANE_B = 1;
    private static final int STARTS_TAKE = 2;
    private static final int LIFE = 4;
    private static final int STEP = 8;
    private static final int MEDIA = 16;
    private static final int DURATION = 32;
    private static final int EPOCH = 64;
    private static final int TO_THE_END = 128;
    private static final int USUAL_DURATION_US = 20_000;
    static final int AGE_UNIT_US = 250;

    private long stampUs;
    private long grant;
    private long sequence;
    private long mediaUs;
    private int durationUs;
    private long epoch;

    /** Starts a body, from its datagram's stamp and the {@link AudioHead#previous} of its head. */
    public FramePacker start(long newStampUs, long previousGrant, long previousSequence) {
        stampUs = newStampUs;
        grant = previousGrant;
        sequence = previousSequence;
        mediaUs = 0;
        durationUs = USUAL_DURATION_US;
        epoch = 1;
        return this;
    }

    /** Nothing follows a last. */
    public void write(FrameBuffer frame, boolean isLast, Writer out) {
        long difference = frame.sequence() - sequence;
        int step = frame.grant() == grant && difference == (byte) difference ? (int) difference : 0;
        int flags = (frame.lane() == Lane.B ? LANE_B : 0)
                | (frame.startsTake() ? STARTS_TAKE : 0)
                | (frame.lifeUs() < Frame.FULL_LIFE_US ? LIFE : 0)
                | (step != 1 ? STEP : 0)
                | (frame.mediaUs() != mediaUs + (long) step * durationUs ? MEDIA : 0)
                | (frame.durationUs() != durationUs ? DURATION : 0)
                | (frame.brokerEpoch() != epoch ? EPOCH : 0)
                | (isLast ? TO_THE_END : 0);
        grant = frame.grant();
        sequence = frame.sequence();
        mediaUs = frame.mediaUs();
        durationUs = frame.durationUs();
        epoch = frame.brokerEpoch();
        out.u8(flags);
        if (step != 1) {
            out.u8(step);
        }
        if (step == 0) {
            out.varint(grant).varint(sequence);
        }
        writeIf(flags & MEDIA, mediaUs, out);
        writeIf(flags & DURATION, durationUs, out);
        writeIf(flags & EPOCH, epoch, out);
        writeIf(flags & LIFE, frame.lifeUs(), out);
        out.varint(age(frame, stampUs));
        writeIf(~flags & TO_THE_END, frame.payloadBytes(), out);
        frame.writePayload(out);
    }

    @Override
    public Frame read(Reader in, PeerClock server, long nowNs) {
        int flags = in.u8();
        int step = (flags & STEP) != 0 ? (byte) in.u8() : 1;
        grant = step == 0 ? in.varint() : grant;
        sequence = step == 0 ? in.varint() : sequence + step;
        mediaUs = (flags & MEDIA) != 0 ? in.varint() : mediaUs + (long) step * durationUs;
        durationUs = (flags & DURATION) != 0 ? in.count() : durationUs;
        epoch = (flags & EPOCH) != 0 ? in.varint() : epoch;
        int lifeUs = (flags & LIFE) != 0 ? Math.min(in.count(), Frame.FULL_LIFE_US) : Frame.FULL_LIFE_US;
        long captureNs = server.earliestLocalNs(stampUs - (long) in.count() * AGE_UNIT_US, nowNs);
        int length = (flags & TO_THE_END) != 0 ? in.remaining() : in.count();
        Frame.checkRead(grant, sequence, mediaUs, durationUs, length);
        Lane lane = (flags & LANE_B) != 0 ? Lane.B : Lane.A;
        boolean startsTake = (flags & STARTS_TAKE) != 0;
        return new Frame(
                grant, sequence, startsTake, mediaUs, durationUs, captureNs, lifeUs, lane, epoch, in.raw(length));
    }

    /** In units that are rounded up, so that a frame never seems younger than it is. */
    static long age(FrameBuffer frame, long stampUs) {
        long unitNs = AGE_UNIT_US * 1000L;
        return (Math.max(0, stampUs * 1000 - frame.captureNs()) + unitNs - 1) / unitNs;
    }

    private static void writeIf(int flag, long value, Writer out) {
        if (flag != 0) {
            out.varint(value);
        }
    }
}
