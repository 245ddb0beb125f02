package com.stagecast.relay.player;

import java.io.IOException;

/** A capture device. One thread opens it, reads from it and closes it. */
public interface AudioInput extends AutoCloseable {
    /** Opens the device. */
    interface Opener {
        AudioInput open() throws IOException;
    }

    /** Fills the block with the next 20 ms of mono sound at 48,000 Hz. It must block until they have been captured. */
    void read(short[] block) throws IOException;

    @Override
    void close() throws IOException;
}
