package com.stagecast.relay.drill.access;

import com.stagecast.relay.host.linux.BootClock;
import com.stagecast.relay.host.linux.Memory;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;

/** A ring of {@link Parcel}s from one thread to one other. The last of a lap runs on past the ring's end. */
final class Pipe {
    final ByteBuffer bytes;

    private final int capacity;
    /** Both count bytes since the start, and skip to a multiple of the capacity at the end of a lap. */
    private final AtomicLong published = new AtomicLong();

    private final AtomicLong consumed = new AtomicLong();
    private final AtomicLong drops = new AtomicLong();
    private long written;

    /** Parcels that were published together: where they end, and when. */
    private record Batch(long end, long timeNs) {}

    /** Those that the reader has not begun. */
    private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();

    private Batch atHand = new Batch(0, 0);
    private long readUpToNs;

    /** The capacity is a power of two. */
    Pipe(int capacity) {
        this.capacity = capacity;
        bytes = Memory.allocate(capacity + Parcel.MAX_BYTES).bytes();
    }

    /** Where to write a parcel of this size, or -1 if the pipe is full, which counts as a drop. */
    int claim(int size) {
        if (written + size - consumed.getAcquire() > capacity) {
            drops.incrementAndGet();
            return -1;
        }
        int at = offset(written);
        written = after(written, size);
        return at;
    }

    /** Shows the reader all that has been written. */
    void publish() {
        if (written != published.getPlain()) {
            batches.add(new Batch(written, BootClock.nowNs()));
            published.setRelease(written);
        }
    }

    /** Tells the reader where each of the next parcels lies, and returns whether those were all. */
    boolean drain(int most, IntConsumer reader) {
        long nowNs = BootClock.nowNs();
        long end = published.getAcquire();
        long read = consumed.getPlain();
        for (int left = most; left > 0 && read < end; left--) {
            turnTo(read);
            reader.accept(offset(read));
            read = after(read, Parcel.bytes(bytes, offset(read)));
        }
        consumed.setRelease(read);
        readUpToNs = read == end ? nowNs : turnTo(read).timeNs();
        return read == end;
    }

    /** For the reader: when the parcel at hand was published. */
    long publishedNs() {
        return atHand.timeNs();
    }

    /** For the reader: it has read all that was published before this time. */
    long readUpToNs() {
        return readUpToNs;
    }

    long drops() {
        return drops.get();
    }

    private Batch turnTo(long position) {
        while (atHand.end() <= position) {
            atHand = batches.remove();
        }
        return atHand;
    }

    private int offset(long position) {
        return (int) position & (capacity - 1);
    }

    private long after(long position, int size) {
        return position + Math.min(size, capacity - offset(position));
    }
}
