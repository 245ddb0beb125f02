package com.stagecast.relay.protocol.wire;

/** Tells from the first bytes of an Opus packet whether its encoder found nothing to hear in it. Nothing is decoded. */
final class OpusSilence {
    private static final int FIRST_HYBRID = 12;
    private static final int FIRST_CELT = 16;
    private static final int TWO_BYTE_LENGTH = 252;

    private OpusSilence() {}

    /** Goes by the packet's first frame (RFC 6716, sections 3.2, 4.2.3 and 4.3). It takes any bytes. */
    static boolean isSilent(byte[] packet, int length) {
        int at = length < 3 ? length : firstFrameAt(packet, length);
        if (length - at < 2) {
            return true;
        }
        int configuration = (packet[0] & 0xff) >> 3;
        int first = ((packet[at] & 0xff) << 8) | (packet[at + 1] & 0xff);
        if (configuration >= FIRST_CELT) {
            return first >= 0xfffe;
        }
        int activityFlags = configuration < FIRST_HYBRID ? Math.max(1, configuration & 3) : 1;
        return first >> (16 - activityFlags) == 0;
    }

    private static int firstFrameAt(byte[] packet, int length) {
        int at = 1;
        int lengths = (packet[0] & 3) == 2 ? 1 : 0;
        if ((packet[0] & 3) == 3) {
            int shape = packet[at++];
            lengths = (shape & 0x80) == 0 ? 0 : (shape & 0x3f) - 1;
            for (boolean padded = (shape & 0x40) != 0; padded && at < length; ) {
                padded = packet[at++] == (byte) 0xff;
            }
        }
        for (; lengths > 0 && at < length; lengths--) {
            at += (packet[at] & 0xff) < TWO_BYTE_LENGTH ? 1 : 2;
        }
        return at;
    }
}
