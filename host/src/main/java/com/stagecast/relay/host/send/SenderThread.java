package com.stagecast.relay.host.send;

import com.stagecast.relay.host.linux.BootClock;
import com.stagecast.relay.host.linux.Precedence;
import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * A thread that sends what one other thread, the producer, puts in its ring. Datagrams are numbered as they are added:
 * those below {@code sent} have reached the kernel, and those from there to {@code published} are this thread's.
 */
final class SenderThread {
    /** About 25 ms of sending. A producer that is further ahead waits, as it would if it were sending by itself. */
    private static final int SLOTS = 4096;

    private static final int RING_BYTES = 1 << 20;
    private static final int BATCH = 64;

    /** Waking a thread costs the producer about as much as sending this many itself. */
    private static final int WORTH_WAKING = 3;

    private static final long FULL_WAIT_NS = 100_000;

    /** A thread with no work wakes only to keep its load current, which matters little once that is this low. */
    private static final double IDLE_LOAD = 0.05;

    private static final long IDLE_WAIT_NS = 2 * Timing.SECOND;

    private final Socket[] sources = new Socket[SLOTS];
    private final Address[] destinations = new Address[SLOTS];
    private final long[] starts = new long[SLOTS];
    private final long[] deadlinesNs = new long[SLOTS];
    private final int[] lengths = new int[SLOTS];

    /** A datagram that starts near the end runs on into the margin rather than wrap. */
    private final byte[] ring = new byte[RING_BYTES + Datagram.MAX_BYTES];

    private final LoadMeter meter = new LoadMeter();
    private final Map<String, Long> addedUp = new HashMap<>();
    private final Outlet outlet;
    private final Counters own;
    private final Counters total;
    private final Counter waits;
    private final Thread thread;
    private volatile long published;
    private volatile long sent;
    private volatile boolean stopped;
    private long added;
    private long bytesAdded;

    /** The outlet writes to {@code own}, and the producer adds that to {@code total}. */
    SenderThread(String name, Outlet outlet, Counters own, Counters total) {
        this.outlet = outlet;
        this.own = own;
        this.total = total;
        waits = total.get("send_queue_waits_total");
        thread = Thread.ofPlatform().name(name).daemon().unstarted(this::run);
        thread.start();
    }

    void add(long deadlineNs, Socket from, Address to, byte[] datagram, int offset, int length) {
        while (isFull(length)) {
            requireAlive();
            waits.increment();
            publish();
            LockSupport.parkNanos(FULL_WAIT_NS);
        }
        int slot = (int) (added++ % SLOTS);
        sources[slot] = from;
        destinations[slot] = to;
        starts[slot] = bytesAdded;
        lengths[slot] = length;
        deadlinesNs[slot] = deadlineNs;
        System.arraycopy(datagram, offset, ring, (int) (bytesAdded % RING_BYTES), length);
        bytesAdded += length;
        if (added - published >= BATCH) {
            publish();
        }
    }

    /** Hands over what is pending, unless it is so little that it is better taken back. */
    void flush(Outlet direct) {
        if (added - published < WORTH_WAKING) {
            takeBack(direct);
        }
        if (added > published) {
            publish();
        }
    }

    /** Sends what is pending directly, if it would overtake nothing. */
    void takeBack(Outlet direct) {
        long first = published;
        if (sent == first) {
            sendRange(first, added, direct, total);
            added = first;
        }
    }

    double load() {
        return meter.load();
    }

    void addUpCounters() {
        requireAlive();
        own.snapshot().forEach((name, value) -> {
            total.get(name).add(value - addedUp.getOrDefault(name, 0L));
            addedUp.put(name, value);
        });
    }

    /** Returns once what was published has been sent, so that the socket can be closed. */
    void stop() {
        stopped = true;
        LockSupport.unpark(thread);
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** An error, so that it ends the producer too. */
    private void requireAlive() {
        if (!thread.isAlive() && !stopped) {
            throw new AssertionError(thread.getName() + " has died");
        }
    }

    private boolean isFull(int length) {
        long oldest = sent;
        return added - oldest == SLOTS
                || (added > oldest && bytesAdded + length - starts[(int) (oldest % SLOTS)] > RING_BYTES);
    }

    private void publish() {
        published = added;
        LockSupport.unpark(thread);
    }

    private void run() {
        try (outlet;
                Precedence precedence = new Precedence(meter::load)) {
            precedence.take();
            while (!stopped || sent < published) {
                long first = sent;
                long end = Math.min(published, first + BATCH);
                sendRange(first, end, outlet, own);
                outlet.flush();
                sent = end;
                precedence.advance();
                long nowNs = BootClock.nowNs();
                meter.update(nowNs);
                if (end == published) {
                    LockSupport.parkNanos(meter.load() > IDLE_LOAD ? LoadMeter.WINDOW_NS : IDLE_WAIT_NS);
                    meter.slept(BootClock.nowNs() - nowNs);
                }
            }
        }
    }

    private void sendRange(long first, long end, Outlet way, Counters counters) {
        long nowNs = first < end ? BootClock.nowNs() : 0;
        for (long number = first; number < end; number++) {
            int slot = (int) (number % SLOTS);
            if (nowNs < deadlinesNs[slot]) {
                way.send(sources[slot], destinations[slot], ring, (int) (starts[slot] % RING_BYTES), lengths[slot]);
            } else {
                counters.dropped("expired_in_send_queue").increment();
            }
        }
    }
}
