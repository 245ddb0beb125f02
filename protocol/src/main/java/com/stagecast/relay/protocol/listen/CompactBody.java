package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.time.PeerClock;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * Writes or reads the short form of the commonest audio body: a whole bundle of 20 ms frames from the middle of a spurt of
 * speech. Like the general form, it can be read without any earlier datagram. An instance serves one thread.
 *
 * <pre>shape | lanes | [lag] | [epoch A | epoch B] | grant | sequence | media | age | [the other ages] | for each frame: [length] | payload</pre>
 */
public final class CompactBody implements FrameReader {
    public static final int MOST_FRAMES = 6;

    // The first byte. No general body has its top bit.
    private static final int COUNT = 7;
    private static final int TIGHT = 8;
    private static final int UNASKED = 16;
    private static final int LENGTHS = 32;
    private static final int AGES = 64;
    private static final int COMPACT = 128;

    // The second, above a bit for each frame that came by lane B.
    private static final int LAG = 64;
    private static final int EPOCHS = 128;

    private static final int FRAME_MS = 20;
    private static final int FRAME_US = 1000 * FRAME_MS;
    private static final int GRACE_MS = 15;
    private static final int AGE_STEP = FRAME_US / FramePacker.AGE_UNIT_US;

    /** By how many units a frame may be made to look older, so that one age can stand for all. */
    private static final int AGE_SLACK = 2;

    /** Four bytes of flags and lag, five numbers, and an age and a length for each frame. */
    private static final int MOST_HEADER_BYTES = 4 + 5 * 10 + MOST_FRAMES * (10 + 2);

    private final long[] epochs = new long[2];
    private final long[] ages = new long[MOST_FRAMES];
    private int shape;
    private int lanes;
    private int index;
    private long stampUs;
    private long grant;
    private long sequence;
    private long mediaUs;

    public static boolean isAt(Reader body) {
        return body.remaining() > 0 && (body.peek() & COMPACT) != 0;
    }

    /**
     * Replaces what {@code out} holds with these frames and the head that {@link AudioHead#write} takes. Returns false, and
     * writes nothing, if only the general form can say all that.
     */
    public boolean write(
            int flags,
            int nextMs,
            int holdMs,
            long previousGrant,
            long previousSequence,
            List<FrameBuffer> frames,
            long newStampUs,
            Writer out) {
        int count = frames.size();
        int lagMs = nextMs - nextMs(count);
        if (!AudioHead.isOfCalmSpeech(flags)
                || lagMs < 0
                || holdMs != holdMs(count)
                || !isRun(frames, previousGrant, previousSequence)
                || !takeLanes(frames)) {
            return false;
        }
        stampUs = newStampUs;
        shape = COMPACT | count | (AudioHead.isTight(flags) ? TIGHT : 0) | (AudioHead.isUnasked(flags) ? UNASKED : 0);
        takeAgesAndLengths(frames);
        boolean statesEpochs = epochs[0] != 1 || epochs[1] != 1;
        out.clear().u8(shape).u8(lanes | (lagMs > 0 ? LAG : 0) | (statesEpochs ? EPOCHS : 0));
        if (lagMs > 0) {
            out.varint(lagMs);
        }
        if (statesEpochs) {
            out.varint(epochs[0]).varint(epochs[1]);
        }
        out.varint(previousGrant).varint(previousSequence).varint(frames.get(0).mediaUs());
        for (int i = 0; i < (has(AGES) ? count : 1); i++) {
            out.varint(ages[i]);
        }
        for (int i = 0; i < count; i++) {
            if (i < count - 1 && has(LENGTHS)) {
                out.varint(frames.get(i).payloadBytes());
            }
            frames.get(i).writePayload(out);
        }
        return true;
    }

    /** Starts to read a body. */
    public AudioHead readHead(Reader in, long newStampUs) {
        stampUs = newStampUs;
        index = 0;
        shape = in.u8();
        lanes = in.u8();
        int count = shape & COUNT;
        if (count == 0 || count > MOST_FRAMES) {
            throw new MalformedException("a compact body has from 1 to 6 frames");
        }
        int lagMs = (lanes & LAG) != 0 ? Math.min(in.count(), AudioHead.MOST_MS - nextMs(count)) : 0;
        epochs[0] = (lanes & EPOCHS) != 0 ? in.varint() : 1;
        epochs[1] = (lanes & EPOCHS) != 0 ? in.varint() : 1;
        grant = in.varint();
        sequence = in.varint();
        mediaUs = in.varint();
        for (int i = 0; i < count; i++) {
            ages[i] = i == 0 || has(AGES) ? in.count() : Math.max(0, ages[i - 1] - AGE_STEP);
        }
        return new AudioHead(
                true,
                SpeakerState.CONNECTED,
                false,
                has(TIGHT),
                false,
                has(UNASKED),
                nextMs(count) + lagMs,
                holdMs(count),
                new Mark(grant, sequence));
    }

    @Override
    public Frame read(Reader in, PeerClock server, long nowNs) {
        int left = (shape & COUNT) - index;
        mediaUs += index > 0 ? FRAME_US : 0;
        int length = left > 1 && has(LENGTHS) ? in.count() : in.remaining() / left;
        int lane = (lanes >> index) & 1;
        Frame.checkRead(grant, ++sequence, mediaUs, FRAME_US, length);
        long captureNs = server.earliestLocalNs(stampUs - ages[index++] * FramePacker.AGE_UNIT_US, nowNs);
        return new Frame(
                grant,
                sequence,
                false,
                mediaUs,
                FRAME_US,
                captureNs,
                lane == 0 ? Lane.A : Lane.B,
                epochs[lane],
                in.raw(length));
    }

    /** Whether the frames follow the mark and each other with nothing unusual about them, and fit a datagram. */
    private static boolean isRun(List<FrameBuffer> frames, long previousGrant, long previousSequence) {
        boolean isRun = !frames.isEmpty() && frames.size() <= MOST_FRAMES;
        int bytes = MOST_HEADER_BYTES;
        for (int i = 0; isRun && i < frames.size(); i++) {
            FrameBuffer frame = frames.get(i);
            bytes += frame.payloadBytes();
            isRun = frame.grant() == previousGrant
                    && frame.sequence() == previousSequence + 1 + i
                    && frame.mediaUs() == frames.get(0).mediaUs() + (long) i * FRAME_US
                    && frame.durationUs() == FRAME_US
                    && frame.lifeUs() == Frame.FULL_LIFE_US
                    && frame.payloadBytes() > 0
                    && !frame.startsTake();
        }
        return isRun && bytes <= AudioCipher.MAX_BODY_BYTES;
    }

    /** Returns false if a lane's epoch changes within the bundle. */
    private boolean takeLanes(List<FrameBuffer> frames) {
        lanes = 0;
        epochs[0] = 1;
        epochs[1] = 1;
        for (int i = 0, seen = 0; i < frames.size(); i++) {
            int lane = frames.get(i).lane() == Lane.B ? 1 : 0;
            if ((seen & (1 << lane)) != 0 && epochs[lane] != frames.get(i).brokerEpoch()) {
                return false;
            }
            epochs[lane] = frames.get(i).brokerEpoch();
            seen |= 1 << lane;
            lanes |= lane << i;
        }
        return true;
    }

    private void takeAgesAndLengths(List<FrameBuffer> frames) {
        long least = Long.MAX_VALUE;
        long most = 0;
        for (int i = 0; i < frames.size(); i++) {
            ages[i] = FramePacker.age(frames.get(i), stampUs);
            long ofFirst = ages[i] + (long) i * AGE_STEP;
            least = Math.min(least, ofFirst);
            most = Math.max(most, ofFirst);
            shape |= frames.get(i).payloadBytes() == frames.get(0).payloadBytes() ? 0 : LENGTHS;
        }
        shape |= most - least > AGE_SLACK ? AGES : 0;
        ages[0] = has(AGES) ? ages[0] : most;
    }

    private boolean has(int flag) {
        return (shape & flag) != 0;
    }

    private static int nextMs(int count) {
        return count * FRAME_MS + GRACE_MS;
    }

    private static int holdMs(int count) {
        return count <= 1 ? 0 : nextMs(count - 1);
    }
}
