package com.stagecast.relay.cli.audio;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Input that can be taken in before it is read. A live source stands still while its pipe is full, and is late for minutes after that. */
final class ReadAhead extends BufferedInputStream {
    /** An hour at 64 kbit/s. */
    private static final int MOST_BYTES = 32 << 20;

    ReadAhead(InputStream source) {
        super(source);
    }

    /** Keeps what the source has ready for later reads, and does not wait. */
    void takeIn() throws IOException {
        int ready = Math.min(available(), MOST_BYTES);
        mark(2 * MOST_BYTES);
        skipNBytes(ready);
        reset();
        markpos = -1;
    }
}
