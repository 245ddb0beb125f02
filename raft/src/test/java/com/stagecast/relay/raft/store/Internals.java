package com.stagecast.relay.raft.store;

import java.io.IOException;
import java.nio.file.Path;

/** Lets tests of other packages forge stored data. */
public final class Internals {
    private Internals() {}

    public static int soundBytes(Path file) throws IOException {
        return Segment.read(file, Long.MAX_VALUE).soundBytes();
    }

    public static String label(int format, String group) {
        return DataDirectory.label(format, group);
    }
}
