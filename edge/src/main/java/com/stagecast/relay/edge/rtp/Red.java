package com.stagecast.relay.edge.rtp;

import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/** A payload that also carries the one before it (RFC 2198). */
public final class Red {
    private static final int MAX_OFFSET = (1 << 14) - 1;
    private static final int MAX_BLOCK_BYTES = (1 << 10) - 1;
    private static final int HEADER_BYTES = 5;
    private static final int MORE = 0x80;

    private Red() {}

    /** Null if the earlier payload is too many ticks ago, or the two do not fit one datagram. */
    public static byte @Nullable [] of(int payloadType, byte[] earlier, int ticksAgo, byte[] payload) {
        int bytes = RtpHeader.BYTES + HEADER_BYTES + earlier.length + payload.length + Srtp.LONGEST_TAG_BYTES;
        if (ticksAgo <= 0 || ticksAgo > MAX_OFFSET || earlier.length > MAX_BLOCK_BYTES || bytes > Datagram.MAX_BYTES) {
            return null;
        }
        int place = (ticksAgo << 10) | earlier.length;
        Writer out = new Writer().u8(MORE | payloadType).u8(place >> 16).u16(place);
        return out.u8(payloadType).raw(earlier).raw(payload).toBytes();
    }
}
