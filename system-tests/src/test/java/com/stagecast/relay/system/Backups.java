package com.stagecast.relay.system;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;

import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.wire.Role;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;

/** Backs up and restores a simulated cluster's registry. */
public final class Backups {
    private Backups() {}

    public static byte[] take(SimCluster cluster) throws IOException {
        return bytesOf(cluster.nodes(Role.REGISTRY).getFirst().records());
    }

    /** It runs the cluster until that works again. */
    public static void restore(SimCluster cluster, byte[] backup) throws IOException {
        List<Node> registry = cluster.layout().nodes(Role.REGISTRY, "");
        registry.forEach(cluster.fleet()::kill);
        NodeContext context = cluster.nodes(Role.REGISTRY).getFirst().context(cluster.client());
        RegistryState restored =
                new RegistryState(context, new Mesh(context, Role.REGISTRY), RegistryState.Observer.NONE);
        restored.restore(new ByteArrayInputStream(backup));
        restored.onRecovered(cluster.wallMs());
        restored.salvage(_ -> {}, List.of()).forEach(restored::apply);
        cluster.replaceRegistryRecords(bytesOf(restored));
        registry.forEach(cluster.fleet()::start);
        cluster.world().runFor(15 * SECOND);
    }

    private static byte[] bytesOf(ReplicatedState state) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        state.snapshot().writeTo(bytes);
        return bytes.toByteArray();
    }
}
