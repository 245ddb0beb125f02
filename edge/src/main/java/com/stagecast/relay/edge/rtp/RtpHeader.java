package com.stagecast.relay.edge.rtp;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/** The fields of an RTP header (RFC 3550) that audio needs. */
public record RtpHeader(boolean padded, boolean marker, int payloadType, int sequence, int timestamp, int ssrc) {
    /** The size of a header with no contributing sources and no extension. */
    public static final int BYTES = 12;

    private static final int VERSION = 0x80;
    private static final int PADDING = 0x20;
    private static final int EXTENSION = 0x10;
    private static final int MARKER = 0x80;

    /** Leaves the reader at the payload. RTCP on the same port reads as a payload type from 64 to 95. */
    public static RtpHeader read(Reader in) {
        int first = in.u8();
        int second = in.u8();
        if ((first & 0xc0) != VERSION) {
            throw new MalformedException("not RTP version 2");
        }
        RtpHeader header = new RtpHeader(
                (first & PADDING) != 0, (second & MARKER) != 0, second & ~MARKER, in.u16(), u32(in), u32(in));
        if (!header.isRtcp()) {
            in.skip(4 * (first & 0x0f));
            if ((first & EXTENSION) != 0) {
                in.skip(2);
                in.skip(4 * in.u16());
            }
        }
        return header;
    }

    public boolean isRtcp() {
        return isRtcp(payloadType);
    }

    /** Reads nothing of the datagram. */
    public static boolean isRtcp(Reader datagram) {
        return datagram.remaining() > 1 && isRtcp(datagram.array()[datagram.position() + 1] & 0x7f);
    }

    private static boolean isRtcp(int payloadType) {
        return payloadType >= 64 && payloadType < 96;
    }

    /** The audio in what follows the header, once that is in the clear. */
    public byte[] withoutPadding(byte[] body) {
        return padded && body.length > 0 ? new Reader(body).raw(body.length - (body[body.length - 1] & 0xff)) : body;
    }

    public void write(Writer out) {
        out.u8(VERSION | (padded ? PADDING : 0))
                .u8(payloadType | (marker ? MARKER : 0))
                .u16(sequence);
        u32(u32(out, timestamp), ssrc);
    }

    /** The 48-bit packet index with this sequence number that is nearest to a known index. It may be negative. */
    public long indexNear(long knownIndex) {
        return knownIndex + (short) (sequence - knownIndex);
    }

    static Writer u32(Writer out, int value) {
        return out.u16(value >>> 16).u16(value);
    }

    static int u32(Reader in) {
        return (in.u16() << 16) | in.u16();
    }

    public RtpHeader withSequence(int newSequence) {
        return new RtpHeader(padded, marker, payloadType, newSequence, timestamp, ssrc);
    }
}
