package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Sends to a server by whichever of its addresses works: the one that the client was given, the one in the other family, or
 * either through NAT64. While none answers it tries all, and the first to answer is kept. The machine sees only the first.
 */
final class UdpPaths {
    /** RFC 8305's delay before the next attempt. */
    static final long HEAD_START_NS = 250 * Timing.MS;

    private final Reachability reachability;
    private final Nat64 nat64;
    private final Platform platform;
    private final Recent<Address> pathByServer = new Recent<>();
    private final Recent<Address> serverByPath = new Recent<>();

    interface Platform {
        /** False if there is no route. */
        boolean transmit(Address to, byte[] datagram, int length);

        List<Address> knownAddressesOf(Address server);

        void seekNat64(long nowNs);
    }

    UdpPaths(Reachability reachability, Nat64 nat64, Platform platform) {
        this.reachability = reachability;
        this.nat64 = nat64;
        this.platform = platform;
    }

    void send(Address server, byte[] datagram, int length, long nowNs) {
        Address usual = pathByServer.getOrDefault(server, server);
        boolean hasRoute = transmit(server, usual, datagram, length);
        if (!hasRoute || reachability.unansweredNs(server, nowNs) > HEAD_START_NS) {
            for (Address other : pathsTo(server, nowNs)) {
                hasRoute |= !other.equals(usual) && transmit(server, other, datagram, length);
            }
        }
        reachability.onSent(server, hasRoute);
    }

    void forgetPaths() {
        pathByServer.clear();
    }

    /** Returns the address by which the machine knows the sender. */
    Address onReceived(Address path) {
        Address server = serverByPath.get(path);
        if (server == null) {
            return path;
        }
        pathByServer.put(server, path);
        reachability.onAnswered(server);
        return server;
    }

    private boolean transmit(Address server, Address path, byte[] datagram, int length) {
        serverByPath.put(path, server);
        return platform.transmit(path, datagram, length);
    }

    private Set<Address> pathsTo(Address server, long nowNs) {
        Set<Address> paths = new LinkedHashSet<>(platform.knownAddressesOf(server));
        paths.add(server);
        for (Address direct : new ArrayList<>(paths)) {
            if (Nat64.couldReach(direct)) {
                platform.seekNat64(nowNs);
            }
            Address translated = nat64.translate(direct);
            if (translated != null) {
                paths.add(translated);
            }
        }
        return paths;
    }
}
