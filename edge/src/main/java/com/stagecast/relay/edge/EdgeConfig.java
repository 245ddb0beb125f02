package com.stagecast.relay.edge;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How a node's edges are reached.
 *
 * @param bound the address that the node binds, with the first of its ports
 * @param urls the base URL at which a voice node is reached now, or null if that is not known
 * @param rtpFrom the addresses that may send plain RTP, or null to take none
 */
public record EdgeConfig(
        Address bound,
        Function<Node, @Nullable String> urls,
        @Nullable Predicate<Address> rtpFrom) {
    /** Where this process reaches its own voice server, whatever address is advertised for it. */
    Address ownVoice() {
        boolean wildcard = bound.toSocketAddress().getAddress().isAnyLocalAddress();
        return wildcard ? Address.ipv4(0x7f000001, bound.port()) : bound;
    }
}
