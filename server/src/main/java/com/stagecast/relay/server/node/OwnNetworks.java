package com.stagecast.relay.server.node;

import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;

/** Tells callers that cannot have come across the internet from those that may have. */
final class OwnNetworks {
    /** Loopback, and the ranges of RFC 1918, 6598, 3927, 4193 and 4291 that no public router forwards. */
    private static final List<IpSubnetFilterRule> PRIVATE = Stream.of(
                    "127.0.0.0/8",
                    "10.0.0.0/8",
                    "172.16.0.0/12",
                    "192.168.0.0/16",
                    "100.64.0.0/10",
                    "169.254.0.0/16",
                    "::1/128",
                    "fc00::/7",
                    "fe80::/10")
            .map(network -> new IpSubnetFilterRule(network, IpFilterRuleType.ACCEPT))
            .toList();

    private OwnNetworks() {}

    /** Whether the caller is on a private network, or has one of the node's own addresses. */
    static boolean include(InetSocketAddress caller, List<InetAddress> own) {
        return own.contains(caller.getAddress()) || PRIVATE.stream().anyMatch(network -> network.matches(caller));
    }
}
