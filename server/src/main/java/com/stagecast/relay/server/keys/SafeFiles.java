package com.stagecast.relay.server.keys;

import com.stagecast.relay.raft.store.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Replaces files so that a reader, or a power cut, finds the old text or the new and never a part. */
public final class SafeFiles {
    private SafeFiles() {}

    public static void writeSecret(Path file, String text) throws IOException {
        write(file, text, "rw-------");
    }

    public static void writePublic(Path file, String text) throws IOException {
        write(file, text, "rw-r--r--");
    }

    private static void write(Path file, String text, String permissions) throws IOException {
        Path folder = file.toAbsolutePath().resolveSibling("");
        Durable.createDirectories(folder);
        Path draft = Files.createTempFile(folder, ".", ".new");
        Files.writeString(draft, text, StandardOpenOption.SYNC);
        Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString(permissions));
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        Durable.sync(folder);
    }
}
