package com.stagecast.relay.system.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.SimProcess;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Reaches the parsers that read a link's messages in place. An exception out of any role fails the test. */
class HostileNodeTest {
    @ParameterizedTest
    @EnumSource
    void noMessageFromAnotherNodeThrows(Role role) {
        for (int seed = 0; seed < Mutator.rounds(1); seed++) {
            SimCluster cluster = SimCluster.start(Scale.of(1, 2, 10), seed);
            cluster.ok(new Write.CreateRoom("final"));
            if (role == Role.RECORDER) {
                Node recorder = cluster.layout().addRecorder("cell-1");
                cluster.ok(new Write.PutNode(recorder));
                cluster.fleet().start(recorder);
            }
            cluster.ok(new Write.GrantFloor("final", "caster"));
            Mesh mesh = replace(cluster, cluster.nodes(role).getFirst(), role);
            Mutator mutator = new Mutator(seed);
            List<Link> links = Stream.of(Role.values())
                    .flatMap(peer -> mesh.links(peer).stream())
                    .filter(Link::isUp)
                    .toList();
            long before = malformed(cluster);

            for (int i = 0; i < 10_000; i++) {
                mutator.any(links)
                        .send(new Writer()
                                .choice(mutator.any(List.of(Topic.values())))
                                .raw(mutator.fields(24)));
                cluster.world().runFor(Timing.MS / 4);
            }

            assertThat(malformed(cluster) - before).as("with seed %d", seed).isStrictlyBetween(1000L, 10_000L);
        }
    }

    /** Runs bare links at a node's address and under its keys. */
    private static Mesh replace(SimCluster cluster, SimNode node, Role role) {
        NodeContext real = node.context();
        cluster.fleet().kill(node.node());
        SimProcess process = cluster.world().spawn(node.node().addressOf(role));
        Mesh mesh = process.run(
                new Mesh(new NodeContext(process, real.self(), real.keys(), real.seeds(), real.tokens()), role));
        cluster.world().runFor(2 * Timing.SECOND);
        return mesh;
    }

    private static long malformed(SimCluster cluster) {
        return cluster.layout().nodes().stream()
                .mapToLong(node -> cluster.node(node.name()).counter("dropped_total:malformed"))
                .sum();
    }
}
