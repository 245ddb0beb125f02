package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.protocol.env.Counter;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Picks the Opus out of a stream whose payload types nobody negotiated. DTMF (RFC 4733) and comfort noise (RFC 3389)
 * share its SSRC, and nearly any bytes read as Opus. So a type counts once two packets of it show what those do not: the
 * second starts where the first, read as Opus, ends. The first waits for that, and is not lost.
 */
final class OpusFilter {
    /** Lower types belong to other codecs (RFC 3551). */
    private static final int FIRST_UNASSIGNED_TYPE = 35;

    /** Opus's own comfort noise is no longer than this, and neither is a bare noise level. */
    private static final int LONGEST_EMPTY_BYTES = 2;

    /** DTMF and noise levels are a few bytes, and come further apart than this. Opus that does has more to say. */
    private static final int SPARSE_ABOVE_US = 20_000;

    /** 3 kbit/s, which is half of the least that Opus encodes at. */
    private static final int MOST_US_PER_BYTE = 2666;

    private final Consumer<RtpPacket> opus;
    private final Consumer<RtpPacket> other;
    private final Counter dropped;
    private final Map<Integer, RtpPacket> lastByType = new HashMap<>();
    private int opusType = -1;

    OpusFilter(Consumer<RtpPacket> opus, Consumer<RtpPacket> other, Counter dropped) {
        this.opus = opus;
        this.other = other;
        this.dropped = dropped;
    }

    void offer(RtpPacket packet) {
        int type = packet.header().payloadType();
        if (packet.payload().length == 0) { // padding, which keeps a path open and says nothing of its type
            other.accept(packet);
            return;
        }
        if (type != opusType) {
            RtpPacket before = lastByType.put(type, packet);
            if (before == null || !showOpus(before, packet)) {
                if (before != null || opusType >= 0) { // a stream's first packet is most likely Opus
                    dropped.increment();
                }
                other.accept(packet);
                return;
            }
            opusType = type;
            lastByType.clear();
            opus.accept(justBefore(packet, before));
        }
        opus.accept(packet);
    }

    /** No Opus lies between the two, which go on together. With a jump between them, the second could shut out the first. */
    private static RtpPacket justBefore(RtpPacket second, RtpPacket first) {
        return new RtpPacket(
                first.header().withSequence((second.header().sequence() - 1) & 0xffff),
                first.payload(),
                first.arrivalNs());
    }

    /** Some encoders take their timestamps from a clock, so the fit need not be exact. */
    private static boolean showOpus(RtpPacket first, RtpPacket second) {
        long durationNs = first.durationUs() * 1000L;
        return first.header().payloadType() >= FIRST_UNASSIGNED_TYPE
                && second.payload().length > LONGEST_EMPTY_BYTES
                && second.durationUs() > 0
                && first.durationUs() <= Math.max(SPARSE_ABOVE_US, second.payload().length * MOST_US_PER_BYTE)
                && Math.abs(second.afterNs(first) - durationNs) < durationNs / 2;
    }
}
