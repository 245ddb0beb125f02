package com.stagecast.relay.recorder.spool;

import java.util.ArrayList;
import java.util.List;

/** Some seconds of a spool: a file, and the blocks that the disk has not taken. */
final class Segment {
    final String file;
    final long number;
    final List<byte[]> unwritten = new ArrayList<>();

    Segment(String file, long number) {
        this.file = file;
        this.number = number;
    }

    static long bytesOf(List<byte[]> blocks) {
        return blocks.stream().mapToLong(block -> block.length).sum();
    }
}
