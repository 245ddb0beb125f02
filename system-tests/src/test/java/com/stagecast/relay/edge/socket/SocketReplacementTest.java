package com.stagecast.relay.edge.socket;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SocketReplacementTest {
    private static final String ROOM = "final";

    private final SimCluster cluster = SimCluster.start(Scale.of(1, 2, 8), 1);
    private final SimSockets sockets = new SimSockets(cluster);

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    @Slow
    void onlyASocketThatAnswersTakesTheSeatFromAnother(int secondServer) {
        cluster.ok(new Write.CreateRoom(ROOM));
        cluster.world().runFor(SECOND);
        Device first = new Device(0);
        cluster.world().runFor(2 * SECOND);

        new Device(secondServer).line.fallSilent();
        cluster.world().runFor(12 * SECOND);
        assertThat(first.ends).isEmpty();

        Device second = new Device(secondServer);
        cluster.world().runFor(SECOND);
        assertThat(first.ends).containsExactly("replaced");
        assertThat(second.ends).isEmpty();
    }

    private final class Device implements SimSockets.Events {
        final List<String> ends = new ArrayList<>();
        final SimSockets.Line line;

        Device(int server) {
            String token = cluster.token("fan", ROOM, Claims.Access.LISTENER);
            line = sockets.listen(cluster.nodes(Role.VOICE).get(server).node().name(), token, this);
        }

        @Override
        public void onText(SimSockets.Line from, JsonNode message) {
            if (message.path("type").asText().equals("end")) {
                ends.add(message.path("reason").asText());
            }
        }

        @Override
        public void onAudio(long sequence) {}
    }
}
