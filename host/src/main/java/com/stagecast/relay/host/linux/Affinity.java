package com.stagecast.relay.host.linux;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Reference;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/** Which core a thread runs on. */
public final class Affinity {
    private Affinity() {}

    /** Keeps the calling thread, and those that it starts, on some cores. */
    public static void keepTo(List<Integer> cores) {
        int bytes = (Collections.max(cores) / Long.SIZE + 1) * Long.BYTES;
        Memory mask = Memory.allocate(bytes);
        BitSet bits = new BitSet();
        cores.forEach(bits::set);
        mask.bytes().put(0, bits.toByteArray());
        try {
            Syscall.check(Syscall.SCHED_SETAFFINITY.call(0, bytes, mask.address()), "keep a thread on cores " + cores);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        } finally {
            Reference.reachabilityFence(mask);
        }
    }
}
