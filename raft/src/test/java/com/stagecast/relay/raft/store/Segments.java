package com.stagecast.relay.raft.store;

import java.io.IOException;
import java.nio.file.Path;

/** Lets tests of other packages find the end of a log file. */
public final class Segments {
    private Segments() {}

    public static int soundBytes(Path file) throws IOException {
        return Segment.read(file).soundBytes();
    }
}
