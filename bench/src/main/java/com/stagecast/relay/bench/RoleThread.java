package com.stagecast.relay.bench;

import com.stagecast.relay.protocol.wire.Role;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/** The thread on which a node runs one of its roles. */
public final class RoleThread {
    private RoleThread() {}

    /** For how long it has run, as the kernel counts. */
    public static long cpuNs(long pid, Role role) throws IOException {
        String name = role.name().toLowerCase(Locale.ROOT);
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/" + pid + "/task"))) {
            for (Path thread : threads) {
                if (Files.readString(thread.resolve("comm")).strip().equals(name)) {
                    return Long.parseLong(
                            Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
                }
            }
        }
        throw new IOException("process " + pid + " has no thread named " + name);
    }
}
