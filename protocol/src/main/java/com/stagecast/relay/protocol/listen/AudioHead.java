package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * What the body of an audio datagram says before its frames. With no frames after it, it is a beacon.
 *
 * @param feedAlive whether the server would get a frame if one were spoken
 * @param nextMs the server sends again within this time; 0 from a standby that promises nothing
 * @param holdMs how long the server may keep a frame back, to bundle it
 * @param previous the server's last frame before these, or {@link Mark#NONE} if that is not worth waiting for. A hole
 *     from upstream does not show here, so nobody asks for a frame that the server never had.
 */
public record AudioHead(boolean feedAlive, int nextMs, int holdMs, Mark previous) {
    /** No server is waited for longer than this, whatever it says. */
    private static final int MOST_MS = 400;

    public void write(Writer out) {
        previous.write(out.bool(feedAlive).varint(nextMs).varint(holdMs));
    }

    public static AudioHead read(Reader in) {
        return new AudioHead(in.bool(), readMs(in), readMs(in), Mark.read(in));
    }

    private static int readMs(Reader in) {
        return Math.min(in.count(), MOST_MS);
    }
}
