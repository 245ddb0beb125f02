package com.stagecast.relay.core.admit;

import com.stagecast.relay.protocol.env.Address;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Waiting joins, served in the order of the last heard from. A client that has given up says nothing, so its join sinks below
 * those whose clients still wait. A host that has been served goes behind all others, so one that asks for much waits behind itself.
 */
final class Waiting<T> {
    private final Function<T, Address> hostOf;

    /** The last join of the last host is next. */
    private final SequencedMap<Address, SequencedSet<T>> byHost = new LinkedHashMap<>();

    private int size;

    Waiting(Function<T, Address> hostOf) {
        this.hostOf = hostOf;
    }

    void add(T join) {
        byHost.computeIfAbsent(hostOf.apply(join), _ -> LinkedHashSet.newLinkedHashSet(1))
                .add(join);
        size++;
    }

    /** Puts a join where it would be if it had just come. It does nothing for one that no longer waits. */
    void onHeard(T join) {
        Address host = hostOf.apply(join);
        SequencedSet<T> own = byHost.get(host);
        if (own != null && own.contains(join)) {
            own.addLast(join);
            if (own.size() == 1) {
                byHost.putLast(host, own);
            }
        }
    }

    /** There must be one. */
    T next() {
        Map.Entry<Address, SequencedSet<T>> host = byHost.pollLastEntry();
        T join = host.getValue().removeLast();
        if (!host.getValue().isEmpty()) {
            byHost.putFirst(host.getKey(), host.getValue());
        }
        size--;
        return join;
    }

    List<T> removeIf(Predicate<T> matches) {
        List<T> removed = new ArrayList<>();
        byHost.values().removeIf(own -> {
            own.removeIf(join -> matches.test(join) && removed.add(join));
            return own.isEmpty();
        });
        size -= removed.size();
        return removed;
    }

    /** Takes out all but those that would be served first. */
    List<T> removeAllBut(int kept) {
        List<T> first = new ArrayList<>();
        while (size > 0 && first.size() < kept) {
            first.add(next());
        }
        List<T> removed = removeIf(_ -> true);
        first.reversed().forEach(this::add);
        return removed;
    }

    int size() {
        return size;
    }

    /** How many hosts have a join waiting. */
    int hosts() {
        return byHost.size();
    }

    /** How many would be served by the time that this host has had a turn for each of its joins, and for one more. */
    int aheadOf(Address host) {
        SequencedSet<T> own = byHost.get(host);
        return (int) Math.min(size, (1L + (own == null ? 0 : own.size())) * hosts());
    }
}
