package com.stagecast.relay.raft.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** File operations that survive a power cut once they return. */
public final class Durable {
    private Durable() {}

    /** Replaces a file whole, or not at all. */
    public static void write(Path file, byte[] bytes) throws IOException {
        write(file, ByteString.copyFrom(bytes));
    }

    static void write(Path file, ByteString bytes) throws IOException {
        Path partial = file.resolveSibling(file.getFileName() + ".partial");
        try (OutputStream out = Files.newOutputStream(partial)) {
            bytes.newInput().transferTo(out);
        }
        sync(partial);
        move(partial, file);
    }

    /** The same in a folder that is not ours: it follows links, keeps the file's permissions, and touches no other file. A new file is its owner's alone. */
    public static void writeForUser(Path name, byte[] bytes) throws IOException {
        FileChannel.open(
                        name,
                        Set.of(CREATE, APPEND),
                        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))
                .close();
        Path file = name.toRealPath();
        Path partial = Files.createTempFile(parentOf(file), ".", ".partial");
        try {
            Files.write(partial, bytes);
            Files.setPosixFilePermissions(partial, Files.getPosixFilePermissions(file));
            sync(partial);
            move(partial, file);
        } finally {
            Files.deleteIfExists(partial);
        }
    }

    static void move(Path from, Path to) throws IOException {
        Files.move(from, to, ATOMIC_MOVE);
        sync(parentOf(to));
    }

    static void delete(Path file) throws IOException {
        if (Files.deleteIfExists(file)) {
            sync(parentOf(file));
        }
    }

    public static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(parentOf(directory));
            Files.createDirectories(directory);
            sync(parentOf(directory));
        }
    }

    /** The same, but only the owner may enter it. One that is there already may be another user's mount, and keeps its mode. */
    static void createPrivateDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(parentOf(directory));
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            sync(parentOf(directory));
        }
    }

    public static void sync(Path fileOrDirectory) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrDirectory)) {
            channel.force(true);
        }
    }

    private static Path parentOf(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }
}
