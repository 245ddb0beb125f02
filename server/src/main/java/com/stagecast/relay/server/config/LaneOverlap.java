package com.stagecast.relay.server.config;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A machine whose loss would take both lanes from a cell's voice servers on other machines. */
public record LaneOverlap(String machine, String cell) {
    public static Optional<LaneOverlap> firstAmong(List<Node> nodes) {
        List<Node> relays = nodes.stream()
                .filter(node -> node.has(Role.BRIDGE) || (node.has(Role.BROKER) && !node.spare()))
                .toList();
        return relays.stream()
                .map(Node::machine)
                .distinct()
                .flatMap(machine -> nodes.stream()
                        .filter(node -> node.has(Role.VOICE) && !node.machine().equals(machine))
                        .map(server -> new LaneOverlap(machine, server.cell())))
                .distinct()
                .filter(overlap -> overlap.isAmong(relays))
                .findFirst();
    }

    /** A room's two brokers are on different machines if they can be. So one lane must be wholly lost, and the other in part. */
    private boolean isAmong(List<Node> relays) {
        return Stream.of(Lane.values()).anyMatch(lane -> takesWhole(relays, lane))
                && Stream.of(Lane.values())
                        .allMatch(lane -> takesWhole(relays, lane)
                                || brokers(relays, lane).anyMatch(this::holds));
    }

    private boolean takesWhole(List<Node> relays, Lane lane) {
        return brokers(relays, lane).allMatch(this::holds)
                || relays.stream()
                        .filter(node -> node.has(Role.BRIDGE)
                                && node.lane() == lane
                                && node.cell().equals(cell))
                        .allMatch(this::holds);
    }

    private static Stream<Node> brokers(List<Node> relays, Lane lane) {
        return relays.stream().filter(node -> node.has(Role.BROKER) && !node.spare() && node.lane() == lane);
    }

    private boolean holds(Node node) {
        return node.machine().equals(machine);
    }
}
