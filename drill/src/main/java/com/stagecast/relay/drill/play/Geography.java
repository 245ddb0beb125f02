package com.stagecast.relay.drill.play;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Harness;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.scenario.RoomGroup;
import com.stagecast.relay.protocol.env.Address;
import java.util.List;
import java.util.Map;

/** Where speakers are, and how far each server is from them. A listener is always taken to be beside its cell. */
final class Geography {
    private final Scale scale;
    private final Map<Address, Node> servers;
    private final List<String> regionsOfCells;

    Geography(Scale scale, List<Node> nodes) {
        this.scale = scale;
        servers = Harness.ports(nodes);
        regionsOfCells = nodes.stream()
                .filter(node -> !node.cell().isEmpty())
                .map(node -> Map.entry(node.cell(), node.region()))
                .distinct()
                .map(Map.Entry::getValue)
                .toList();
    }

    /** The region of the cell with this number, from 0. */
    String regionOfCell(int number) {
        return scale.regions().get(number % scale.regions().size());
    }

    /** The number of the cell that has this turn, among the cluster's cells that the group uses. */
    int cellOf(RoomGroup group, int turn, int cells) {
        if (group.region().isEmpty()) {
            return turn % cells;
        }
        int regions = scale.regions().size();
        int first = scale.regions().indexOf(group.region());
        return first + regions * (turn % Math.ceilDiv(cells - first, regions));
    }

    /** The cluster's name for a group's region, since a list of hosts may have names of its own. */
    String regionOf(RoomGroup group) {
        return group.region().isEmpty()
                ? ""
                : regionsOfCells.get(scale.regions().indexOf(group.region()));
    }

    long oneWayNs(String region, Address server) {
        Node node = servers.get(server);
        return node == null ? 0 : scale.oneWayNs(region, node.region());
    }

    long toFurthestRegionNs(String region) {
        return scale.regions().stream()
                .mapToLong(other -> scale.oneWayNs(region, other))
                .max()
                .orElse(0);
    }
}
