package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.sdk.Relay;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP servers through which a client can open a tunnel. They are the doors of its URL and, while none of those
 * answers, the other doors that it has learned of.
 */
final class Gateways {
    private static final int MOST_LEARNED = 16;

    private final Relay relay;
    private final Map<Address, String> learned = new LinkedHashMap<>(16, 0.75f, true);
    private final Set<Address> silent = new HashSet<>();

    Gateways(Relay relay) {
        this.relay = relay;
    }

    /** Their URLs, by their addresses. */
    Map<Address, String> inUse() {
        Map<Address, String> all = new LinkedHashMap<>(relay.gateways());
        if (silent.containsAll(all.keySet())) {
            learned.forEach(all::putIfAbsent);
        }
        return all;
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
