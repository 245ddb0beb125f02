package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.FrameHead;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far the encoder of RTP twins has been played, on the timeline that the twins share.
 *
 * <p>Twins that reach different brokers are numbered apart, so a packet can come again under a higher sequence. Only its
 * place on the timeline shows that. Whoever knows the last packet that was played can therefore drop every repeat, also
 * of packets that it never saw itself. Values are immutable, and other speakers' frames leave them as they are.
 */
public final class TwinProgress {
    /** Twins add this to their RTP timestamps. Other timelines would take 25 days to get here. */
    public static final long START_US = 1L << 41;

    public static final TwinProgress NONE = new TwinProgress(Collections.emptyList());

    /** Twins may be a second apart, and either may date a packet up to a frame's life early. */
    static final long APART_NS = Timing.SECOND + Timing.MAX_AGE_NS;

    /** An encoder that restarts begins a new timeline, while the later twin may still be in the one before. */
    private static final int TIMELINES = 3;

    public static final int MAX_BYTES = 1 + TIMELINES * 4 * 9;

    private static final long SHORTEST_PACKET_US = 2500;

    private final List<Last> lasts;

    /** The last packet of one timeline. A sequence ends in the 16 bits of its RTP sequence number. */
    private record Last(long grant, long sequence, long mediaUs, long captureNs) {
        boolean sharesTimelineWith(FrameHead frame) {
            long ahead = (short) (frame.sequence() - sequence);
            long aheadUs = frame.mediaUs() - mediaUs;
            return frame.grant() == grant
                    && Math.abs(aheadUs - (frame.captureNs() - captureNs) / 1000) <= APART_NS / 1000
                    && Long.signum(aheadUs) == Long.signum(ahead)
                    && Math.abs(ahead) * SHORTEST_PACKET_US <= Math.abs(aheadUs);
        }
    }

    private TwinProgress(List<Last> lasts) {
        this.lasts = lasts;
    }

    public static boolean isOfTwins(FrameHead frame) {
        return frame.mediaUs() >= START_US;
    }

    /** Whether this packet, or a later one of its encoder, has been played. */
    public boolean hasPassed(FrameHead frame) {
        Last last = lastFor(frame);
        return last != null && frame.mediaUs() <= last.mediaUs();
    }

    /** Whether the frame is on the timeline that was played last, however it is numbered. */
    public boolean isContinuedBy(FrameHead frame) {
        return !lasts.isEmpty() && lasts.get(0).sharesTimelineWith(frame);
    }

    /** The progress once this frame has been played. */
    public TwinProgress then(FrameHead frame) {
        if (!isOfTwins(frame)) {
            return this;
        }
        List<Last> next = new ArrayList<>(TIMELINES);
        next.add(new Last(frame.grant(), frame.sequence(), frame.mediaUs(), frame.captureNs()));
        for (Last last : lasts) {
            if (next.size() < TIMELINES && !last.sharesTimelineWith(frame)) {
                next.add(last);
            }
        }
        return new TwinProgress(next);
    }

    public void write(Writer out, long nowNs) {
        out.list(
                lasts,
                (to, last) -> to.varint(last.grant())
                        .varint(last.sequence())
                        .varint(last.mediaUs())
                        .varint(Math.max(0, nowNs - last.captureNs()) / 1000));
    }

    public static TwinProgress read(Reader in, long nowNs) {
        return new TwinProgress(
                in.list(from -> new Last(from.varint(), from.varint(), from.varint(), nowNs - from.varint() * 1000)));
    }

    private @Nullable Last lastFor(FrameHead frame) {
        for (int i = 0; i < lasts.size(); i++) {
            if (lasts.get(i).sharesTimelineWith(frame)) {
                return lasts.get(i);
            }
        }
        return null;
    }
}
