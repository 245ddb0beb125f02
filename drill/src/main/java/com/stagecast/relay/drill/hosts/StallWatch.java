package com.stagecast.relay.drill.hosts;

import com.stagecast.relay.drill.isolation.Cpus;
import com.stagecast.relay.drill.rig.Span;
import com.stagecast.relay.host.linux.Affinity;
import com.stagecast.relay.host.linux.Priority;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Notes when this host stands still. On each core a thread does nothing but sleep, with the audio threads' priority, so
 * a busy relay does not make it late. A hypervisor does, and so does a pause of the process that plays the clients.
 * A hypervisor can also take most of a host in slices too short for that, so the kernel's count of stolen time is read too.
 */
public final class StallWatch implements AutoCloseable {
    /** A thread that wakes this late has seen a stall. It is a quarter of a frame's life. */
    static final long STALL_NS = Timing.MAX_AGE_NS / 4;

    private static final long SLEEP_NS = 10 * Timing.MS;
    private static final long STOLEN_WINDOW_NS = 500 * Timing.MS;
    private static final int MOST_STALLS = 1000;

    private final LongSupplier clock;
    private final List<AtomicLong> wakingsDueNs = new ArrayList<>();
    private final AtomicLong worstNs = new AtomicLong();
    private final Deque<Reading> readings = new ArrayDeque<>();
    private volatile List<Span> stalls = List.of();
    private volatile boolean closed;

    private record Reading(long atNs, CoreTimes cores) {}

    public StallWatch(LongSupplier clock) throws IOException {
        this.clock = clock;
        for (int core : Cpus.allowed().numbers()) {
            AtomicLong dueNs = new AtomicLong(Long.MAX_VALUE);
            wakingsDueNs.add(dueNs);
            Thread.ofPlatform().daemon().name("stalls-" + core).start(() -> watch(core, dueNs));
        }
        Thread.ofPlatform().daemon().name("stalls-stolen").start(this::watchStolenTime);
    }

    /** In order, and apart. They include one that is going on, since the caller may get its core back before the watchdog does. */
    public List<Span> stalls() {
        long nowNs = clock.getAsLong();
        for (AtomicLong due : wakingsDueNs) {
            long dueNs = due.get();
            if (!closed && dueNs <= nowNs - STALL_NS) {
                add(dueNs, nowNs);
            }
        }
        return stalls;
    }

    /** The latest that a thread woke since the last call, stall or not. */
    long takeWorstNs() {
        return worstNs.getAndSet(0);
    }

    private void watch(int core, AtomicLong dueNs) {
        Affinity.keepTo(List.of(core));
        Priority.AUDIO.take();
        dueNs.set(clock.getAsLong());
        while (!closed) {
            long nowNs = clock.getAsLong();
            onWoken(dueNs.get(), nowNs);
            dueNs.set(nowNs + SLEEP_NS);
            LockSupport.parkNanos(SLEEP_NS);
        }
    }

    void onWoken(long dueNs, long nowNs) {
        worstNs.accumulateAndGet(nowNs - dueNs, Math::max);
        if (nowNs - dueNs >= STALL_NS) {
            add(dueNs, nowNs);
        }
    }

    private void watchStolenTime() {
        Priority.AUDIO.take();
        try {
            for (LockSupport.parkNanos(STALL_NS); !closed; LockSupport.parkNanos(STALL_NS)) {
                CoreTimes cores = CoreTimes.read();
                onCoreTimes(clock.getAsLong(), cores);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Half a second in which half of all the cores' time was stolen is a stall, but for the readings at its ends that had less. */
    synchronized void onCoreTimes(long nowNs, CoreTimes cores) {
        Reading start = null;
        while (!readings.isEmpty() && readings.getFirst().atNs() <= nowNs - STOLEN_WINDOW_NS) {
            start = readings.removeFirst();
        }
        readings.addLast(new Reading(nowNs, cores));
        if (start == null || !isStarved(start, readings.getLast())) {
            return;
        }
        Reading first = null;
        Reading before = start;
        for (Reading each : readings) {
            if (isStarved(before, each)) {
                first = first == null ? before : first;
                add(first.atNs(), each.atNs());
            }
            before = each;
        }
    }

    private static boolean isStarved(Reading from, Reading to) {
        return to.cores().since(from.cores()).stolenShare() >= 0.5;
    }

    private synchronized void add(long fromNs, long toNs) {
        Span stall = new Span(fromNs, toNs);
        List<Span> all = new ArrayList<>(stalls);
        while (!all.isEmpty() && (all.getLast().toNs() >= stall.fromNs() || all.size() == MOST_STALLS)) {
            Span last = all.removeLast();
            stall = new Span(Math.min(last.fromNs(), stall.fromNs()), Math.max(last.toNs(), stall.toNs()));
        }
        all.add(stall);
        stalls = List.copyOf(all);
    }

    @Override
    public void close() {
        closed = true;
    }
}
