package com.stagecast.relay.host.http;

import com.stagecast.relay.protocol.env.Address;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/** A queue of work in which hosts take turns, so that one which asks for much waits only behind itself. */
final class Rota {
    private final SequencedMap<Address, Queue<Runnable>> inTurn = new LinkedHashMap<>();
    private int waiting;

    synchronized void add(Address host, Runnable work) {
        inTurn.computeIfAbsent(host, _ -> new ArrayDeque<>()).add(work);
        waiting++;
    }

    /** There must be one. */
    synchronized Runnable next() {
        Map.Entry<Address, Queue<Runnable>> first = inTurn.pollFirstEntry();
        Runnable work = first.getValue().remove();
        if (!first.getValue().isEmpty()) {
            inTurn.putLast(first.getKey(), first.getValue());
        }
        waiting--;
        return work;
    }

    synchronized boolean isEmpty() {
        return waiting == 0;
    }

    /** At most how many would go before another of this host's. */
    synchronized long aheadOf(Address host) {
        Queue<Runnable> own = inTurn.get(host);
        return Math.min(waiting, (1L + (own == null ? 0 : own.size())) * inTurn.size());
    }
}
