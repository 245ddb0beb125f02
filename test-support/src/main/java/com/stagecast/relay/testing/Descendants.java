package com.stagecast.relay.testing;

import java.util.HashSet;
import java.util.Set;

/**
 * The processes that this one has started, directly or not, which it ends as it exits. They have to be remembered,
 * because the nodes of {@code stagecast up} leave both their parent and its process group.
 */
final class Descendants {
    private final Set<ProcessHandle> seen = new HashSet<>();

    Descendants() {
        Runtime.getRuntime().addShutdownHook(new Thread(this::end));
    }

    /** Returns those that run. Call it every second, which is less than any node takes to get ready. */
    synchronized Set<ProcessHandle> look() {
        seen.removeIf(process -> !process.isAlive());
        ProcessHandle.current().descendants().forEach(seen::add);
        return Set.copyOf(seen);
    }

    synchronized void end() {
        look();
        seen.forEach(ProcessHandle::destroyForcibly);
    }
}
