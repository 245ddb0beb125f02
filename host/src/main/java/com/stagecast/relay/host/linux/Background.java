package com.stagecast.relay.host.linux;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * For a process that may not raise a {@link Priority}: it may still lower that of the threads whose work can wait. They
 * then also lose to other processes, so this is done only on one core, where they have nowhere else to run.
 */
public final class Background {
    /** The compilers, the collector, the carriers of handshakes and our workers, as the kernel names them. */
    private static final List<String> NAMES =
            List.of("C1 Compiler", "C2 Compiler", "ZWorker", "ForkJoinPool", "worker-", "recorder-io");

    private static final int NICE = 15;
    private static final AtomicBoolean STARTED = new AtomicBoolean();

    private Background() {}

    /** Such threads come and go, so this keeps looking for them. */
    @SuppressWarnings("FutureReturnValueIgnored") // it runs for as long as the process
    public static void yieldIfOnOneCore() {
        if (Runtime.getRuntime().availableProcessors() == 1 && !STARTED.getAndSet(true)) {
            Executors.newSingleThreadScheduledExecutor(
                            Thread.ofPlatform().name("background").daemon().factory())
                    .scheduleWithFixedDelay(Background::lower, 0, 500, TimeUnit.MILLISECONDS);
        }
    }

    private static void lower() {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (NAMES.stream().anyMatch(Files.readString(thread.resolve("comm"))::startsWith)) {
                    Syscall.SETPRIORITY.call(
                            0, Long.parseLong(thread.getFileName().toString()), NICE);
                }
            }
        } catch (IOException threadHasEnded) {
            // The next round sees the rest.
        }
    }
}
