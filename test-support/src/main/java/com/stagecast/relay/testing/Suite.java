package com.stagecast.relay.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/**
 * Runs a suite's command, ends whatever that has left running, and fails if any of its processes crashed. Meanwhile it
 * records the machine's {@link Stalls} on the suite's cores.
 */
final class Suite {
    private static final String PRIORITY = "50";

    private Suite() {}

    public static void main(String[] command) throws IOException, InterruptedException {
        Descendants descendants = new Descendants();
        Crashes crashes = new Crashes();
        ProcessBuilder suite = new ProcessBuilder(command)
                .redirectInput(ProcessBuilder.Redirect.INHERIT)
                .redirectErrorStream(true);
        Optional<Path> stalls = recordStalls();
        stalls.ifPresent(file -> suite.environment().put(Stalls.VARIABLE, file.toString()));
        Process process = suite.start();
        Queue<String> output = new ConcurrentLinkedQueue<>();
        Thread copier = new Thread(() -> process.inputReader(ISO_8859_1).lines().forEach(line -> {
            output.add(line);
            System.out.writeBytes((line + '\n').getBytes(ISO_8859_1));
        }));
        copier.start();
        do {
            descendants.look().forEach(crashes::watch);
        } while (!process.waitFor(1, TimeUnit.SECONDS));
        long endedMs = System.currentTimeMillis();
        if (stalls.isPresent()) {
            Stalls.awaitProgress(stalls.get(), endedMs);
        }
        descendants.end();
        copier.join(TimeUnit.SECONDS.toMillis(10));

        if (stalls.isPresent() && Files.size(stalls.get()) > 0) {
            System.out.printf(
                    "Stalls of a core: %d, the longest of %d ms%n",
                    Files.readAllLines(stalls.get()).size(), Stalls.longestMs(stalls.get(), 0, endedMs));
        }
        List<String> found = crashes.find(String.join("\n", output));
        found.forEach(crash -> System.out.println("CRASH in " + crash));
        System.exit(found.isEmpty() ? process.exitValue() : 1);
    }

    /** The files are in memory, so that a busy disk does not hold up their readers. */
    private static Optional<Path> recordStalls() throws IOException, InterruptedException {
        if (new ProcessBuilder("chrt", "--fifo", PRIORITY, "true").start().waitFor() != 0) {
            System.out.println("This user may not run chrt --fifo, so a stall of the machine can fail a timed test.");
            return Optional.empty();
        }
        Path file = Files.createTempFile(Path.of("/dev/shm"), "stagecast-stalls", "");
        file.toFile().deleteOnExit();
        Stalls.progressOf(file).toFile().deleteOnExit();
        new ProcessBuilder(
                        "chrt",
                        "--fifo",
                        PRIORITY,
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xint",
                        "-Xmx16m",
                        "-XX:+UseSerialGC",
                        "-XX:-UsePerfData",
                        "--class-path=" + System.getProperty("java.class.path"),
                        StallRecorder.class.getName(),
                        file.toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        Stalls.awaitProgress(file, 0);
        return Optional.of(file);
    }
}
