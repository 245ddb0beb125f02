package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.edge.Edge;
import com.stagecast.relay.host.http.Routes;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EdgeStartTest {
    /** The thread that starts a node takes the routes at any moment of the voice thread's work. */
    @Test
    void theRoutesMayBeTakenWhileTheVoiceServerTellsOfAChange() throws IOException {
        SimCluster cluster = SimCluster.start(Scale.of(1, 2, 10), 1);
        SimNode node = cluster.nodes(Role.VOICE).getFirst();
        Edge edge = new SimEdges(cluster).on(node.node());
        List<Routes> taken = new ArrayList<>();
        node.machine(VoiceServer.class).mesh().feed().watch(_ -> taken.add(edge.routes()));

        cluster.ok(new Write.CreateRoom("final"));
        cluster.world().runFor(Timing.SECOND);

        assertThat(taken).isNotEmpty();
    }
}
