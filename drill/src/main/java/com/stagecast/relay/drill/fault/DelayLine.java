package com.stagecast.relay.drill.fault;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import java.util.Arrays;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Datagrams that wait for their time. Those that are due together leave in the order in which they came. */
public final class DelayLine {
    /** A client's link seldom holds more than one, and then it reads no memory but its own and that datagram's. */
    private @Nullable Held first;

    private final PriorityQueue<Held> rest = new PriorityQueue<>(1);
    private final int capacity;
    private final Counter overflow;
    private long nextNs = Long.MAX_VALUE;
    private long releasedSinceNs;
    private long releasedDueNs;
    private long added;
    private int size;

    /** Where datagrams go when they are due. */
    public interface Outlet {
        void accept(Address peer, byte[] datagram, int length);
    }

    private record Held(long dueNs, long order, long sinceNs, Address peer, byte[] bytes) implements Comparable<Held> {
        @Override
        public int compareTo(Held other) {
            return dueNs != other.dueNs ? Long.compare(dueNs, other.dueNs) : Long.compare(order, other.order);
        }
    }

    public DelayLine(int capacity, Counter overflow) {
        this.capacity = capacity;
        this.overflow = overflow;
    }

    /** Copies the datagram. Returns false if the line is full. */
    public boolean hold(long dueNs, Address peer, byte[] array, int offset, int length) {
        return hold(0, dueNs, peer, array, offset, length);
    }

    /** The same, with a time for {@link #releasedSinceNs}. */
    public boolean hold(long sinceNs, long dueNs, Address peer, byte[] array, int offset, int length) {
        if (size >= capacity) {
            overflow.increment();
            return false;
        }
        Held held = new Held(dueNs, added++, sinceNs, peer, Arrays.copyOfRange(array, offset, offset + length));
        size++;
        if (first == null) {
            first = held;
        } else if (held.compareTo(first) < 0) {
            rest.add(first);
            first = held;
        } else {
            rest.add(held);
        }
        nextNs = Math.min(nextNs, dueNs);
        return true;
    }

    public void release(long nowNs, Outlet outlet) {
        while (nextNs <= nowNs && first != null) {
            Held held = first;
            first = --size == 0 ? null : rest.remove();
            nextNs = first == null ? Long.MAX_VALUE : first.dueNs;
            releasedSinceNs = held.sinceNs;
            releasedDueNs = held.dueNs;
            outlet.accept(held.peer, held.bytes, held.bytes.length);
        }
    }

    /** For an outlet: since when its datagram has waited. */
    public long releasedSinceNs() {
        return releasedSinceNs;
    }

    /** For an outlet: when its datagram was due. */
    public long releasedDueNs() {
        return releasedDueNs;
    }

    public long nextNs() {
        return nextNs;
    }

    public boolean isEmpty() {
        return first == null;
    }
}
