package com.stagecast.relay.protocol.wire;

/** Tells from the first bytes of an Opus packet whether its encoder found nothing to hear in it. No sound is decoded. */
final class OpusSilence {
    private static final int FIRST_HYBRID = 12;
    private static final int FIRST_CELT = 16;
    private static final int TWO_BYTE_LENGTH = 252;

    // The shares, of 256, of each symbol that SILK codes before an inactive frame's gain.
    private static final int[] PREDICTION = {
        7, 2, 1, 1, 1, 10, 24, 8, 1, 1, 3, 23, 92, 23, 3, 1, 1, 8, 24, 10, 1, 1, 1, 2, 7
    };
    private static final int[] THIRDS = {85, 86, 85};
    private static final int[] FIFTHS = {51, 51, 52, 51, 51};
    private static final int[] MID_ONLY = {192, 64};
    private static final int[] FRAME_TYPE = {26, 230};
    private static final int[][] BEFORE_MONO_GAIN = {FRAME_TYPE};
    private static final int[][] BEFORE_STEREO_GAIN = {PREDICTION, THIRDS, FIFTHS, THIRDS, FIFTHS, MID_ONLY, FRAME_TYPE
    };

    /** The lowest two of its eight coarse steps. */
    private static final double LOWEST_GAINS = (32 + 112) / 256.0;

    private OpusSilence() {}

    /** Goes by the packet's first frame (RFC 6716, sections 3.2, 4.2.3 to 4.2.7.4, and 4.3). It takes any bytes. */
    static boolean isSilent(byte[] packet, int length) {
        int at = length < 3 ? length : firstFrameAt(packet, length);
        if (length - at < 2) {
            return true;
        }
        int configuration = (packet[0] & 0xff) >> 3;
        double code = 0;
        for (int i = Math.min(length, at + Integer.BYTES) - 1; i >= at; i--) {
            code = (code + (packet[i] & 0xff)) / 256;
        }
        if (configuration >= FIRST_CELT) {
            return code >= 1 - 0x1p-15;
        }
        boolean isStereo = (packet[0] & 4) != 0;
        int silkFrames = configuration < FIRST_HYBRID ? Math.max(1, configuration & 3) : 1;
        code *= 1 << ((silkFrames + 1) * (isStereo ? 2 : 1));
        if (code >= 1) { // a flag for voice activity, or for a copy of an active frame
            return false;
        }
        for (int[] shares : isStereo ? BEFORE_STEREO_GAIN : BEFORE_MONO_GAIN) {
            code = afterSymbol(shares, code);
        }
        return code < LOWEST_GAINS; // loud and steady noise has no voice activity either
    }

    /** A range coder's bytes are a fraction. This finds the symbol in whose share it lies, and returns its place in that. */
    private static double afterSymbol(int[] shares, double code) {
        double rest = code * 256;
        int symbol = 0;
        while (symbol < shares.length - 1 && rest >= shares[symbol]) {
            rest -= shares[symbol++];
        }
        return rest / shares[symbol];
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
