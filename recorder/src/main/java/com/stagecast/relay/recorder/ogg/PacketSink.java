package com.stagecast.relay.recorder.ogg;

import java.io.IOException;

/** Takes Opus packets one after another, and the gaps between them. */
public interface PacketSink {
    /** How much audio has been written. */
    long endUs();

    /** Adds a packet, which must be Opus. */
    void write(byte[] packet) throws IOException;

    /** Adds a gap that a decoder should hide. */
    void concealUntil(long untilUs) throws IOException;

    void silenceUntil(long untilUs) throws IOException;
}
