package com.stagecast.relay.edge.socket;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.edge.socket.SimSockets.Line;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.media.voice.local.SeatEvents;
import com.stagecast.relay.protocol.door.Renewal;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a listener on an edge must be told, whatever it or its neighbours do. */
class SocketListenerTest {
    private static final String ROOM = "final";

    private final SimCluster cluster = SimCluster.start(Scale.of(1, 3, 1000), 1);
    private final SimSockets sockets = new SimSockets(cluster);
    private final String server = cluster.nodes(Role.VOICE).getFirst().node().name();

    @BeforeEach
    void openRoom() {
        cluster.ok(new Write.CreateRoom(ROOM));
        run(1000);
    }

    @Test
    void oneThatHasStalledIsStillToldWhyItEnded() {
        Inbox inbox = new Inbox();
        Line line = sockets.listen(server, token("fan"), inbox);
        run(2000);
        line.setStalled(true);

        cluster.ok(new Write.RemoveParticipant(ROOM, "fan"));
        run(1000);

        assertThat(inbox.all("end", "reason")).containsExactly("removed");
    }

    @Test
    @Slow
    void oneThatStallsIsStillGivenEachReceipt() {
        Inbox inbox = new Inbox();
        Line line = sockets.listen(server, token("fan"), inbox);
        run(2000);
        line.setStalled(true);

        for (long leftMs = Renewal.LIFE_MS / 2; leftMs > 0; leftMs -= 2000) {
            line.say("0");
            run(2000);
        }

        assertThat(inbox.all("receipt", "receipt")).hasSizeGreaterThan(1);
    }

    @Test
    void keepsItsSeatWhenAProxyLeadsItsStandbySocketToItsOwnServer() {
        Inbox inbox = new Inbox();
        Inbox second = new Inbox();
        sockets.listen(server, token("fan"), inbox);
        run(2000);

        sockets.standBy(server, inbox.all("standby", "ticket").getLast(), second);
        run(1000);

        assertThat(inbox.all("end", "reason")).isEmpty();
        assertThat(second.all("end", "reason")).containsExactly("wrong_server");
    }

    @Test
    void aStandbyThatNamesNoServerIsNotPlayedTo() {
        Inbox inbox = new Inbox();
        Inbox second = new Inbox();
        sockets.listen(server, token("fan"), inbox);
        run(2000);

        String ticket = inbox.all("standby", "ticket").getLast();
        sockets.standBy(inbox.all("standby", "url").getLast(), ticket.substring(server.length()), second);
        run(1000);

        assertThat(second.all("status", "type")).isNotEmpty();
        assertThat(second.all("beacon", "type")).isEmpty();
    }

    @Test
    void aStandbyPlaysForTwoSecondsAfterItIsAskedToCover() {
        Inbox inbox = new Inbox();
        Inbox second = new Inbox();
        sockets.listen(server, token("fan"), inbox);
        run(2000);
        Line standby = sockets.standBy(
                inbox.all("standby", "url").getLast(),
                inbox.all("standby", "ticket").getLast(),
                second);
        run(1000);

        standby.say("!cover");
        run(6000);

        assertThat(second.all("beacon", "type")).as("one in 160 ms").hasSizeBetween(10, 13);
    }

    @Test
    void aDrainAsksEverybodyToMoveThoughNobodyCan() {
        List<Unmoved> players = IntStream.range(0, 900).mapToObj(Unmoved::new).toList();
        run(2000);
        assertThat(cluster.node(server).counter("listeners")).isEqualTo(players.size());

        cluster.ok(new Write.Drain(Write.Target.NODE, server, 60_000));
        run(2000);

        assertThat(players.stream().filter(player -> !player.asked).count()).isZero();
    }

    private String token(String name) {
        return cluster.token(name, ROOM, Claims.Access.LISTENER);
    }

    private void run(long durationMs) {
        cluster.world().runFor(durationMs * Timing.MS);
    }

    private static final class Inbox implements SimSockets.Events {
        private final List<JsonNode> messages = new ArrayList<>();

        List<String> all(String type, String field) {
            return messages.stream()
                    .filter(message -> message.path("type").asText().equals(type))
                    .map(message -> message.path(field).asText())
                    .toList();
        }

        @Override
        public void onText(Line from, JsonNode message) {
            messages.add(message);
        }

        @Override
        public void onAudio(long sequence) {}
    }

    /** The seat of a stock WHEP player. */
    private final class Unmoved implements SeatEvents {
        boolean asked;

        Unmoved(int number) {
            cluster.node(server)
                    .machine(VoiceServer.class)
                    .local()
                    .seat(Address.ipv4(0x0b000001, 1), token("fan " + number), new byte[0], this);
            run(2);
        }

        @Override
        public void onSeated(long room, String participant, byte[] pass) {}

        @Override
        public void onEnded(Reason reason, int retryMs) {}

        @Override
        public void onMove(boolean leaveCell) {
            asked = true;
        }
    }
}
