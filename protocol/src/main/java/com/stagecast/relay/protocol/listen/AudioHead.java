package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * What the body of an audio datagram says before its frames. With no frames after it, it is a beacon.
 *
 * @param feedAlive whether the server would get a frame if one were spoken
 * @param speaker what the server knows of the speaker
 * @param busy whether the server has no time to spare, so that a listener should do without it if it can
 * @param nextMs the server sends again within this time; 0 from a standby that promises nothing
 * @param holdMs how long the server may keep a frame back, to bundle it
 * @param previous the server's last frame before these, or {@link Mark#NONE} if that is not worth waiting for. A hole
 *     from upstream does not show here, so nobody asks for a frame that the server never had.
 */
public record AudioHead(boolean feedAlive, SpeakerState speaker, boolean busy, int nextMs, int holdMs, Mark previous) {
    private static final int FEED_ALIVE = 1;
    private static final int BUSY = 2;
    private static final int SPEAKER_SHIFT = 2;
    private static final SpeakerState[] SPEAKER_STATES = SpeakerState.values();

    /** No server is waited for longer than this, whatever it says. */
    private static final int MOST_MS = 400;

    public void write(Writer out) {
        write(out, feedAlive, speaker, busy, nextMs, holdMs, previous.grant(), previous.sequence());
    }

    /** Writes a head without making one. */
    public static void write(
            Writer out,
            boolean feedAlive,
            SpeakerState speaker,
            boolean busy,
            int nextMs,
            int holdMs,
            long grant,
            long sequence) {
        out.u8((feedAlive ? FEED_ALIVE : 0) | (busy ? BUSY : 0) | (speaker.ordinal() << SPEAKER_SHIFT));
        out.varint(nextMs).varint(holdMs);
        out.varint(grant).varint(sequence);
    }

    public static AudioHead read(Reader in) {
        int flags = in.u8();
        SpeakerState speaker = SPEAKER_STATES[(flags >> SPEAKER_SHIFT) & 3];
        return new AudioHead(
                (flags & FEED_ALIVE) != 0, speaker, (flags & BUSY) != 0, readMs(in), readMs(in), Mark.read(in));
    }

    private static int readMs(Reader in) {
        return Math.min(in.count(), MOST_MS);
    }
}
