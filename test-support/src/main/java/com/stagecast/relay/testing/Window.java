package com.stagecast.relay.testing;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongBinaryOperator;

/**
 * The span of real time in which a test measures something. If the machine stalls in it, the window is void: its
 * result is thrown away unseen, and the trial runs again.
 *
 * <p>A trial asserts what must hold on any machine, and whatever it throws ends the test. It returns what a stall could
 * spoil, and the test checks its limits on that.
 */
public final class Window {
    /** The timeout for a test with a window. */
    public static final int TIMEOUT_MINUTES = 12;

    /** No trial starts after this. */
    private static final int PATIENCE_MINUTES = 8;

    static final int MOST_TRIES = 12;

    /** The backlog of a stall lasts a while. */
    private static final long LEAD_MS = 1000;

    private final boolean isRepeat;
    private long fromMs = System.currentTimeMillis();
    private long toMs;
    private String flaw = "";

    /** Sets up, measures between {@link #open} and {@link #close}, and leaves all ready for another try. */
    public interface Trial<T> {
        T run(Window window) throws Exception;
    }

    private Window(boolean isRepeat) {
        this.isRepeat = isRepeat;
    }

    /** Returns the result of the first window with no stall, and fails if none comes. */
    public static <T> T measure(String what, Trial<T> trial) throws Exception {
        return measure(what, 0, trial);
    }

    /** The same for a result that stalls up to this length cannot change. */
    public static <T> T measure(String what, long harmlessMs, Trial<T> trial) throws Exception {
        return measure(what, harmlessMs, trial, Stalls::longestMs);
    }

    static <T> T measure(String what, long harmlessMs, Trial<T> trial, LongBinaryOperator longestStallMs)
            throws Exception {
        long endNs = System.nanoTime() + Duration.ofMinutes(PATIENCE_MINUTES).toNanos();
        List<String> flaws = new ArrayList<>();
        while (flaws.size() < MOST_TRIES && System.nanoTime() - endNs < 0) {
            Window window = new Window(!flaws.isEmpty());
            T result = trial.run(window);
            if (window.toMs == 0) {
                window.close();
            }
            long stallMs = longestStallMs.applyAsLong(window.fromMs - LEAD_MS, window.toMs);
            String flaw = stallMs > harmlessMs ? "a core stalled for " + stallMs + " ms" : window.flaw;
            if (flaw.isEmpty()) {
                return result;
            }
            System.out.println("Void window: " + what + ", since " + flaw);
            flaws.add(flaw);
        }
        throw new AssertionError("VOID: every window for " + what + " was void, so its limits are unproved: " + flaws);
    }

    /** Whether an earlier try has been void. */
    public boolean isRepeat() {
        return isRepeat;
    }

    /** Without this call, the window opens with the trial. */
    public void open() {
        fromMs = System.currentTimeMillis();
    }

    /** Without this call, the window closes with the trial. */
    public void close() {
        toMs = System.currentTimeMillis();
    }

    /** For a span that another process has measured, in milliseconds since 1970. */
    public void set(long fromMs, long toMs) {
        this.fromMs = fromMs;
        this.toMs = toMs;
    }

    /** For a measuring tool that has itself fallen behind. The result must play no part in this decision. */
    public void spoil(String why) {
        flaw = why;
    }
}
