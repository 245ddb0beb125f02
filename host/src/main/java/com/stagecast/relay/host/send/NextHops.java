package com.stagecast.relay.host.send;

import com.stagecast.relay.host.linux.Netlink;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** A cache of the kernel's own routing decisions for one interface. It asks again often enough to follow changes. */
final class NextHops implements AutoCloseable {
    /** Twice the listeners and standbys of a full thread that has inherited as many again. */
    private static final int MAX_DESTINATIONS = 196_608;

    private static final long ROUTE_LIFE_NS = 10 * Timing.SECOND;
    private static final long NEIGHBOUR_LIFE_NS = Timing.SECOND;
    private static final long UNRESOLVED_LIFE_NS = 10 * Timing.MS;

    /** What the frames for any number of destinations have in common. */
    static final class Hop {
        /** For a {@link RouteNote}. It is 0 once the numbers have run out. */
        final int number;

        private final Netlink.Route route;
        private long ethernetAddress = Netlink.UNRESOLVED;
        private long expiresNs;

        Hop(int number, Netlink.Route route) {
            this.number = number;
            this.route = route;
        }

        Address source() {
            return route.source();
        }

        long ethernetAddress() {
            return ethernetAddress;
        }
    }

    private record Entry(
            long high,
            long low,
            @Nullable Address via,
            @Nullable Hop hop,
            long expiresNs) {}

    private final Long2ObjectOpenHashMap<Entry> byDestination = new Long2ObjectOpenHashMap<>();
    private final Map<Netlink.Route, Hop> hops = new HashMap<>();
    private final Numbers numbers;
    private final @Nullable Hop[] numbered = new Hop[RouteNote.MOST_HOPS + 1];
    private final Netlink kernel = new Netlink();
    private final int interfaceIndex;
    private final @Nullable Address source;

    /** The routes that have a number. A role's threads share them, since notes outlive an outlet, and helpers read them too. */
    static final class Numbers {
        private final CopyOnWriteArrayList<Netlink.Route> routes = new CopyOnWriteArrayList<>();

        /** 0 once the numbers have run out. */
        int of(Netlink.Route route) {
            if (routes.size() < RouteNote.MOST_HOPS) {
                routes.addIfAbsent(route);
            }
            int number = routes.indexOf(route) + 1;
            return number > RouteNote.MOST_HOPS ? 0 : number;
        }
    }

    NextHops(int interfaceIndex, Address bound, Numbers numbers) throws IOException {
        this.numbers = numbers;
        this.interfaceIndex = interfaceIndex;
        source = bound.isWildcard() ? null : bound.withPort(0);
    }

    /**
     * Null if the kernel must send this datagram: it leaves by another interface, or its neighbour is unresolved. Once
     * a second it is null for each neighbour anyway, because the kernel checks only on those that it sends to itself.
     */
    @Nullable
    Hop find(Address to, long nowNs) {
        Address via = to.via();
        long key = (to.high() + (via == null ? 0 : via.low())) * 0x9E3779B97F4A7C15L ^ to.low();
        Entry entry = byDestination.get(key);
        if (entry == null
                || entry.high() != to.high()
                || entry.low() != to.low()
                || !Objects.equals(entry.via(), via)
                || nowNs > entry.expiresNs()) {
            entry = lookUp(to, nowNs);
            byDestination.put(key, entry);
        }
        Hop hop = entry.hop();
        return hop == null ? null : ifUsable(hop, nowNs);
    }

    /** The same for a hop that was found earlier. */
    @Nullable
    Hop numbered(int number, long nowNs) {
        Hop hop = numbered[number];
        return ifUsable(hop != null ? hop : hops.computeIfAbsent(numbers.routes.get(number - 1), this::newHop), nowNs);
    }

    private @Nullable Hop ifUsable(Hop hop, long nowNs) {
        if (nowNs > hop.expiresNs) {
            hop.ethernetAddress = hop.route.interfaceIndex() == interfaceIndex
                    ? kernel.neighbour(interfaceIndex, hop.route.nextHop())
                    : Netlink.UNRESOLVED;
            hop.expiresNs =
                    nowNs + (hop.ethernetAddress == Netlink.UNRESOLVED ? UNRESOLVED_LIFE_NS : NEIGHBOUR_LIFE_NS);
            return null;
        }
        return hop.ethernetAddress == Netlink.UNRESOLVED ? null : hop;
    }

    @Override
    public void close() {
        kernel.close();
    }

    private Hop newHop(Netlink.Route route) {
        Hop hop = new Hop(numbers.of(route), route);
        numbered[hop.number] = hop;
        return hop;
    }

    private Entry lookUp(Address to, long nowNs) {
        if (byDestination.size() >= MAX_DESTINATIONS || hops.size() >= MAX_DESTINATIONS) {
            byDestination.clear();
            hops.values().removeIf(hop -> hop.number == 0);
        }
        Address from = source == null ? to.via() : source;
        Netlink.Route route = kernel.route(to, from);
        Hop hop = route == null || route.interfaceIndex() != interfaceIndex
                ? null
                : hops.computeIfAbsent(route, this::newHop);
        // Lives differ, so that those who joined together are not all looked up again in one round of sending.
        long lifeNs = ROUTE_LIFE_NS + Math.floorMod(to.low() * 0x9E3779B97F4A7C15L, ROUTE_LIFE_NS);
        return new Entry(to.high(), to.low(), to.via(), hop, nowNs + lifeNs);
    }
}
