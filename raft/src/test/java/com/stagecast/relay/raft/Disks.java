package com.stagecast.relay.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.stagecast.relay.raft.store.Internals;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** What can happen to a stopped member's directory. */
final class Disks {
    private Disks() {}

    static void wipe(Path directory) throws IOException {
        FileUtils.deleteFully(directory);
    }

    /** Makes {@code to} a copy of {@code from}. */
    static void copy(Path from, Path to) throws IOException {
        wipe(to);
        for (Path file : files(from, ".*")) {
            Path copy = to.resolve(from.relativize(file));
            Files.createDirectories(copy.getParent());
            Files.copy(file, copy);
        }
    }

    /** The files whose names match, in the order of their names. */
    static List<Path> files(Path directory, String names) throws IOException {
        try (Stream<Path> all = Files.walk(directory)) {
            return all.filter(Files::isRegularFile)
                    .filter(file -> !directory.relativize(file).startsWith("set-aside"))
                    .filter(file -> file.getFileName().toString().matches(names))
                    .sorted()
                    .toList();
        }
    }

    /** The member may be running. False also if a file was renamed meanwhile. */
    static boolean logHolds(Path directory, String text) {
        try {
            for (Path file : files(directory, "log_.*")) {
                if (Files.readString(file, ISO_8859_1).contains(text)) {
                    return true;
                }
            }
            return false;
        } catch (IOException | UncheckedIOException renamed) {
            return false;
        }
    }

    /** Flips a bit at this share of the way through the file, not counting its padding. */
    static void corrupt(Path file, double share) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        if (bytes.length > 0) {
            bytes[(int) (usedLength(bytes) * share)] ^= 0x10;
            Files.write(file, bytes);
        }
    }

    /** Leaves the start of one more entry in the open log file, as a power cut in the middle of a write does. */
    static void tear(Path directory) throws IOException {
        for (Path file : files(directory, "log_inprogress_.*")) {
            byte[] bytes = Files.readAllBytes(file);
            int end = Internals.soundBytes(file);
            if (end > 0 && end + 3 < bytes.length && usedLength(bytes) <= end) {
                System.arraycopy(new byte[] {100, 8, 1}, 0, bytes, end, 3);
                Files.write(file, bytes);
            }
        }
    }

    private static int usedLength(byte[] bytes) {
        int length = bytes.length;
        while (length > 0 && bytes[length - 1] == 0) {
            length--;
        }
        return length;
    }
}
