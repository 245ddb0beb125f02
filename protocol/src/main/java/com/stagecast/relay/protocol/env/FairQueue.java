package com.stagecast.relay.protocol.env;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Predicate;

/** A queue in which hosts take turns, so that one which asks for much waits only behind itself. It is safe on any thread. */
public final class FairQueue<T> {
    private final Map<Address, Deque<T>> byHost = new HashMap<>();
    private final Deque<Address> inTurn = new ArrayDeque<>();
    private int size;

    public synchronized void add(Address host, T item) {
        Queue<T> own = byHost.computeIfAbsent(host, unused -> new ArrayDeque<>(1));
        if (own.isEmpty()) {
            inTurn.add(host);
        }
        own.add(item);
        size++;
    }

    /** There must be one. */
    public synchronized T next() {
        Address host = inTurn.remove();
        Queue<T> own = Objects.requireNonNull(byHost.get(host));
        T item = own.remove();
        if (own.isEmpty()) {
            byHost.remove(host);
        } else {
            inTurn.add(host);
        }
        size--;
        return item;
    }

    /** Like {@link #next}, but the turns go backwards, so whatever has just come goes first. */
    public synchronized T newest() {
        Address host = inTurn.removeLast();
        Deque<T> own = Objects.requireNonNull(byHost.get(host));
        T item = own.removeLast();
        if (own.isEmpty()) {
            byHost.remove(host);
        } else {
            inTurn.addFirst(host);
        }
        size--;
        return item;
    }

    /** Takes out each host's oldest items, for as long as they match. */
    public synchronized List<T> removeOldest(Predicate<T> matches) {
        List<T> removed = new ArrayList<>();
        for (Address host : inTurn) {
            Queue<T> own = Objects.requireNonNull(byHost.get(host));
            while (!own.isEmpty() && matches.test(own.element())) {
                removed.add(own.remove());
            }
        }
        if (byHost.values().removeIf(Queue::isEmpty)) {
            inTurn.retainAll(byHost.keySet());
        }
        size -= removed.size();
        return removed;
    }

    public synchronized int size() {
        return size;
    }

    public boolean isEmpty() {
        return size() == 0;
    }

    /** At most how many would go before another of this host's. */
    public synchronized int aheadOf(Address host) {
        Queue<T> own = byHost.get(host);
        return (int) Math.min(size, (1L + (own == null ? 0 : own.size())) * inTurn.size());
    }
}
