package com.stagecast.relay.drill.play;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Harness;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.env.Address;
import java.util.List;
import java.util.Map;

/** Where speakers are, and how far each server is from them. A listener is always taken to be beside its cell. */
final class Geography {
    private final Scale scale;
    private final Map<Address, Node> servers;

    Geography(Scale scale, List<Node> nodes) {
        this.scale = scale;
        servers = Harness.ports(nodes);
    }

    /** The region of the cell with this number, from 0. */
    String regionOfCell(int number) {
        return scale.regions().get(number % scale.regions().size());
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
