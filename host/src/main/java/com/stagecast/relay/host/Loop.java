package com.stagecast.relay.host;

import com.stagecast.relay.host.linux.BootClock;
import com.stagecast.relay.host.linux.Precedence;
import com.stagecast.relay.host.linux.Waiter;
import com.stagecast.relay.host.send.LoadMeter;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that runs machines: it takes tasks from other threads, sleeps when it can, and measures itself. */
public abstract class Loop implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Loop.class);
    private static final int MAX_POSTED = 65_536;
    private static final int MAX_POSTED_PER_TURN = 256;
    private static final long RETRY_TICK_NS = 10 * Timing.MS;
    private static final long BROKEN_NS = 2 * Timing.SECOND;
    private static final long STALL_WINDOW_NS = 60 * Timing.SECOND;
    private static final long HUNG_NS = 10 * Timing.SECOND;

    private static final ThreadLocal<Loop> OF_THREAD = new ThreadLocal<>();

    private final Counters counters;
    private final Counter worstStallUs;
    private final Counter loadPercent;
    private final Counter errors;
    private final BlockingQueue<Runnable> posted = new LinkedBlockingQueue<>(MAX_POSTED);
    private final Queue<Runnable> postedByItself = new ArrayDeque<>();
    private final Map<Machine, Long> failingSinceNs = new HashMap<>();
    private final Queue<Loop> toWake = new ArrayDeque<>();
    private final AtomicBoolean sleeping = new AtomicBoolean();
    private final LoadMeter meter = new LoadMeter();
    private final Precedence precedence = new Precedence(meter::load);
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final Set<Runnable> refusals = ConcurrentHashMap.newKeySet();
    private final Waiter waiter;
    private final Thread thread;
    private volatile boolean closed;
    private volatile boolean ended;
    private volatile long lastTurnNs = BootClock.nowNs();
    private long stallWindowStartNs = lastTurnNs;
    private boolean holdsWakeUps;
    private long stallNs;
    private long previousStallNs;
    private long nextLogNs;

    protected Loop(String name, int... watchedFds) throws IOException {
        this(name, new Counters(), "", watchedFds);
    }

    /** For one of several loops that share counters. The label tells their gauges apart. */
    Loop(String name, Counters counters, String label, int... watchedFds) throws IOException {
        this.counters = counters;
        worstStallUs = counters.get("loop_worst_stall_us" + label);
        loadPercent = counters.get("loop_load_percent" + label);
        errors = counters.get("loop_errors_total");
        waiter = new Waiter(watchedFds);
        thread = Thread.ofPlatform().name(name).daemon().unstarted(this::run);
    }

    /** Receives, calls {@link #runPosted}, ticks and sends. Returns when the next turn is due. */
    protected abstract long turn();

    /** Until when the watched descriptors need not wake the thread. */
    protected long gathersUntilNs() {
        return Long.MIN_VALUE;
    }

    /** Called a few times a second, to read what is too dear to read in every turn. */
    protected abstract void measure();

    /** Called once, after the last turn. */
    protected abstract void release();

    public final long nowNs() {
        return BootClock.nowNs();
    }

    public final Counters counters() {
        return counters;
    }

    /** The share of the last moments, from 0 to 1, for which the thread was awake. */
    public double load() {
        return meter.load();
    }

    /** Runs a task on the loop's thread. Another thread waits here while the queue is full. */
    public final void post(Runnable task) {
        if (isOnLoop()) {
            postedByItself.add(task);
            return;
        }
        try {
            boolean queued = posted.offer(task);
            while (!queued && !closed) {
                queued = posted.offer(task, 100, TimeUnit.MILLISECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        Loop sender = OF_THREAD.get();
        if (sender == null || !sender.holdsWakeUps) {
            wakeForTasks();
        } else if (!sender.toWake.contains(this)) {
            sender.toWake.add(this);
        }
    }

    private void wakeForTasks() {
        if (wakesForTasks() && sleeping.compareAndSet(true, false)) {
            waiter.wake();
        }
    }

    /** Until {@link #sendWakeUps}, this thread wakes no loop that it gives tasks, so that each wakes once for all of them. */
    protected final void holdWakeUps() {
        holdsWakeUps = true;
    }

    protected final void sendWakeUps() {
        holdsWakeUps = false;
        while (!toWake.isEmpty()) {
            toWake.remove().wakeForTasks();
        }
    }

    /** Computes a value on the loop's thread. The answer fails if the loop ends first, or has ended. */
    public final <T> CompletableFuture<T> ask(Supplier<T> question) {
        CompletableFuture<T> answer = CompletableFuture.supplyAsync(question, this::post);
        Runnable refusal =
                () -> answer.completeExceptionally(new IllegalStateException(thread.getName() + " has ended"));
        refusals.add(refusal);
        var _ = answer.whenComplete((_, _) -> refusals.remove(refusal));
        if (ended) {
            refusal.run();
        }
        return answer;
    }

    /** Whether the thread runs, and is not stuck in one turn. */
    public boolean isAlive() {
        return thread.isAlive() && nowNs() - lastTurnNs < HUNG_NS;
    }

    /** Completes if the thread ends although nobody closed the loop. */
    public final CompletableFuture<Throwable> failure() {
        return failure;
    }

    /** Stops after the current turn, and waits for that unless it is called from the loop itself. */
    @Override
    public final void close() {
        if (closed) {
            return;
        }
        closed = true;
        if (thread.getState() == Thread.State.NEW) {
            thread.start();
        }
        waiter.wake();
        try {
            if (!isOnLoop()) {
                thread.join(HUNG_NS / Timing.MS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Puts the loop's thread ahead of others on its core, if the process may. Call it on that thread. */
    protected final boolean takePrecedence() {
        return precedence.take();
    }

    /** Has one more descriptor wake the thread, for good. Call it on that thread. */
    protected final void watch(int fd) {
        waiter.watch(fd);
    }

    /** A loop that never sleeps for long may leave other threads' tasks for its next turn. Any thread calls it. */
    protected boolean wakesForTasks() {
        return true;
    }

    /** Shows that a long turn is getting on. */
    final void advance() {
        precedence.advance();
    }

    protected final void startThread() {
        thread.start();
    }

    protected final boolean isOnLoop() {
        return Thread.currentThread().equals(thread);
    }

    protected final void runPosted() {
        for (int left = postedByItself.size(); left > 0; left--) {
            runSafely(postedByItself.remove());
        }
        for (int left = Math.min(posted.size(), MAX_POSTED_PER_TURN); left > 0; left--) {
            runSafely(posted.remove());
        }
    }

    protected final void deliver(Machine machine, Address from, Reader datagram) {
        advance();
        try {
            machine.onDatagram(from, datagram);
        } catch (MalformedException e) {
            counters.dropped("malformed").increment();
        } catch (RuntimeException | StackOverflowError e) {
            survive(e);
        }
    }

    protected final long tick(Machine machine) {
        advance();
        try {
            long dueNs = machine.onTick();
            if (!failingSinceNs.isEmpty()) {
                failingSinceNs.remove(machine);
            }
            return dueNs;
        } catch (RuntimeException | StackOverflowError e) {
            survive(e);
            if (isVital(machine) && nowNs() - failingSinceNs.computeIfAbsent(machine, _ -> nowNs()) > BROKEN_NS) {
                throw new IllegalStateException("every tick fails", e);
            }
            return nowNs() + RETRY_TICK_NS;
        }
    }

    /** Whether the loop is of no use without this machine, and so ends if the machine can no longer finish a tick. */
    protected boolean isVital(Machine machine) {
        return false;
    }

    protected final void runSafely(Runnable task) {
        advance();
        try {
            task.run();
        } catch (RuntimeException | StackOverflowError e) {
            survive(e);
        }
    }

    /** A bug that one datagram can reach must not become a way to stop every node that the datagram is sent to. */
    private void survive(Throwable bug) {
        errors.increment();
        if (nowNs() >= nextLogNs) {
            nextLogNs = nowNs() + Timing.SECOND;
            LOG.error("{} hit a bug and carries on", thread.getName(), bug);
        }
    }

    private void run() {
        OF_THREAD.set(this);
        try (waiter;
                precedence) {
            while (!closed) {
                long dueNs = turn();
                advance();
                long endNs = nowNs();
                stallNs = Math.max(stallNs, endNs - lastTurnNs);
                if (meter.update(endNs)) {
                    publish(endNs);
                }
                sleepUntil(endNs, Math.min(dueNs, endNs + LoadMeter.WINDOW_NS));
            }
        } catch (RuntimeException | Error e) {
            failure.complete(e);
            LOG.error("{} cannot go on", thread.getName(), e);
        } finally {
            closed = true;
            ended = true;
            refusals.forEach(Runnable::run);
            release();
        }
    }

    private void sleepUntil(long fromNs, long dueNs) {
        long wokeNs = fromNs;
        if (dueNs > fromNs && postedByItself.isEmpty()) {
            sleeping.set(true);
            if (posted.isEmpty()) {
                if (fromNs < gathersUntilNs()) {
                    waiter.nap(Math.min(dueNs, gathersUntilNs()) - fromNs);
                } else {
                    waiter.await(dueNs - fromNs);
                }
                // Oversleeping, as in a collector's pause, is a stall like any other.
                wokeNs = Math.min(nowNs(), dueNs);
                meter.slept(wokeNs - fromNs);
            }
            sleeping.set(false);
        }
        lastTurnNs = wokeNs;
    }

    /** The worst stall covers the last one to two minutes, so that no scrape misses it and an alert can end. */
    private void publish(long nowNs) {
        worstStallUs.set(Math.max(stallNs, previousStallNs) / 1000);
        loadPercent.set(Math.round(100 * load()));
        if (nowNs - stallWindowStartNs >= STALL_WINDOW_NS) {
            stallWindowStartNs = nowNs;
            previousStallNs = stallNs;
            stallNs = 0;
        }
        measure();
    }
}
