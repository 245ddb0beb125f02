package com.stagecast.relay.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.platform.commons.support.AnnotationSupport.findAnnotation;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Timeout;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestSource;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;

/**
 * Ends the JVM of a test that outlasts its timeout, and ends every process that the tests started when their JVM ends.
 *
 * <p>JUnit's own timeout only interrupts, which neither a busy loop nor a deadlock notices. It also leaves out
 * constructors and property tests.
 */
public final class Watchdog implements TestExecutionListener {
    /** The root pom gives JUnit the same default. */
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(5);

    /** Time to set up, and for a test that JUnit has interrupted to tidy up and fail in the ordinary way. */
    private static final Duration GRACE = Duration.ofSeconds(Long.getLong("stagecast.test.graceSeconds", 60));

    private final Map<TestIdentifier, Long> deadlinesNs = new HashMap<>();

    private final Descendants descendants = new Descendants();
    private boolean watching;

    @Override
    public synchronized void executionStarted(TestIdentifier test) {
        deadlinesNs.put(test, deadlineNs(test));
        if (!watching) {
            watching = true;
            Thread thread = new Thread(this::watch, "test-watchdog");
            thread.setDaemon(true);
            thread.start();
        }
    }

    @Override
    public synchronized void executionFinished(TestIdentifier test, TestExecutionResult result) {
        deadlinesNs.remove(test);
        deadlinesNs.replaceAll((other, deadlineNs) -> isParent(other, test) ? deadlineNs(other) : deadlineNs);
    }

    private void watch() {
        while (true) {
            LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
            descendants.look();
            haltIfHung();
        }
    }

    /** A class is timed only between its tests. */
    private synchronized void haltIfHung() {
        deadlinesNs.forEach((test, deadlineNs) -> {
            if (System.nanoTime() - deadlineNs > 0
                    && deadlinesNs.keySet().stream().noneMatch(other -> isParent(test, other))) {
                report(test);
                descendants.end();
                Runtime.getRuntime().halt(1);
            }
        });
    }

    /** Maven buffers {@code System.err}, and a halt would lose what is in the buffer. */
    private static void report(TestIdentifier test) {
        PrintStream err = new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8);
        err.println("[ERROR] " + test.getUniqueId() + " has outlasted its timeout, so its JVM ends. Its threads:");
        Thread.getAllStackTraces().forEach((thread, stack) -> {
            err.println('"' + thread.getName() + "\" " + thread.getState());
            for (StackTraceElement frame : stack) {
                err.println("    at " + frame);
            }
        });
    }

    private static boolean isParent(TestIdentifier parent, TestIdentifier child) {
        return child.getParentIdObject().equals(Optional.of(parent.getUniqueIdObject()));
    }

    private static long deadlineNs(TestIdentifier test) {
        long timeoutNs = test.getSource()
                .flatMap(Watchdog::declaredTimeout)
                .map(timeout -> timeout.unit().toNanos(timeout.value()))
                .orElse(DEFAULT_TIMEOUT.toNanos());
        return System.nanoTime() + timeoutNs + GRACE.toNanos();
    }

    private static Optional<Timeout> declaredTimeout(TestSource source) {
        if (source instanceof MethodSource method) {
            return findAnnotation(method.getJavaMethod(), Timeout.class)
                    .or(() -> findAnnotation(method.getJavaClass(), Timeout.class));
        }
        return source instanceof ClassSource type
                ? findAnnotation(type.getJavaClass(), Timeout.class)
                : Optional.empty();
    }
}
