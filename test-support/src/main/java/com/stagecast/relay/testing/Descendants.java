package com.stagecast.relay.testing;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The processes that this one has started, directly or not, which it ends as it exits. They have to be remembered,
 * because the nodes of {@code stagecast up} leave both their parent and its process group.
 */
final class Descendants {
    private final Set<ProcessHandle> seen = new HashSet<>();

    Descendants() {
        Runtime.getRuntime().addShutdownHook(new Thread(this::end));
    }

    /** Runs a command, and then ends whatever that has left running. It is for the suites that are not Java's. */
    public static void main(String[] command) throws IOException, InterruptedException {
        Descendants descendants = new Descendants();
        Process process = new ProcessBuilder(command).inheritIO().start();
        while (!process.waitFor(1, TimeUnit.SECONDS)) {
            descendants.look();
        }
        System.exit(process.exitValue());
    }

    /** Call it every second, which is less than any node takes to get ready. */
    synchronized void look() {
        seen.removeIf(process -> !process.isAlive());
        ProcessHandle.current().descendants().forEach(seen::add);
    }

    synchronized void end() {
        look();
        seen.forEach(ProcessHandle::destroyForcibly);
    }
}
