package com.stagecast.relay.edge.rtp;

import com.stagecast.relay.protocol.listen.Track;

/** The level that a sender puts in an RTP packet's header (RFC 6464), in an extension with one-byte headers (RFC 8285). */
public final class AudioLevel {
    public static final String URI = "urn:ietf:params:rtp-hdrext:ssrc-audio-level";

    /** The id that ends the list. */
    public static final int NO_ID = 15;

    private static final int EXTENSION = 0x10;

    private AudioLevel() {}

    /** The {@linkplain Track#level(int) level} in a header that {@link RtpHeader#read} has found to end here, if it has one. */
    public static int in(byte[] packet, int headerEnd, int id) {
        int at = RtpHeader.BYTES + 4 * (packet[0] & 0x0f);
        if ((packet[0] & EXTENSION) == 0 || packet[at] != (byte) 0xbe || packet[at + 1] != (byte) 0xde) {
            return Track.NO_LEVEL;
        }
        for (at += 4; at + 1 < headerEnd; at += packet[at] == 0 ? 1 : 2 + (packet[at] & 0x0f)) {
            int itsId = (packet[at] & 0xff) >> 4;
            if (itsId == NO_ID) {
                break;
            } else if (itsId == id) {
                return Track.level(-(packet[at + 1] & 0x7f));
            }
        }
        return Track.NO_LEVEL;
    }
}
