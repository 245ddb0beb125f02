package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.time.PeerClock;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;

/** Reads the frames of one audio body, until the body ends. */
public interface FrameReader {
    /** Reads a frame and restates its capture time. While the server's clock is unknown, the frame is too old. */
    Frame read(Reader in, PeerClock server, long nowNs);
}
