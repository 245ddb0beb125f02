package com.stagecast.relay.drill.hosts;

import com.stagecast.relay.host.linux.Priority;
import com.stagecast.relay.host.linux.Syscall;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** This process's garbage collector. Every client waits while it runs, so it must not itself wait for the relay. */
final class Collector {
    private Collector() {}

    /** Gives its threads the priority that the clients have, if the process may. */
    static void takePrecedence() throws IOException {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (nameOf(thread).matches("(GC Thread#\\d+|VM Thread)\n")) {
                    Syscall.SETPRIORITY.call(
                            0, Long.parseLong(thread.getFileName().toString()), Priority.AUDIO.nice);
                }
            }
        }
    }

    private static String nameOf(Path thread) {
        try {
            return Files.readString(thread.resolve("comm"));
        } catch (IOException ended) {
            return "";
        }
    }
}
