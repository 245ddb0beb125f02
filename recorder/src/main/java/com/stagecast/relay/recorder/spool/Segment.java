package com.stagecast.relay.recorder.spool;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Some seconds of a spool: a file, and the blocks that the disk has not taken. */
final class Segment {
    final String file;
    final long number;
    final List<byte[]> unwritten = new ArrayList<>();
    /** All of its blocks, written or not, if it began while the disk hung and there is room for them. */
    @Nullable
    List<byte[]> copy;
    /** False until the disk is first asked to take any of it. */
    boolean hasFile;
    /** Whether the shipper has it in hand. */
    boolean isTaken;
    /** Set once its file has failed to be read, or the store has refused a piece of it. */
    long retryAtNs;
    /** The recordings whose pieces the store lacks. Null until it has been split. */
    @Nullable
    Set<Long> owed;

    Segment(String file, long number, boolean hasFile) {
        this.file = file;
        this.number = number;
        this.hasFile = hasFile;
    }

    boolean owes(long recording) {
        return owed == null || owed.contains(recording);
    }

    boolean mustBeRead() {
        return hasFile && copy == null;
    }

    static long bytesOf(List<byte[]> blocks) {
        return blocks.stream().mapToLong(block -> block.length).sum();
    }
}
