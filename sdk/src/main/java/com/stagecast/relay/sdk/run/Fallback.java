package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.door.Locate;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Carries a client's datagrams over WebSockets to servers that UDP does not reach, and goes back to UDP when it does. The machine
 * above sees only a change of address. Each server has a tunnel of its own, so a standby does not share its primary's.
 */
final class Fallback {

    private static final long TRY_UDP_EVERY_NS = Timing.SECOND;
    private static final long REOPEN_AFTER_NS = 500 * Timing.MS;

    /** A crowded broker answers a speaker only once in each rest. */
    private static final long IN_DOUBT_NS = SpeakMessage.Ping.REST_NS + 500 * Timing.MS;

    private static final long UNANSWERED_NS = 5 * Timing.SECOND;
    private static final long SPREAD_EVERY_NS = Timing.SECOND;
    private static final int MAX_TUNNELS = 12;
    private static final int QUEUED_DATAGRAMS = 256;

    final Reachability reachability = new Reachability();
    final Nat64 nat64 = new Nat64();

    private final Relay relay;
    private final Gateways gateways;
    private final Counters counters;
    private final Random random;
    private final Network network;
    private final Map<Address, Route> routes = new LinkedHashMap<>(16, 0.75f, true);
    private final TimeTunnels timeTunnels = new TimeTunnels(this::openForTheTime);

    /** A tunnel may add to it on a thread of its own. Its lock also guards the count. */
    private final Queue<Arrival> arrivals = new ArrayDeque<>();

    private long overflowed;

    /** Gateways that have led to a node with another address. Only trying shows to which they lead next. */
    private final Set<Address> fronts = new LinkedHashSet<>();

    /** For each server, the last datagram that it answers without changing anything. Every voice server answers a door's. */
    private final Recent<byte[]> probes = new Recent<>();

    private byte @Nullable [] question;
    private long tryUdpAtNs = Long.MIN_VALUE;
    private @Nullable Route move;
    private long spreadAtNs = Long.MIN_VALUE;
    private int moveTurn;
    private boolean distrustReported;

    /** A datagram, and the address at the far end. */
    record Arrival(Address peer, byte[] datagram) {}

    private static final class Route {
        final Address to;
        final Address gateway;
        final Tunnel tunnel;
        final long openedNs;
        final Silence silence = new Silence();
        long heardNs;

        /** The try that this one overtakes, which may be only slow. It goes on until either works. */
        @Nullable
        Route earlier;

        Route(Address to, Address gateway, Tunnel tunnel, long nowNs) {
            this.to = to;
            this.gateway = gateway;
            this.tunnel = tunnel;
            openedNs = nowNs;
            heardNs = nowNs;
        }

        /** A tunnel that has worked gives no sign when it is lost, as with the device's address. */
        boolean isInDoubt(long nowNs) {
            return silence.hasAnswered && silence.lengthNs(nowNs) > IN_DOUBT_NS;
        }

        /** Once this or the earlier try works, ends the other. Returns the one to use. */
        Route settle(long nowNs) {
            Route other = earlier;
            if (tunnel.isOpen()) {
                endEarlier();
            } else if (other != null && other.tunnel.isOpen() && !other.isInDoubt(nowNs)) {
                tunnel.close();
                return other;
            }
            return this;
        }

        void endEarlier() {
            if (earlier != null) {
                earlier.tunnel.close();
                earlier = null;
            }
        }

        /** Through the node that carries it, by whatever address that was reached. */
        Way way() {
            Address door = tunnel.door();
            return new Way(to, door == null ? gateway : door);
        }
    }

    Fallback(Relay relay, Counters counters, Random random, Network network) {
        this.relay = relay;
        gateways = new Gateways(relay, reachability);
        this.counters = counters;
        this.random = random;
        this.network = network;
    }

    /** Returns false if the datagram should go by UDP, as it does too until its tunnel is open: that may never be. */
    boolean send(Address to, byte[] bytes, int length, long nowNs) {
        if (bytes[0] == Datagram.TIME_QUERY) {
            timeTunnels.onDoor(to);
            if (reachability.isCutOffFromAll(nowNs)) {
                timeTunnels.ask(Arrays.copyOf(bytes, length), nowNs);
            }
            return false;
        }
        reachability.onAsked(to, nowNs);
        if (bytes[0] == Datagram.LOCATE) {
            question = Arrays.copyOf(bytes, length);
            gateways.onDoor(to);
        } else if (bytes[0] == Datagram.PROBE) {
            probes.put(to, Arrays.copyOf(bytes, length));
            if (question != null && Locate.asksForBrokers(question)) {
                reachability.onBroker(to);
            }
        }
        if (relay.gateways().isEmpty() || !reachability.isCutOff(to, nowNs)) {
            return false;
        }
        Route route = routeTo(to, nowNs);
        route.silence.onAsked(nowNs);
        if (route.earlier != null && route.earlier.tunnel.isOpen()) {
            route.earlier.tunnel.send(Arrays.copyOf(bytes, length));
        }
        Tunnel tunnel = route.tunnel;
        if (!tunnel.send(Arrays.copyOf(bytes, length))) {
            counters.dropped("tunnel_full").increment();
        }
        return tunnel.isOpen();
    }

    /** What is to go by UDP now, to find out whether that works again. */
    List<Arrival> udpTrials(long nowNs) {
        if (routes.isEmpty() || nowNs < tryUdpAtNs) {
            return List.of();
        }
        tryUdpAtNs = nowNs + TRY_UDP_EVERY_NS;
        List<Arrival> trials = new ArrayList<>();
        for (Address to : routes.keySet()) {
            byte[] harmless = probes.containsKey(to) ? probes.get(to) : question;
            if (harmless != null && reachability.isCutOff(to, nowNs)) {
                trials.add(new Arrival(to, harmless));
            }
        }
        return trials;
    }

    /** A server's addresses in both families, if a tunnel to it has told them. */
    List<Address> addressesOf(Address server) {
        Route route = routes.get(server);
        return route == null ? List.of() : route.tunnel.farEnd();
    }

    boolean carries(Address server, long nowNs) {
        Route route = routes.get(server);
        return route != null && route.tunnel.isOpen() && reachability.isCutOff(server, nowNs);
    }

    boolean hasArrivals() {
        synchronized (arrivals) {
            return !arrivals.isEmpty();
        }
    }

    @Nullable
    Arrival receive(long nowNs) {
        Arrival arrival;
        synchronized (arrivals) {
            arrival = arrivals.poll();
        }
        if (arrival != null && arrival.datagram().length > 0 && arrival.datagram()[0] == Datagram.TIME) {
            timeTunnels.onAnswer(arrival.peer(), nowNs);
            return arrival;
        }
        Route route = arrival == null ? null : routes.get(arrival.peer());
        if (route != null) {
            route.heardNs = nowNs;
            (route.earlier == null || route.tunnel.isOpen() ? route : route.earlier).silence.onAnswered();
            gateways.onHeard(route.to, route.gateway, nowNs);
        }
        return arrival;
    }

    /**
     * Tunnels stay open until they fall silent, since a server sends through one until it learns the new address.
     * This also parts those that one loss would end together.
     */
    void closeSilent(long nowNs) {
        routes.entrySet().forEach(each -> each.setValue(each.getValue().settle(nowNs)));
        spread(nowNs);
        for (Iterator<Route> each = routes.values().iterator(); each.hasNext(); ) {
            Route route = each.next();
            if (routes.size() > MAX_TUNNELS || nowNs - route.heardNs > UNANSWERED_NS) {
                route.endEarlier();
                route.tunnel.close();
                each.remove();
            }
            gateways.onTunnel(route.to, route.gateway, route.tunnel);
        }
        counters.get("tunnels").set(routes.size());
        synchronized (arrivals) {
            counters.dropped("tunnel_overflow").set(overflowed);
        }
    }

    /**
     * Parts two servers' tunnels that share a gateway or a host, as they may once a gateway has been away, so that a speaker's
     * lanes do not stop with one machine. The old tunnel carries on until the new one is open.
     */
    private void spread(long nowNs) {
        if (move != null && move.tunnel.isOpenAtItsGateway()) {
            noteFront(move);
            boolean isSafer =
                    Way.saferThan(ways(), List.of(move.way().gateway())).contains(move.way());
            Route old = isSafer ? routes.put(move.to, move) : move;
            if (old != null) {
                old.endEarlier();
                old.tunnel.closeWhenSent();
            }
            move.heardNs = nowNs;
            move = null;
        } else if (move != null && (move.tunnel.isClosed() || nowNs - move.openedNs > UNANSWERED_NS)) {
            move.tunnel.close();
            move = null;
        } else if (move == null && nowNs >= spreadAtNs) {
            spreadAtNs = nowNs + SPREAD_EVERY_NS;
            if (routes.keySet().stream().anyMatch(to -> reachability.isCutOff(to, nowNs))) {
                startMove(nowNs);
            }
        }
    }

    private void startMove(long nowNs) {
        List<Way> present = ways();
        Map<Address, String> urls = gateways.inUse();
        routes.values().forEach(this::noteFront);
        fronts.retainAll(urls.keySet());
        List<Way> safer = Way.saferThan(present, urls.keySet());
        safer.removeIf(way -> fronts.contains(way.gateway()));
        if (Way.meet(present) && !fronts.isEmpty()) {
            present.forEach(way -> fronts.forEach(front -> safer.add(new Way(way.to(), front))));
            Collections.rotate(
                    safer, random.nextInt(safer.size())); // or its turns could keep step with a load balancer's
        }
        if (!safer.isEmpty()) {
            Way next = safer.get(moveTurn++ % safer.size()); // in turn, so that a dead gateway is passed over
            move = open(next.to(), next.gateway(), urls, nowNs);
        }
    }

    /** Those of the open tunnels that lead on from their doors. */
    private List<Way> ways() {
        List<Way> ways = new ArrayList<>();
        for (Route route : routes.values()) {
            Way way = route.way();
            if (route.tunnel.isOpenAtItsGateway()
                    && !route.to.equals(route.gateway)
                    && !route.to.equals(way.gateway())) {
                ways.add(way);
            }
        }
        ways.sort(Comparator.comparing(way -> way.to().toString())); // the routes' order changes with each use
        return ways;
    }

    private void noteFront(Route route) {
        if (route.tunnel.isOpenAtItsGateway() && !route.way().gateway().equals(route.gateway)) {
            fronts.add(route.gateway);
        }
    }

    /** New ones are opened as they are needed. */
    void dropTunnels() {
        close();
        move = null;
        routes.values().forEach(route -> route.tunnel.close());
        routes.clear();
        timeTunnels.onNewNetwork();
        tryUdpAtNs = Long.MIN_VALUE;
    }

    void close() {
        timeTunnels.close();
        if (move != null) {
            move.tunnel.close();
        }
        routes.values().forEach(Route::endEarlier);
        routes.values().forEach(route -> route.tunnel.closeWhenSent());
    }

    private Route routeTo(Address to, long nowNs) {
        Route route = routes.get(to);
        if (route != null && route.earlier != null) {
            route = route.settle(nowNs);
            routes.put(to, route);
        }
        if (route == null || (route.tunnel.isClosed() && nowNs - route.openedNs > REOPEN_AFTER_NS)) {
            if (route != null) {
                route.endEarlier();
                reportDistrust(route.tunnel);
                gateways.onTunnel(to, route.gateway, route.tunnel);
            }
            return openRoute(to, null, nowNs);
        } else if (route.isInDoubt(nowNs)) {
            return openRoute(to, route, nowNs);
        } else if (!route.tunnel.wasAnswered() && nowNs - route.openedNs > UdpPaths.HEAD_START_NS) {
            return turnToAGatewayThatAnswers(route, nowNs);
        }
        return route;
    }

    private Route openRoute(Address to, @Nullable Route earlier, long nowNs) {
        Map<Address, String> urls = gateways.inUse();
        Route route = open(to, gateways.choose(to, urls, nowNs), urls, nowNs);
        route.earlier = earlier;
        routes.put(to, route);
        return route;
    }

    /** The gateway may be dead, or in a family that this network drops without a word. */
    private Route turnToAGatewayThatAnswers(Route stuck, long nowNs) {
        Map<Address, String> urls = gateways.inUse();
        List<Address> answering = new ArrayList<>();
        for (Route other : routes.values()) {
            if (other.tunnel.isOpenAtItsGateway() && !other.isInDoubt(nowNs) && urls.containsKey(other.gateway)) {
                answering.add(other.gateway);
            }
        }
        if (answering.isEmpty() || answering.contains(stuck.gateway)) {
            return stuck;
        }
        stuck.endEarlier();
        Route next = open(stuck.to, answering.get(0), urls, nowNs);
        next.earlier = stuck;
        routes.put(stuck.to, next);
        return next;
    }

    /** At the door itself if it is a gateway, and otherwise at one that works, which passes the tunnel on. */
    private @Nullable Tunnel openForTheTime(Address door) {
        Map<Address, String> urls = gateways.inUse();
        if (urls.containsKey(door)) {
            return connect(door, door, urls);
        }
        for (Route route : routes.values()) {
            if (route.tunnel.isOpenAtItsGateway() && urls.containsKey(route.gateway)) {
                return connect(door, route.gateway, urls);
            }
        }
        return null;
    }

    private Route open(Address to, Address gateway, Map<Address, String> urls, long nowNs) {
        return new Route(to, gateway, connect(to, gateway, urls), nowNs);
    }

    private Tunnel connect(Address to, Address gateway, Map<Address, String> urls) {
        String target =
                to.equals(gateway) ? "door" : to.toString().replace("[", "%5B").replace("]", "%5D");
        return network.open(new Tunnel.Plan(
                nat64,
                gateways.socketOf(gateway),
                Objects.requireNonNull(urls.get(gateway)),
                "/v1/tunnel/" + target + "?far-end&where",
                bytes -> onArrival(to, bytes)));
    }

    /** The application would see only a relay that does not answer, and trying again will not help. */
    private void reportDistrust(Tunnel tunnel) {
        if (tunnel.distrust() != null && !distrustReported) {
            distrustReported = true;
            network.warn(
                    Fallback.class,
                    "UDP gets no answer, and HTTPS to the relay was refused: "
                            + tunnel.distrust().getMessage());
        }
    }

    private void onArrival(Address from, byte[] datagram) {
        synchronized (arrivals) {
            if (arrivals.size() == QUEUED_DATAGRAMS) { // When the machine is behind, the oldest is the one to lose.
                arrivals.remove();
                overflowed++;
            }
            arrivals.add(new Arrival(from, datagram));
        }
        network.wake();
    }
}
