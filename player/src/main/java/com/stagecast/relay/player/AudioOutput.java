package com.stagecast.relay.player;

import java.io.IOException;

/** A loudspeaker. One thread opens it, writes to it and closes it. */
public interface AudioOutput extends AutoCloseable {
    /** Opens the device, each time that a player starts or resumes. */
    interface Opener {
        AudioOutput open() throws IOException;
    }

    /** Plays 10 ms at 48,000 Hz, left and right in turn. It must block until the device has room, which sets the pace. */
    void write(short[] block) throws IOException;

    /** How long a block that is written now takes to be heard. Timed messages wait for it. It is asked before each write. */
    default long latencyNs() {
        return 0;
    }

    @Override
    void close() throws IOException;
}
