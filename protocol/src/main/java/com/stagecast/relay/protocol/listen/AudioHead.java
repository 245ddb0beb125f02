package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * What the body of an audio datagram says before its frames. With no frames after it, it is a beacon.
 *
 * @param feedAlive whether the server would get a frame if one were spoken
 * @param nextMs the server sends again within this time
 * @param holdMs how long the server may keep a frame back, to bundle it
 * @param previous the server's last frame before these, or {@link Mark#NONE} if that is not worth waiting for. A hole
 *     from upstream does not show here, so nobody asks for a frame that the server never had.
 */
public record AudioHead(boolean feedAlive, int nextMs, int holdMs, Mark previous) {
    public void write(Writer out) {
        previous.write(out.bool(feedAlive).u8(nextMs).u8(holdMs));
    }

    public static AudioHead read(Reader in) {
        return new AudioHead(in.bool(), in.u8(), in.u8(), Mark.read(in));
    }
}
