package com.stagecast.relay.core.mesh;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;

/** How far a role is from most of the registry's members, which is about what each step of a write takes anyway. */
public final class RegistryDistance {
    private static final long FARTHEST_NS = 250 * Timing.MS;
    private static final long LONGEST_GATHER_NS = 25 * Timing.MS;

    /** What a write takes within one region when the leader is only just keeping up. */
    private static final long LOADED_WRITE_NS = 100 * Timing.MS;

    /** To the leader and back, and from there to a majority and back. */
    private static final int ROUND_TRIPS_PER_WRITE = 2;

    /** The median of the best to each member, or 0 for a role with no link to them. */
    private long roundTripNs;

    RegistryDistance() {}

    /**
     * How long a busy stream of small messages to or from the registry gathers each datagram. The leader pays for datagrams,
     * and where the way is long, a sixth more is hardly felt.
     */
    public long gatherNs(long atLeastNs) {
        return Math.max(atLeastNs, Math.min(roundTripNs / 6, LONGEST_GATHER_NS));
    }

    /** How many calls must be open here to finish as many a second as these would within one region. */
    public int scale(int calls) {
        return calls * (int) (1 + ROUND_TRIPS_PER_WRITE * roundTripNs / LOADED_WRITE_NS);
    }

    void review(List<Link> members) {
        long[] known = members.stream()
                .filter(link -> link.clock().isKnown())
                .mapToLong(link -> link.clock().bestRttNs())
                .sorted()
                .toArray();
        roundTripNs = known.length == 0 ? 0 : Math.min(known[known.length / 2], FARTHEST_NS);
    }
}
