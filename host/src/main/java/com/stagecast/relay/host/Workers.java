package com.stagecast.relay.host;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One loop's use of the process's threads for costly work, such as key exchanges. Waking a thread costs nearly as much as such a job.
 * So all the jobs of a turn wake one worker, and the worker wakes the loop once for a millisecond's results.
 */
final class Workers {
    /** Of key exchanges, at about 60 microseconds each. */
    static final int JOBS_IN_A_SLICE = 16;

    /** Beyond this the caller does the work, which slows its intake. */
    private static final int MAX_UNFINISHED = 4096;

    private static final int RESULTS_PER_TURN = 256;
    private static final long SLICE_NS = Timing.MS;

    /** Leaves half of the cores to audio. */
    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

    private static final Executor POOL = Executors.newFixedThreadPool(
            THREADS, Thread.ofPlatform().name("worker-", 0).daemon().factory());

    private final Loop loop;
    private final Queue<Job> jobs = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> results = new ConcurrentLinkedQueue<>();
    private final AtomicInteger unfinished = new AtomicInteger();
    private final AtomicInteger engaged = new AtomicInteger();

    /** @param work returns what is left to do on the loop */
    private record Job(Supplier<Runnable> work, long addedNs) {}

    Workers(Loop loop) {
        this.loop = loop;
    }

    <T> void add(Supplier<T> work, Consumer<T> done) {
        Job job = new Job(() -> attempt(work, done), System.nanoTime());
        if (unfinished.incrementAndGet() > MAX_UNFINISHED) {
            results.add(job.work().get());
        } else {
            jobs.add(job);
        }
        if (!loop.isOnLoop()) {
            wakeLoop();
        }
    }

    /** Call it in each turn, after whatever may have added jobs. A further worker is engaged once a job has had to wait. */
    void dispatch() {
        Job oldest = jobs.peek();
        if (oldest != null && engaged.get() < (System.nanoTime() - oldest.addedNs() < SLICE_NS ? 1 : THREADS)) {
            engaged.incrementAndGet();
            POOL.execute(this::work);
        }
    }

    /** When the loop is next to call, since a long job wakes nobody for those that wait behind it. */
    long dueNs(long nowNs) {
        if (!results.isEmpty() && engaged.get() == 0) {
            return nowNs;
        }
        return !jobs.isEmpty() && engaged.get() < THREADS ? nowNs + 2 * SLICE_NS : Long.MAX_VALUE;
    }

    void runResults() {
        for (int left = RESULTS_PER_TURN; left > 0 && !results.isEmpty(); left--) {
            unfinished.decrementAndGet();
            loop.runSafely(results.remove());
        }
    }

    /** After each slice it goes to the back of the pool's queue, so that loops take turns. */
    private void work() {
        long untilNs = System.nanoTime() + SLICE_NS;
        for (Job job = jobs.poll(); job != null; job = System.nanoTime() < untilNs ? jobs.poll() : null) {
            results.add(job.work().get());
        }
        if (jobs.isEmpty()) {
            engaged.decrementAndGet();
        } else {
            POOL.execute(this::work);
        }
        wakeLoop();
    }

    private void wakeLoop() {
        loop.post(() -> {});
    }

    private static <T> Runnable attempt(Supplier<T> work, Consumer<T> done) {
        try {
            T result = work.get();
            return () -> done.accept(result);
        } catch (RuntimeException | Error e) {
            return () -> {
                throw e; // as if the loop had done the work itself
            };
        }
    }
}
