package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP servers through which a client can open a tunnel. They are the doors of its URL and, while none of those
 * answers, the other doors that it has learned of.
 */
final class Gateways {
    private static final int MOST_LEARNED = 16;

    /** A family that has been silent for longer may have been lost with the network. */
    private static final long PROVEN_FOR_NS = Timing.SECOND;

    private final Relay relay;
    private final Reachability reachability;
    private final Map<Address, String> learned = new LinkedHashMap<>(16, 0.75f, true);
    private final Set<Address> silent = new HashSet<>();

    /** The servers that have not been heard since a gateway was chosen for them, each with that gateway. */
    private final Recent<Address> onTrial = new Recent<>();

    private long ipv4ProvenUntilNs = Long.MIN_VALUE;
    private long ipv6ProvenUntilNs = Long.MIN_VALUE;
    private int turn;

    Gateways(Relay relay, Reachability reachability) {
        this.relay = relay;
        this.reachability = reachability;
    }

    /** Their URLs, by their addresses. A look-up may change them at any moment, so read them once for each tunnel. */
    Map<Address, String> inUse() {
        Map<Address, String> all = new LinkedHashMap<>(relay.gateways());
        if (silent.containsAll(all.keySet())) {
            learned.forEach(all::putIfAbsent);
        }
        return all;
    }

    /**
     * The gateway for a new tunnel to a server: the server itself if it is one, and otherwise each in turn, so that a dead one
     * is passed over. The first try is in an IP family that is known to work, since the other may be dropped without a word.
     * Failing that, it is not in the family of a server that has no route. Later tries of one gateway alternate between its families.
     */
    Address choose(Address server, Map<Address, String> urls, long nowNs) {
        List<Address> candidates = new ArrayList<>(urls.keySet());
        Predicate<Address> inOtherFamily = each -> each.isIpv4() != server.isIpv4();
        Predicate<Address> hasItsName = each -> Objects.equals(urls.get(each), urls.get(server));
        if (!onTrial.containsKey(server)) {
            prefer(candidates, each -> nowNs < (each.isIpv4() ? ipv4ProvenUntilNs : ipv6ProvenUntilNs));
            if (!reachability.hasRoute(server)) {
                prefer(candidates, inOtherFamily);
            }
            prefer(candidates, hasItsName);
        } else if (server.equals(onTrial.get(server))) {
            prefer(candidates, hasItsName.and(inOtherFamily));
        }
        Address chosen = candidates.contains(server) ? server : candidates.get(turn++ % candidates.size());
        onTrial.put(server, chosen);
        return chosen;
    }

    /** Keeps only those that are better, if there are any. */
    private static void prefer(List<Address> candidates, Predicate<Address> isBetter) {
        if (candidates.stream().anyMatch(isBetter)) {
            candidates.removeIf(isBetter.negate());
        }
    }

    /** A datagram has come from a server through a tunnel. */
    void onHeard(Address server, Address gateway, long nowNs) {
        onTrial.remove(server);
        if (gateway.isIpv4()) {
            ipv4ProvenUntilNs = nowNs + PROVEN_FOR_NS;
        } else {
            ipv6ProvenUntilNs = nowNs + PROVEN_FOR_NS;
        }
    }

    /** Where to connect, or null if only the gateway's URL says. */
    @Nullable
    InetSocketAddress socketOf(Address gateway) {
        return relay.gateways().containsKey(gateway) && !Relay.isStandIn(gateway) ? gateway.toSocketAddress() : null;
    }

    /** The client asks the way here. */
    void onDoor(Address door) {
        if (!Relay.isStandIn(door) && learned.get(door) == null) {
            learn(door, Relay.gatewayAt(door));
        }
    }

    /** Notes how a tunnel to a server has fared so far. */
    void onTunnel(Address to, Address gateway, Tunnel tunnel) {
        String url = tunnel.movedTo();
        if (url != null) {
            learn(to, url);
        }
        if (tunnel.isOpenAtItsGateway()) {
            silent.remove(gateway);
        } else if (tunnel.isClosed()
                && !tunnel.wasAnswered()
                && relay.gateways().containsKey(gateway)) {
            silent.add(gateway);
        }
    }

    private void learn(Address door, String url) {
        learned.put(door, url);
        if (learned.size() > MOST_LEARNED) {
            learned.remove(learned.keySet().iterator().next());
        }
    }
}
