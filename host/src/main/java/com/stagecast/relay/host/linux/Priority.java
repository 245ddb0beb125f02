package com.stagecast.relay.host.linux;

import java.lang.ref.Reference;

/**
 * A thread's share of a core that other threads also want. At equal shares a compiler or a collector takes half of the
 * core for as long as it runs, and a fan-out that needs more than half falls behind.
 */
public enum Priority {
    /** Outweighs an ordinary thread 28 times. Audio threads take it through a {@link Precedence}. */
    AUDIO(-15),
    /** For a thread that carries audio but also shakes hands: ahead of ordinary threads, and well behind audio. */
    MIXED(-7),

    /** For the first step of a join. It gets a sixth of an ordinary thread's share, so joins that have begun are finished first. */
    NEWCOMERS(8);

    private static final int ATTRIBUTES_BYTES = 48;
    private static final int FLAGS = 8;
    private static final int NICE = 16;

    /** Or the threads that this one happens to start, such as those for handshakes, would inherit its share. */
    private static final long RESET_ON_FORK = 1;

    public final int nice;

    Priority(int nice) {
        this.nice = nice;
    }

    /** Gives the calling thread this priority. Returns false if the process may not: see {@code RLIMIT_NICE}. */
    public boolean take() {
        Memory attributes = Memory.allocate(ATTRIBUTES_BYTES);
        attributes
                .bytes()
                .putInt(0, ATTRIBUTES_BYTES)
                .putLong(FLAGS, RESET_ON_FORK)
                .putInt(NICE, nice);
        try {
            return Syscall.SCHED_SETATTR.call(0, attributes.address(), 0) == 0;
        } finally {
            Reference.reachabilityFence(attributes);
        }
    }
}
