package com.stagecast.relay.drill.rig;

import java.util.List;

/**
 * The size of a drill's cluster.
 *
 * @param regions at least one; cells, brokers and registry members are dealt round them
 * @param regionRttNs the round trip between two different regions
 */
public record Scale(int cells, int voiceServersPerCell, int seatsPerServer, List<String> regions, long regionRttNs) {
    /** In one region. */
    public static Scale of(int cells, int voiceServersPerCell, int seatsPerServer) {
        return new Scale(cells, voiceServersPerCell, seatsPerServer, List.of("home"), 0);
    }
}
