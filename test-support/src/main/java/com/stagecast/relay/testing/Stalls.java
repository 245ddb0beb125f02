package com.stagecast.relay.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * When the machine stood still, as the {@link StallRecorder} of the running suite saw it.
 *
 * <p>{@code $STAGECAST_STALLS} names a file with a line "FROM TO CORE" for each stall, in milliseconds since 1970. The file
 * of that name plus ".until" holds the time up to which the list is complete. With no such variable, nothing stalls.
 */
public final class Stalls {
    static final String VARIABLE = "STAGECAST_STALLS";

    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private Stalls() {}

    /** The longest stall that touches a span, or 0. It waits until the recorder has seen the span's end. */
    public static long longestMs(long fromMs, long toMs) {
        String file = System.getenv(VARIABLE);
        return file == null ? 0 : longestMs(Path.of(file), fromMs, toMs);
    }

    static long longestMs(Path file, long fromMs, long toMs) {
        try {
            awaitProgress(file, toMs);
            String text = Files.readString(file);
            return text.substring(0, text.lastIndexOf('\n') + 1)
                    .lines()
                    .map(line -> line.split(" "))
                    .filter(stall -> Long.parseLong(stall[0]) <= toMs && Long.parseLong(stall[1]) >= fromMs)
                    .mapToLong(stall -> Long.parseLong(stall[1]) - Long.parseLong(stall[0]))
                    .max()
                    .orElse(0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void awaitProgress(Path file, long toMs) throws IOException {
        Path progress = progressOf(file);
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        while (!Files.exists(progress)
                || Long.parseLong(Files.readString(progress).strip()) < toMs) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new IOException("nothing records the machine's stalls in " + file);
            }
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
    }

    static Path progressOf(Path file) {
        return Path.of(file + ".until");
    }
}
