package com.stagecast.relay.system.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.testing.KnownIssue;
import org.junit.jupiter.api.Test;

class RemovedNodeTest {
    @Test
    @KnownIssue("what a removed node is told of a later room")
    void isToldNothingMore() {
        SimCluster cluster = SimCluster.start(Scale.of(1, 3, 10), 1);
        Node removed = cluster.nodes(Role.VOICE).getLast().node();
        cluster.ok(new Write.RemoveNode(removed.name()));
        cluster.fleet().kill(removed);
        cluster.ok(new Write.CreateRoom("later"));

        cluster.fleet().start(removed);
        cluster.world().runFor(3 * Timing.SECOND);

        VoiceServer server = cluster.node(removed.name()).machine(VoiceServer.class);
        assertThat(server.mesh().catalog().room("later"))
                .as("what a removed node is told of a later room")
                .isNull();
    }
}
