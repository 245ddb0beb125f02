package com.stagecast.relay.raft.store;

import com.stagecast.relay.raft.net.Group;
import java.io.IOException;
import java.nio.file.Path;

/** Lets tests of other packages forge stored data. */
public final class Internals {
    private Internals() {}

    public static int soundBytes(Path file) throws IOException {
        return Segment.read(file, Long.MAX_VALUE).soundBytes();
    }

    /** Leaves the note of a member that was cut short as it synced all the entries after this one. */
    public static void noteSyncAfter(Path disk, Group group, long index) throws IOException {
        try (DataDirectory directory = DataDirectory.open(disk, group)) {
            directory.afterSync(index);
        }
    }

    public static String label(int format, String group) {
        return DataDirectory.label(format, group);
    }
}
