package com.stagecast.relay.edge.socket;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.edge.socket.SimSockets.Line;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A crowd of browsers on one server, in several rooms, that all need a status at once. */
class StatusQueueTest {
    private static final int ROOMS = 10;
    private static final int CROWD = 2000;

    private final SimCluster cluster = SimCluster.start(Scale.of(1, 3, 3 * CROWD), 1);
    private final SimSockets sockets = new SimSockets(cluster);
    private final String server = cluster.nodes(Role.VOICE).getFirst().node().name();
    private final List<Browser> crowd = new ArrayList<>();

    @BeforeEach
    void seatTheCrowd() {
        for (int room = 0; room < ROOMS; room++) {
            cluster.ok(new Write.CreateRoom("room " + room));
        }
        run(1000);
        while (crowd.size() < CROWD) {
            crowd.add(new Browser(crowd.size()));
            run(1);
        }
        run(2000);
        assertThat(cluster.node(server).counter("socket_listeners")).isEqualTo(CROWD);
    }

    @Test
    void aCrowdThatAsksAtOnceIsAnsweredAFewAtATime() {
        crowd.forEach(Browser::ask);
        run(20);

        assertThat(answered()).isBetween(1L, CROWD / 4L);
    }

    @Test
    void aCrowdThatAsksAtOnceInEveryRoomIsAnsweredWithinTheSlackThatItWasTold() {
        long slackMs = crowd.getLast().slackMs;

        crowd.forEach(Browser::ask);
        run(slackMs + 20);

        assertThat(answered()).isEqualTo(CROWD);
        assertThat(slackMs).isEqualTo(100);
    }

    private long answered() {
        return crowd.stream().filter(browser -> browser.answered).count();
    }

    private void run(long durationMs) {
        cluster.world().runFor(durationMs * Timing.MS);
    }

    private final class Browser implements SimSockets.Events {
        private static final String READING = "7";

        private final Line line;
        long slackMs;
        boolean answered;
        private boolean asked;

        Browser(int number) {
            String token = cluster.token("fan " + number, "room " + number % ROOMS, Claims.Access.LISTENER);
            line = sockets.listen(server, token, this);
        }

        void ask() {
            asked = true;
            line.say(READING);
            line.say("!now");
        }

        @Override
        public void onText(Line from, JsonNode message) {
            slackMs = message.path("slackMs").asLong(slackMs);
            answered |= message.path("asked").asText().equals(READING);
            if (asked) {
                line.say(READING); // the line has replied to a status with a reading of its own
            }
        }

        @Override
        public void onAudio(long sequence) {}
    }
}
