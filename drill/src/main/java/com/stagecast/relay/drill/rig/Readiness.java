package com.stagecast.relay.drill.rig;

import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import java.util.stream.Stream;

/** Says whether a cluster that was just started can carry a show. */
public final class Readiness {
    private Readiness() {}

    /** What is still missing, so nothing once it is ready. */
    public static List<String> awaited(ClusterInfo cluster) {
        Stream<String> nodes = cluster.nodes().stream()
                .filter(node -> node.health() != ClusterInfo.Health.UP
                        || (node.roles().contains(Role.VOICE) && !node.vitals().fed()))
                .map(ClusterInfo.NodeInfo::name);
        Stream<String> slots = cluster.slots().stream()
                .filter(slot -> slot.broker().isEmpty() || !slot.deposed().isEmpty())
                .map(slot -> "slot " + slot.id());
        return cluster.slots().isEmpty()
                ? List.of("the registry")
                : Stream.concat(nodes, slots).toList();
    }
}
