package com.stagecast.relay.host.linux;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Reference;

/** Which core a thread runs on. */
public final class Affinity {
    private Affinity() {}

    /** Keeps the calling thread, and those that it starts, on one core. */
    public static void keepTo(int core) {
        int bytes = (core / Long.SIZE + 1) * Long.BYTES;
        Memory mask = Memory.allocate(bytes);
        mask.bytes().putLong(bytes - Long.BYTES, 1L << core % Long.SIZE);
        try {
            Syscall.check(Syscall.SCHED_SETAFFINITY.call(0, bytes, mask.address()), "keep a thread on core " + core);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        } finally {
            Reference.reachabilityFence(mask);
        }
    }
}
