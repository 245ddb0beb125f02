package com.stagecast.relay.host.http;

import com.stagecast.relay.protocol.env.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The connections that hold no session, by where they come from, and which of them gives way when a port is full. No
 * address has a limit of its own, since a carrier or a load balancer puts thousands of honest clients behind one.
 */
final class Strangers<C> {
    /** Time enough for an honest client to get a session, so that those behind one address do not undo each other. */
    static final long GRACE_NS = 10_000_000_000L;

    private final Map<String, Origin> origins = new HashMap<>();
    private final Map<C, Origin> originOf = new HashMap<>();
    private final TreeSet<Origin> bySize = new TreeSet<>(
            Comparator.<Origin>comparingInt(origin -> origin.openedNs.size()).thenComparing(origin -> origin.prefix));

    private final class Origin {
        final String prefix;
        final SequencedMap<C, Long> openedNs = new LinkedHashMap<>(); // oldest first

        Origin(String prefix) {
            this.prefix = prefix;
        }
    }

    void add(C connection, InetAddress from, long nowNs) {
        Origin origin = origins.computeIfAbsent(prefixOf(from), Origin::new);
        originOf.put(connection, origin);
        bySize.remove(origin);
        origin.openedNs.put(connection, nowNs);
        bySize.add(origin);
    }

    void remove(C connection) {
        Origin origin = originOf.remove(connection);
        if (origin == null) {
            return;
        }
        bySize.remove(origin);
        origin.openedNs.remove(connection);
        if (origin.openedNs.isEmpty()) {
            origins.remove(origin.prefix);
        } else {
            bySize.add(origin);
        }
    }

    /** The oldest of the address that has the most, if that has had its time or the exchange makes the shares more even. */
    @Nullable
    C whoGivesWayTo(InetAddress newcomer, long nowNs) {
        if (bySize.isEmpty()) {
            return null;
        }
        SequencedMap<C, Long> most = bySize.last().openedNs;
        Origin own = origins.get(prefixOf(newcomer));
        boolean evensShares = most.size() > 1 + (own == null ? 0 : own.openedNs.size());
        Map.Entry<C, Long> oldest = most.firstEntry();
        return evensShares || nowNs - oldest.getValue() > GRACE_NS ? oldest.getKey() : null;
    }

    static String prefixOf(InetAddress address) {
        return Address.of(new InetSocketAddress(address, 0)).host().toString();
    }
}
