package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.socket.SimSockets;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A WebRTC listener's messages, which come on a socket to its server and one to its standby. */
class WhepMessagesTest {
    private final Show show = new Show(1);
    private final SimSockets sockets = new SimSockets(show.cluster);

    WhepMessagesTest() throws Exception {}

    @Test
    void theStandbySendsThemFromTheOwnersDeathOnAndStopsAtARemoval() {
        Follower atOwner = new Follower(show.owner, Interests.MESSAGES);
        Follower atStandby = new Follower(show.standby, Interests.MESSAGES);
        show.run(500);
        send();
        show.run(2000);
        assertThat(List.of(atOwner.numbers, atStandby.numbers)).containsExactly(List.of(1L), List.of());

        show.edges.kill(show.owner);
        send();
        show.run(150);
        assertThat(atStandby.numbers).containsExactly(2L);

        show.run(5000);
        assertThat(show.counter(show.standby, "whep_adopted_total")).isOne();
        send();
        show.run(100);
        show.cluster.ok(new Write.RemoveParticipant(Show.ROOM, "fan"));
        send();
        show.run(1000);

        assertThat(atStandby.numbers).containsExactly(2L, 3L);
        assertThat(atStandby.hasEnded).isTrue();
    }

    @Test
    void aStandbyThatIsTakenSendsThemUntilTheSessionEnds() {
        Follower follower = new Follower(show.standby, Interests.MESSAGES);
        show.run(100);
        follower.line.say("!take");
        send();
        show.run(100);
        show.session.close();
        show.run(100);
        send();
        show.run(1000);

        assertThat(follower.numbers).containsExactly(1L);
        assertThat(follower.hasEnded).isTrue();
    }

    @Test
    void aStatusTiesTheStreamsTimestampsToCaptureTimes() {
        Follower follower = new Follower(show.owner, Interests.MESSAGES);
        show.run(2000);
        long aheadNs = show.cluster.node(show.owner.name()).process().nowNs()
                - show.cluster.world().nowNs();
        Show.Packet packet = show.packets.getLast();
        double datedMs = (packet.captureNs() + aheadNs - Timing.WALL_SKEW_NS) / 1e6;
        int ticks = packet.timestamp() - follower.status.path("rtpNow").asInt();

        assertThat(follower.status.path("sentMs").asDouble() + ticks / 48.0 - datedMs)
                .isBetween(-10.0, 10.0);
        assertThat(follower.status.path("standbyUrl").asText()).isEqualTo(show.standby.name());
    }

    @Test
    void aSocketThatAsksForNothingIsToldNothingNew() {
        Follower follower = new Follower(show.owner, Interests.NONE);
        show.run(500);
        send();
        show.run(1000);

        assertThat(follower.numbers).isEmpty();
        assertThat(follower.status.toString()).doesNotContain("rtpNow", "standbyUrl");
    }

    private void send() {
        show.cluster.ok(new Write.SendMessage(Show.ROOM, "score", "1-0"));
    }

    private final class Follower implements SimSockets.Events {
        final List<Long> numbers = new ArrayList<>();
        final SimSockets.Line line;
        JsonNode status;
        boolean hasEnded;

        Follower(Node node, int interests) {
            sockets.interests = interests;
            line = sockets.follow(node.name(), show.edges.on(node).resources(), show.resource.name(), this);
        }

        @Override
        public void onText(SimSockets.Line from, JsonNode text) {
            switch (text.path("type").asText()) {
                case "message" -> numbers.add(text.path("number").asLong());
                case "status" -> status = text;
                case "end" -> hasEnded = true;
                default -> {}
            }
        }

        @Override
        public void onAudio(long sequence) {
            throw new AssertionError("its audio goes by WebRTC");
        }
    }
}
