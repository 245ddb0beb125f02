package com.stagecast.relay.edge.rtp;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;

/** What the first bytes of an Opus packet say (RFC 6716, section 3.1). */
public final class Opus {
    private static final int[] SILK_US = {10_000, 20_000, 40_000, 60_000};
    private static final int MAX_PACKET_US = 120_000;

    private Opus() {}

    public static int durationUs(byte[] packet) {
        Reader in = new Reader(packet);
        int toc = in.u8();
        int config = toc >> 3;
        int frameUs = config < 12 ? SILK_US[config & 3] : config < 16 ? 10_000 << (config & 1) : 2500 << (config & 3);
        int frames = switch (toc & 3) {
            case 0 -> 1;
            case 3 -> in.u8() & 0x3f;
            default -> 2;
        };
        if (frames == 0 || frames * frameUs > MAX_PACKET_US) {
            throw new MalformedException("an Opus packet lasts from 2.5 to 120 ms");
        }
        return frames * frameUs;
    }

    /** Opus's RTP clock runs at 48 kHz, whatever the audio's rate. */
    public static long ticksOf(long microseconds) {
        return (microseconds * 48 + 500) / 1000;
    }

    public static long microsecondsOf(long ticks) {
        return ticks * 1000 / 48;
    }
}
