package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.env.Address;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** A tunnel's way to a server. It is lost with the gateway, the gateway's host or the server's host. */
record Way(Address to, Address gateway) {
    /** What a gateway's host adds to a way's risk, least first. */
    private enum Host {
        THE_SERVERS_OWN,
        ON_NO_OTHER_WAY,
        ON_ANOTHER_WAY
    }

    /**
     * The ways that are safer than the present one to the same server, or none if no two have anything in common. A way
     * that is safe already may move to its server's own host, which frees a gateway for another.
     */
    static List<Way> saferThan(List<Way> present, Collection<Address> gateways) {
        List<Way> safer = new ArrayList<>();
        if (!meet(present)) {
            return safer;
        }
        for (Way way : present) {
            for (Address gateway : gateways) {
                Way other = new Way(way.to, gateway);
                if (other.risk(present) < way.risk(present)) {
                    safer.add(other);
                }
            }
        }
        return safer;
    }

    /** Whether any two have something in common. */
    static boolean meet(List<Way> ways) {
        return ways.stream().anyMatch(way -> way.sharesGateway(ways) || way.host(ways) == Host.ON_ANOTHER_WAY);
    }

    private int risk(List<Way> all) {
        return 2 * host(all).ordinal() + (sharesGateway(all) ? 1 : 0);
    }

    private boolean sharesGateway(List<Way> all) {
        return all.stream().anyMatch(other -> !other.to.equals(to) && other.gateway.equals(gateway));
    }

    private Host host(List<Way> all) {
        if (isBeside(to)) {
            return Host.THE_SERVERS_OWN;
        }
        return all.stream().anyMatch(other -> !other.to.equals(to) && (isBeside(other.to) || isBeside(other.gateway)))
                ? Host.ON_ANOTHER_WAY
                : Host.ON_NO_OTHER_WAY;
    }

    /** By the whole IP address, since a cluster's hosts may share a /64. */
    private boolean isBeside(Address node) {
        return gateway.equals(node.withPort(gateway.port()));
    }
}
