package com.stagecast.relay.host;

import com.stagecast.relay.host.linux.BootClock;
import com.stagecast.relay.host.linux.Precedence;
import com.stagecast.relay.host.linux.Waiter;
import com.stagecast.relay.host.send.LoadMeter;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.env.TurnLock;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread that runs machines: it takes tasks from other threads, sleeps when it can, and measures itself. The threads of
 * {@linkplain #addSibling siblings} also run each other's turns, as their {@link TurnLock}s allow. "The loop's thread" is then
 * whichever is in its turn.
 */
public abstract class Loop implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Loop.class);
    private static final int MAX_POSTED = 65_536;
    private static final int MAX_POSTED_PER_TURN = 256;
    private static final long RETRY_TICK_NS = 10 * Timing.MS;
    private static final long BROKEN_NS = 2 * Timing.SECOND;
    private static final long STALL_WINDOW_NS = 60 * Timing.SECOND;
    private static final long HUNG_NS = 10 * Timing.SECOND;
    private static final long LONG_TURN_NS = Timing.MS / 2;

    /** While another thread is in its turn. That one wakes it, unless it ends the turn just as the nap begins. */
    private static final long LOCKED_NAP_NS = Timing.MS;

    /** A loop that is busier has long turns, for which its own thread is worth waking. */
    private static final double LIGHT_LOAD = 0.3;

    private static final ThreadLocal<Loop> OF_THREAD = new ThreadLocal<>();

    private final Counters counters;
    private final Counter worstStallUs;
    private final Counter loadPercent;
    private final Counter errors;
    private final Counter helpedTurns;
    private final BlockingQueue<Runnable> posted = new LinkedBlockingQueue<>(MAX_POSTED);
    private final Queue<Runnable> postedByItself = new ArrayDeque<>();
    private final Map<Machine, Long> failingSinceNs = new HashMap<>();
    private final Queue<Loop> toWake = new ArrayDeque<>();
    private final AtomicBoolean sleeping = new AtomicBoolean();
    private final LoadMeter meter = new LoadMeter();
    private final Precedence precedence = new Precedence(meter::load);
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final Set<Runnable> refusals = ConcurrentHashMap.newKeySet();
    private final TurnLock lock = new TurnLock(BootClock.nowNs());
    private final Waiter waiter;
    private final Thread thread;
    private volatile Loop[] siblings = {this};
    private volatile long alarmNs;
    private volatile long napsUntilNs;
    private volatile boolean naps;

    /** The loop whose thread is in this one's turn. */
    private @Nullable Loop runner;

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
        helpedTurns = counters.get("loop_helped_turns_total");
        waiter = new Waiter(watchedFds);
        thread = Thread.ofPlatform().name(name).daemon().unstarted(this::run);
    }

    /** Receives, calls {@link #runPosted}, ticks and sends. Returns when the next turn is due. */
    protected abstract long turn();

    /** Sends what this thread has held back in a turn, which may have been a sibling's. */
    protected void flush() {}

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

    /** The share of the last moments, from 0 to 1, for which the loop had work, or was late for it. */
    public double load() {
        return meter.load();
    }

    /** The longest that a turn's datagrams have lately taken to leave. */
    public long sendDelayNs() {
        return lock.sendDelayNs(nowNs());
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
        if (siblings.length > 1) {
            lock.onTask(nowNs());
        }
        Loop sender = OF_THREAD.get();
        if (sender == null || !sender.holdsWakeUps) {
            wakeForTasks();
        } else if (!sender.toWake.contains(this)) {
            sender.toWake.add(this);
        }
    }

    /** Wakes no thread that naps for a moment while it gathers datagrams, since a turn follows the nap. */
    public final void postUnhurried(Runnable task) {
        if (!naps || !posted.offer(task)) {
            post(task);
        } else if (!naps) {
            wakeForTasks(); // It may have had its turn meanwhile, and gone to sleep.
        }
    }

    private void wakeForTasks() {
        if (wakesForTasks() && sleeping.compareAndSet(true, false)) {
            waiter.wake();
        }
    }

    /** For the rest of this turn, its thread wakes no loop that it gives tasks, so that each wakes once for all of them. */
    protected final void holdWakeUps() {
        runner().holdsWakeUps = true;
    }

    /** Call it between the parts of a turn. */
    protected final void sendWakeUpsIfLong() {
        if (!runner().toWake.isEmpty() && nowNs() - lastTurnNs > LONG_TURN_NS) {
            runner().wakeOthers();
        }
    }

    /** From now on these run each other's turns. Each first finishes the tasks that it has, which may be about its own thread. */
    public static void makeSiblings(List<? extends Loop> loops) {
        loops.forEach(loop -> loop.ask(() -> loop).join());
        Loop[] all = loops.toArray(Loop[]::new);
        for (Loop each : all) {
            each.siblings = all;
        }
    }

    /** From now on they and their other siblings run each other's turns. Both must have been started. */
    protected final void addSibling(Loop other) {
        Loop[] all = Stream.concat(Stream.of(siblings), Stream.of(other)).toArray(Loop[]::new);
        for (Loop each : all) {
            each.siblings = all;
        }
    }

    /** The loop whose thread is in this one's turn. */
    final Loop runner() {
        Loop now = runner;
        return now == null ? this : now;
    }

    private void wakeOthers() {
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
            if (!isOnLoop() && !Thread.currentThread().equals(thread)) {
                thread.join(HUNG_NS / Timing.MS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Puts the loop's thread ahead of others on its core, if the process may. Call it in a turn, before it has siblings. */
    protected final boolean takePrecedence() {
        return precedence.take();
    }

    /** Has one more descriptor wake the thread, for good. Call it in a turn. */
    protected final void watch(int fd) {
        waiter.watch(fd);
        waiter.wake();
    }

    /** A loop that never sleeps for long may leave other threads' tasks for its next turn. Any thread calls it. */
    protected boolean wakesForTasks() {
        return true;
    }

    /** Shows that a long turn is getting on. */
    final void advance() {
        runner().precedence.advance();
    }

    protected final void startThread() {
        thread.start();
    }

    /** Of its own thread. */
    public final long threadId() {
        return thread.threadId();
    }

    protected final boolean isOnLoop() {
        Loop now = runner; // A stale value cannot be the caller's, who cleared its own.
        return now != null && Thread.currentThread().equals(now.thread);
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
                if (lock.tryLockAsOwner()) {
                    runTurnOf(this);
                    Loop next = keepOneWakeUp();
                    finishTurnOf(this);
                    if (next != null && !next.closed && next.lock.tryLock()) {
                        runTurnOf(next);
                        finishTurnOf(next);
                    } else if (next != null) {
                        next.wakeForTasks();
                    }
                }
                sleepUntil(helpSiblings());
            }
        } catch (RuntimeException | Error e) {
            fail(e);
        } finally {
            closed = true;
            while (!lock.tryLock()) {
                LockSupport.parkNanos(LOCKED_NAP_NS);
            }
            runner = this;
            ended = true;
            refusals.forEach(Runnable::run);
            release();
        }
    }

    private void fail(Throwable cause) {
        failure.complete(cause);
        closed = true;
        waiter.wake();
        LOG.error("{} cannot go on", thread.getName(), cause);
    }

    /** Runs the turns that are overdue, and returns when to look again. */
    private long helpSiblings() {
        long helpAtNs = Long.MAX_VALUE;
        for (Loop other : siblings) {
            if (!other.equals(this) && !other.closed) {
                if (other.lock.tryLockAsHelper(nowNs())) {
                    other.helpedTurns.increment();
                    runTurnOf(other);
                    finishTurnOf(other);
                }
                helpAtNs = Math.min(helpAtNs, other.lock.helpAtNs(nowNs()));
            }
        }
        return helpAtNs;
    }

    /**
     * If the turn has left tasks for just one sleeping sibling, and this thread has nothing else to do, it takes that one's
     * turn itself. To wake a thread, and be woken by its answer, costs several times as much as most such turns.
     */
    private @Nullable Loop keepOneWakeUp() {
        Loop only = toWake.size() == 1 ? toWake.element() : null;
        boolean keeps = only != null
                && only.siblings[0].equals(siblings[0])
                && only.sleeping.get()
                && only.load() < LIGHT_LOAD
                && lock.dueNs() > nowNs();
        return keeps ? toWake.remove() : null;
    }

    /** This thread has taken that loop's lock, and gives it up. */
    private void runTurnOf(Loop loop) {
        long dueNs = 0;
        loop.runner = this;
        try {
            dueNs = loop.measuredTurn();
        } catch (RuntimeException | Error e) {
            loop.fail(e);
        } finally {
            loop.runner = null;
            loop.lock.unlock(nowNs(), dueNs);
        }
    }

    /** The system calls, which take longest, and so are made without the lock. */
    private void finishTurnOf(Loop loop) {
        long turnEndNs = nowNs();
        holdsWakeUps = false;
        wakeOthers();
        if (loop.lock.dueNs() < loop.alarmNs && loop.sleeping.compareAndSet(true, false)) {
            loop.waiter.wake();
        }
        flush();
        precedence.advance();
        loop.lock.onSent(turnEndNs, nowNs());
    }

    private long measuredTurn() {
        long startNs = nowNs();
        meter.slept(lock.idledNs(startNs));
        // Oversleeping, as in a collector's pause, is a stall like any other.
        lastTurnNs = Math.min(startNs, lock.dueNs());
        long dueNs = turn();
        long endNs = nowNs();
        stallNs = Math.max(stallNs, endNs - lastTurnNs);
        if (meter.update(endNs)) {
            publish(endNs);
        }
        napsUntilNs = gathersUntilNs();
        return postedByItself.isEmpty() && posted.isEmpty() ? Math.min(dueNs, endNs + LoadMeter.WINDOW_NS) : endNs;
    }

    /** A helper that brings the next turn forward sees the alarm, or else is seen here. */
    private void sleepUntil(long helpAtNs) {
        alarmNs = Long.MAX_VALUE;
        sleeping.set(true);
        long nowNs = nowNs();
        long untilNs = Math.min(lock.dueNs(), helpAtNs);
        alarmNs = untilNs;
        if (untilNs > nowNs && posted.isEmpty() && !lock.isLocked()) {
            if (nowNs < napsUntilNs) {
                naps = true;
                waiter.nap(Math.min(untilNs, napsUntilNs) - nowNs);
                naps = false;
            } else {
                waiter.await(untilNs - nowNs);
            }
        } else if (helpAtNs > nowNs && lock.isLocked()) {
            alarmNs = Long.MAX_VALUE;
            waiter.nap(Math.min(helpAtNs - nowNs, LOCKED_NAP_NS));
        }
        sleeping.set(false);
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
