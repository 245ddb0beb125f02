package com.stagecast.relay.control.registry.fencing;

import com.stagecast.relay.control.registry.watch.BrokerWatch;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Batches;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.Role;
import java.util.HashSet;
import java.util.Set;

/** Gathers what all barriers have to say to each broker in one turn. */
final class ToBrokers {
    private final Mesh mesh;
    private final Batches batches = new Batches(Topic.FENCE);
    private final Set<String> probed = new HashSet<>();

    ToBrokers(Mesh mesh) {
        this.mesh = mesh;
    }

    void send(String broker, FenceMessage message) {
        Link link = mesh.link(broker, Role.BROKER);
        if (link != null) {
            batches.add(link, message::append);
        }
    }

    void probe(String broker) {
        if (probed.add(broker)) {
            send(broker, BrokerWatch.PROBE);
        }
    }

    void flush() {
        batches.flush();
        probed.clear();
    }
}
