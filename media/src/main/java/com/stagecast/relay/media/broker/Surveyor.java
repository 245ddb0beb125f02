package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Map;
import java.util.TreeMap;

/** Tells the registry how far this broker is from other regions' cells, so that it can give rooms short paths. */
final class Surveyor {
    private Surveyor() {}

    static void report(Mesh mesh, Node self) {
        Map<String, Long> byRegion = new TreeMap<>();
        for (Link link : mesh.links(Role.BRIDGE)) {
            Node bridge = mesh.catalog().node(link.node());
            if (bridge != null && link.clock().isKnown() && !bridge.region().equals(self.region())) {
                byRegion.merge(bridge.region(), link.clock().bestRttNs(), Math::min);
            }
        }
        byRegion.forEach((region, roundTripNs) -> {
            Writer out = new FenceMessage.Distance(region, roundTripNs).write(new Writer());
            mesh.links(Role.REGISTRY).forEach(member -> member.send(out));
        });
    }
}
