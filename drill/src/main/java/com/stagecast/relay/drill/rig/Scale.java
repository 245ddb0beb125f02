package com.stagecast.relay.drill.rig;

import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The size of a drill's cluster.
 *
 * @param regions at least one; cells, brokers and registry members are dealt round them
 * @param regionRttMinNs with the next, the range of the round trips between two different regions
 * @param servers where and how the voice servers run
 */
public record Scale(
        int cells,
        int voiceServersPerCell,
        int seatsPerServer,
        List<String> regions,
        long regionRttMinNs,
        long regionRttMaxNs,
        int rooms,
        Servers servers,
        Pools pools) {
    /** A pool gets one more broker or bridge for this many rooms. */
    private static final int ROOMS_PER_RELAY = 2000;

    public Scale(
            int cells,
            int voiceServersPerCell,
            int seatsPerServer,
            List<String> regions,
            long regionRttMinNs,
            long regionRttMaxNs,
            int rooms,
            Servers servers) {
        this(
                cells,
                voiceServersPerCell,
                seatsPerServer,
                regions,
                regionRttMinNs,
                regionRttMaxNs,
                rooms,
                servers,
                Pools.DEFAULT);
    }

    /** In one region. */
    public static Scale of(int cells, int voiceServersPerCell, int seatsPerServer) {
        return new Scale(cells, voiceServersPerCell, seatsPerServer, List.of("home"), 0, 0, 0, Servers.DEFAULT);
    }

    /** With pools of brokers and bridges that can carry this many rooms. */
    public Scale forRooms(int count) {
        return new Scale(
                cells,
                voiceServersPerCell,
                seatsPerServer,
                regions,
                regionRttMinNs,
                regionRttMaxNs,
                count,
                servers,
                pools);
    }

    public Scale with(Servers others) {
        return new Scale(
                cells,
                voiceServersPerCell,
                seatsPerServer,
                regions,
                regionRttMinNs,
                regionRttMaxNs,
                rooms,
                others,
                pools);
    }

    /** The number of the machine, in its cell or outside cells, on which the node of this role and rank runs. */
    public int machineOf(Role role, int rank) {
        return role == Role.VOICE ? servers.machineOf(rank) : rank;
    }

    /** Not counting the spares. */
    int brokersPerLane() {
        int least = pools.bothLanesInEachRegion() ? regions.size() : cells < 4 ? 1 : 2;
        return pools.brokersPerLane() > 0 ? pools.brokersPerLane() : Math.max(least, rooms / ROOMS_PER_RELAY);
    }

    int sparesPerLane() {
        return pools.bothLanesInEachRegion() ? regions.size() : 1;
    }

    /** In each cell. Most rooms are small, and stay in one. */
    int bridgesPerLane() {
        return pools.bridgesPerLane() > 0 ? pools.bridgesPerLane() : Math.max(1, rooms / cells / ROOMS_PER_RELAY);
    }

    /** Half the round trip between two regions, which is the same for a pair in every run. */
    public long oneWayNs(String region, String other) {
        if (region.equals(other)) {
            return 0;
        }
        long pair = (long) region.hashCode() * other.hashCode();
        return new SplittableRandom(pair).nextLong(regionRttMinNs, regionRttMaxNs + 1) / 2;
    }
}
