package com.stagecast.relay.control.registry.fencing;

import com.stagecast.relay.control.registry.watch.BrokerWatch;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Batches;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.HashSet;
import java.util.Set;

/** Gathers what all barriers have to say to each broker in one turn. */
final class ToBrokers {
    /** The shortest time after which anything is said again. */
    static final long BEAT_NS = 25 * Timing.MS;

    private final Mesh mesh;
    private final Batches batches = new Batches(Topic.FENCE);
    private final Set<String> probed = new HashSet<>();

    ToBrokers(Mesh mesh) {
        this.mesh = mesh;
    }

    /** The last beat by that time. All barriers repeat themselves on the same beats, and so in the same datagrams. */
    static long beatBy(long timeNs) {
        return timeNs - timeNs % BEAT_NS;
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

    /** Says whether anything was sent. */
    boolean flush() {
        boolean any = !batches.isEmpty();
        batches.flush();
        probed.clear();
        return any;
    }
}
