package com.stagecast.relay.recorder.spool;

import java.util.ArrayList;
import java.util.List;

/** Some seconds of a spool: a file, and the blocks that the disk has not taken. */
final class Segment {
    final String file;
    final long number;
    final List<byte[]> unwritten = new ArrayList<>();
    /** False until the disk is first asked to take any of it. */
    boolean hasFile;
    /** Whether the shipper has it in hand. */
    boolean isTaken;
    /** Set once its file has failed to be read. */
    long retryAtNs;

    Segment(String file, long number, boolean hasFile) {
        this.file = file;
        this.number = number;
        this.hasFile = hasFile;
    }

    static long bytesOf(List<byte[]> blocks) {
        return blocks.stream().mapToLong(block -> block.length).sum();
    }
}
