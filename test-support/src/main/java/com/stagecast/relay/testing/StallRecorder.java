package com.stagecast.relay.testing;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The program that writes what {@link Stalls} reads. On each core a thread does nothing but sleep. The whole JVM runs
 * in the real-time scheduling class, which neither tests nor the product use, so only the machine can wake it late.
 */
final class StallRecorder {
    /** A quarter of a frame's life, as in drills. With a third of 8 cores stolen, one second in 300 has such a stall. */
    private static final long STALL_MS = 100;

    /**
     * A shorter delay is a stall if it brings those of the last second to this. A third of the time must not be one, or
     * a busy host would give no clean window.
     */
    private static final long STARVED_MS_PER_S = 500;

    private static final long SLEEP_MS = 10;
    private static final long REPORT_MS = 50;

    private final Queue<String> unwritten = new ConcurrentLinkedQueue<>();

    private StallRecorder() {}

    /** Takes the file of stalls. It ends with its parent. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        new StallRecorder().record(Path.of(arguments[0]));
    }

    private void record(Path file) throws IOException, InterruptedException {
        List<Sleeper> sleepers = new ArrayList<>();
        for (int core : allowedCores()) {
            Sleeper sleeper = new Sleeper(core);
            sleepers.add(sleeper);
            startDaemon(sleeper::watch);
        }
        ProcessHandle parent = ProcessHandle.current().parent().orElseThrow();
        Path next = Path.of(file + ".next");
        while (parent.isAlive()) {
            long untilMs = sleepers.stream().mapToLong(one -> one.wokeMs).min().orElseThrow();
            while (!unwritten.isEmpty()) {
                Files.writeString(file, unwritten.remove(), APPEND);
            }
            if (untilMs > 0) {
                Files.move(Files.writeString(next, untilMs + "\n"), Stalls.progressOf(file), ATOMIC_MOVE);
            }
            Thread.sleep(REPORT_MS);
        }
    }

    private final class Sleeper {
        private final int core;
        private final List<Delay> lastSecond = new ArrayList<>();
        private volatile long wokeMs;

        Sleeper(int core) {
            this.core = core;
        }

        void watch() throws IOException, InterruptedException {
            keepTo(core);
            long beforeNs = System.nanoTime();
            long beforeMs = System.currentTimeMillis();
            while (true) {
                LockSupport.parkNanos(beforeNs + MILLISECONDS.toNanos(SLEEP_MS) - System.nanoTime());
                long nowNs = System.nanoTime();
                long nowMs = System.currentTimeMillis();
                // Only the wall clock shows that a virtual machine was paused. It is rounded, hence the 1.
                long sleptMs = Math.max(NANOSECONDS.toMillis(nowNs - beforeNs), Math.abs(nowMs - beforeMs) - 1);
                noteDelay(sleptMs - SLEEP_MS, nowMs);
                wokeMs = nowMs;
                beforeNs = nowNs;
                beforeMs = nowMs;
            }
        }

        private void noteDelay(long lateMs, long nowMs) {
            if (lateMs <= 0) {
                return;
            }
            lastSecond.removeIf(delay -> delay.toMs < nowMs - 1000);
            lastSecond.add(new Delay(nowMs - lateMs, nowMs));
            long lostMs = 0;
            for (Delay delay : lastSecond) {
                lostMs += delay.toMs - delay.fromMs;
            }
            if (lateMs >= STALL_MS || lostMs >= STARVED_MS_PER_S) {

                unwritten.add((nowMs - lateMs) + " " + nowMs + " " + core + "\n");
                lastSecond.clear();
            }
        }
    }

    private record Delay(long fromMs, long toMs) {}

    private interface Task {
        void run() throws IOException, InterruptedException;
    }

    private static void startDaemon(Task task) {
        Thread thread = new Thread(() -> {
            try {
                task.run();
            } catch (IOException | InterruptedException e) {
                e.printStackTrace();
                System.exit(1);
            }
        });
        thread.setDaemon(true);
        thread.start();
    }

    private static void keepTo(int core) throws IOException, InterruptedException {
        Path thread = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName();
        ProcessBuilder taskset = new ProcessBuilder("taskset", "-pc", Integer.toString(core), thread.toString());
        if (taskset.redirectOutput(Redirect.DISCARD).start().waitFor() != 0) {
            throw new IOException("cannot keep a thread on core " + core);
        }
    }

    private static int[] allowedCores() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .flatMap(line -> Stream.of(line.replaceAll(".*\\s", "").split(",")))
                .flatMapToInt(range -> IntStream.rangeClosed(
                        Integer.parseInt(range.replaceAll("-.*", "")), Integer.parseInt(range.replaceAll(".*-", ""))))
                .toArray();
    }
}
