package com.stagecast.relay.edge.socket;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Most of each cell's servers have no URL, and those come first by name. */
class UnreachableServersTest {
    private static final List<String> ROOMS =
            IntStream.range(0, 8).mapToObj(i -> "room-" + i).toList();

    private final SimCluster cluster = SimCluster.start(Scale.of(2, 8, 100), 1);
    private final SimSockets sockets = new SimSockets(cluster);
    private final String own = server("cell-1", 6);
    private final String near = server("cell-1", 7);
    private final String far = server("cell-2", 7);

    @BeforeEach
    void openRooms() {
        cluster.nodes(Role.VOICE)
                .forEach(server -> sockets.withoutUrl.add(server.node().name()));
        List.of(own, near, far).forEach(sockets.withoutUrl::remove);
        ROOMS.forEach(room -> cluster.ok(new Write.CreateRoom(room)));
        cluster.world().runFor(Timing.SECOND);
    }

    @Test
    void aBrowserIsToldOfOtherMachinesThatItCanReach() {
        assertThat(new OtherMachines(edge()).urls()).containsExactly(near, far);
    }

    @Test
    void aRefusedBrowserIsSentToAServerThatItCanReach() {
        drain(own);
        assertThat(ROOMS)
                .map(room -> edge().signposts.elsewhere(token(room), Reason.DRAINING))
                .containsOnly(near);

        drain(near);
        assertThat(ROOMS)
                .map(room -> edge().signposts.elsewhere(token(room), Reason.DRAINING))
                .containsOnly(far);
    }

    @Test
    void eachWebSocketIsToldOfAStandbyThatItCanReach() {
        Map<SimSockets.Line, String> standbys = new HashMap<>();
        SimSockets.Events events = new SimSockets.Events() {
            @Override
            public void onText(SimSockets.Line from, JsonNode message) {
                if (message.path("type").asText().equals("standby")) {
                    standbys.put(from, message.path("url").asText());
                }
            }

            @Override
            public void onAudio(long sequence) {}
        };

        ROOMS.forEach(room -> sockets.listen(own, token(room), events));
        cluster.world().runFor(4 * Timing.SECOND);

        assertThat(standbys.values()).hasSameSizeAs(ROOMS).containsOnly(near);
    }

    private void drain(String server) {
        cluster.ok(new Write.Drain(Write.Target.NODE, server, 60_000));
        cluster.world().runFor(Timing.SECOND);
    }

    private Sockets edge() {
        return sockets.edgeOf(cluster.node(own)).sockets;
    }

    private String token(String room) {
        return cluster.token("fan", room, Claims.Access.LISTENER);
    }

    private String server(String cell, int index) {
        return cluster.nodes(Role.VOICE).stream()
                .map(SimNode::node)
                .filter(node -> node.cell().equals(cell))
                .toList()
                .get(index)
                .name();
    }
}
