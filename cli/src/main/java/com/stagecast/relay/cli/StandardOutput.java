package com.stagecast.relay.cli;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.stagecast.relay.host.linux.Syscall;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;

/** Notices that the reader of a pipe has gone, which Java by itself learns only from the next write. */
public final class StandardOutput {
    public static final String BROKEN = "cannot write to standard output";

    private static final int DESCRIPTOR = 1;

    private StandardOutput() {}

    public static boolean closesWithin(Duration limit) {
        try (Arena arena = Arena.ofConfined()) {
            // A struct pollfd that asks for no events is told only of errors and hang-ups.
            MemorySegment watched = arena.allocateFrom(JAVA_INT, DESCRIPTOR, 0);
            MemorySegment timeout = arena.allocateFrom(JAVA_LONG, limit.toSeconds(), limit.toNanosPart());
            return Syscall.PPOLL.call(watched.address(), 1, timeout.address()) > 0;
        }
    }
}
