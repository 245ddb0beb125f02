package com.stagecast.relay.drill.fault;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Datagrams that wait for their time. Those that are due together leave in the order in which they came. */
public final class DelayLine {
    private final PriorityQueue<Held> queue =
            new PriorityQueue<>(Comparator.comparingLong(Held::dueNs).thenComparingLong(Held::order));
    private final int capacity;
    private final Counter overflow;
    private long added;

    /** Where datagrams go when they are due. */
    public interface Outlet {
        void accept(Address peer, byte[] datagram, int length);
    }

    private record Held(long dueNs, long order, Address peer, byte[] bytes) {}

    public DelayLine(int capacity, Counter overflow) {
        this.capacity = capacity;
        this.overflow = overflow;
    }

    /** Copies the datagram. Returns false if the line is full. */
    public boolean hold(long dueNs, Address peer, byte[] array, int offset, int length) {
        if (queue.size() >= capacity) {
            overflow.increment();
            return false;
        }
        queue.add(new Held(dueNs, added++, peer, Arrays.copyOfRange(array, offset, offset + length)));
        return true;
    }

    public void release(long nowNs, Outlet outlet) {
        while (nextNs() <= nowNs) {
            Held held = queue.remove();
            outlet.accept(held.peer, held.bytes, held.bytes.length);
        }
    }

    public long nextNs() {
        Held first = queue.peek();
        return first == null ? Long.MAX_VALUE : first.dueNs;
    }

    public boolean isEmpty() {
        return queue.isEmpty();
    }
}
