package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * What the body of an audio datagram says before its frames. With no frames after it, it is a beacon.
 *
 * @param feedAlive whether the server would get a frame if one were spoken
 * @param speaker what the server knows of the speaker
 * @param busy whether the server has no time to spare, so that a listener should do without it if it can
 * @param tight whether the server is nearly full, so that what can wait should be spread out
 * @param lull whether nobody has spoken for a while, so that only slow beacons come
 * @param unasked whether this is a standby that plays because the cell misses the listener's server
 * @param nextMs the server sends again within this time; 0 from a standby that promises nothing
 * @param holdMs how long the server may keep a frame back, to bundle it
 * @param previous the server's last frame before these, or {@link Mark#NONE} if that is not worth waiting for. A hole
 *     from upstream does not show here, so nobody asks for a frame that the server never had.
 */
public record AudioHead(
        boolean feedAlive,
        SpeakerState speaker,
        boolean busy,
        boolean tight,
        boolean lull,
        boolean unasked,
        int nextMs,
        int holdMs,
        Mark previous) {
    private static final int FEED_ALIVE = 1;
    private static final int BUSY = 2;
    private static final int SPEAKER_SHIFT = 2;
    private static final int LULL = 16;
    private static final int TIGHT = 32;
    private static final int UNASKED = 64;
    private static final SpeakerState[] SPEAKER_STATES = SpeakerState.values();

    /** No server is waited for longer than this, whatever it says. */
    static final int MOST_MS = 400;

    /** Unless it is busy. It may then be too short of CPU to come round sooner, and requests would only slow it. */
    private static final int MOST_MS_WHILE_BUSY = 2000;

    public void write(Writer out) {
        write(
                out,
                flags(feedAlive, speaker, busy, tight, lull, unasked),
                nextMs,
                holdMs,
                previous.grant(),
                previous.sequence());
    }

    public static int flags(
            boolean feedAlive, SpeakerState speaker, boolean busy, boolean tight, boolean lull, boolean unasked) {
        return (feedAlive ? FEED_ALIVE : 0)
                | (busy ? BUSY : 0)
                | (speaker.tag() << SPEAKER_SHIFT)
                | (tight ? TIGHT : 0)
                | (unasked ? UNASKED : 0)
                | (lull ? LULL : 0);
    }

    /** Whether the flags show a connected speaker who is talking, a live feed and a server that is not busy. */
    static boolean isOfCalmSpeech(int flags) {
        return (flags & ~(TIGHT | UNASKED)) == flags(true, SpeakerState.CONNECTED, false, false, false, false);
    }

    static boolean isTight(int flags) {
        return (flags & TIGHT) != 0;
    }

    static boolean isUnasked(int flags) {
        return (flags & UNASKED) != 0;
    }

    /** Writes a head without making one. */
    public static void write(Writer out, int flags, int nextMs, int holdMs, long grant, long sequence) {
        out.u8(flags).varint(nextMs).varint(holdMs);
        out.varint(grant).varint(sequence);
    }

    public static AudioHead read(Reader in) {
        int flags = in.u8();
        SpeakerState speaker = Reader.choice(SPEAKER_STATES, (flags >> SPEAKER_SHIFT) & 3);
        return new AudioHead(
                (flags & FEED_ALIVE) != 0,
                speaker,
                (flags & BUSY) != 0,
                (flags & TIGHT) != 0,
                (flags & LULL) != 0,
                (flags & UNASKED) != 0,
                (flags & BUSY) != 0 ? Math.min(in.count(), MOST_MS_WHILE_BUSY) : readMs(in),
                readMs(in),
                Mark.read(in));
    }

    private static int readMs(Reader in) {
        return Math.min(in.count(), MOST_MS);
    }
}
