package com.stagecast.relay.player;

import java.io.IOException;
import java.util.OptionalLong;

/** A capture device. One thread opens it, reads from it and closes it. */
public interface AudioInput extends AutoCloseable {
    /** Opens the device. */
    interface Opener {
        AudioInput open() throws IOException;
    }

    /** Fills the block with the next 20 ms of mono sound at 48,000 Hz. It must block until they have been captured. */
    void read(short[] block) throws IOException;

    /**
     * When the last sample of the block just read was captured, on {@link System#nanoTime()}, by the device's own clock. Without
     * that, the block's age is guessed from the pace at which blocks come.
     */
    default OptionalLong captureNs() {
        return OptionalLong.empty();
    }

    @Override
    void close() throws IOException;
}
