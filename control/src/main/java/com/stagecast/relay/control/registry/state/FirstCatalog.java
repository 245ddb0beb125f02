package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Level;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.ArrayList;
import java.util.List;

/** Makes a new cluster's catalog from the nodes of its file. */
public final class FirstCatalog {
    static final long VERSION = 1;

    private FirstCatalog() {}

    /** The commands that begin it. They do nothing to a catalog that exists. */
    public static List<Command> commands(List<Node> nodes, long wallMs, int level) {
        List<Entry> entries = of(nodes);
        if (level > Levels.FIRST) {
            entries.addFirst(new Level(Level.CLUSTER, level));
        }
        return List.of(Command.Found.at(wallMs), new Command.Seed(entries));
    }

    /** The nodes, their cells, and a slot for each broker that is not a spare. */
    public static List<Entry> of(List<Node> nodes) {
        List<Entry> entries = new ArrayList<>(nodes);
        nodes.stream()
                .map(Node::cell)
                .filter(cell -> !cell.isEmpty())
                .distinct()
                .forEach(cell -> entries.add(new Cell(
                        cell, Cell.DEFAULT_WEIGHT, 0, voter(nodes, cell, Lane.A), voter(nodes, cell, Lane.B))));
        int slot = 0;
        for (Node node : nodes) {
            if (node.has(Role.BROKER) && !node.spare()) {
                entries.add(new Slot(++slot, node.lane(), node.name(), VERSION, ""));
            }
        }
        return entries;
    }

    private static String voter(List<Node> nodes, String cell, Lane lane) {
        return nodes.stream()
                .filter(node -> node.has(Role.BRIDGE) && node.cell().equals(cell) && node.lane() == lane)
                .map(Node::name)
                .findFirst()
                .orElse("");
    }
}
