package com.stagecast.relay.server.config;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Role;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What a layout needs so that the loss of any one machine breaks no promise. */
public final class Redundancy {
    /** With two, the survivor cannot tell a dead peer from a cut, so it must stop or risk a fork. */
    public static final int MIN_MACHINES = 3;

    private Redundancy() {}

    /** The first thing that these nodes lack, as a clause for the operator. */
    public static Optional<String> shortfall(List<Node> nodes) {
        Stream<String> ofCells = nodes.stream()
                .map(Node::cell)
                .filter(cell -> !cell.isEmpty())
                .distinct()
                .flatMap(cell -> ofCell(
                        cell,
                        nodes.stream().filter(node -> node.cell().equals(cell)).toList()));
        return Stream.concat(ofGroup("the registry", machines(nodes, Role.REGISTRY)), ofCells)
                .findFirst()
                .or(() -> LaneOverlap.firstAmong(nodes)
                        .map(overlap ->
                                "the machine " + overlap.machine() + " is on both lanes, so its loss would silence "
                                        + overlap.cell() + ". Keep its brokers and bridges in one lane"));
    }

    private static Stream<String> ofCell(String cell, List<Node> nodes) {
        return Stream.concat(
                tooFew("cell \"" + cell + "\" has voice servers", machines(nodes, Role.VOICE)),
                ofGroup("the directory of \"" + cell + "\"", machines(nodes, Role.DIRECTORY)));
    }

    private static Stream<String> ofGroup(String group, List<String> machines) {
        return Stream.concat(
                tooFew(group + " has members", machines),
                machines.stream()
                        .filter(machine -> 2 * Collections.frequency(machines, machine) >= machines.size())
                        .map(machine -> group + " would lose its majority with the machine " + machine
                                + ". Spread its members out"));
    }

    private static Stream<String> tooFew(String what, List<String> machines) {
        long count = machines.stream().distinct().count();
        return count < MIN_MACHINES
                ? Stream.of(what + " on " + count + " of the " + MIN_MACHINES + " machines that it needs. Add machines")
                : Stream.empty();
    }

    /** One for each node that has the role. */
    private static List<String> machines(List<Node> nodes, Role role) {
        return nodes.stream().filter(node -> node.has(role)).map(Node::machine).toList();
    }
}
