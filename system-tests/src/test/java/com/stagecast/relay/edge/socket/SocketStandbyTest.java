package com.stagecast.relay.edge.socket;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.edge.socket.SimSockets.Line;
import com.stagecast.relay.protocol.door.Renewal;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What takes a WebSocket's standby minutes, or a sold-out cell. The clients do as docs/protocol-web.md says. */
class SocketStandbyTest {
    private static final String ROOM = "final";
    private static final int SEATS = 8;

    private final SimCluster cluster = SimCluster.start(Scale.of(1, 3, SEATS), 1);
    private final SimSockets sockets = new SimSockets(cluster);
    private final List<SimNode> servers = cluster.nodes(Role.VOICE);

    @BeforeEach
    void openRoom() {
        cluster.ok(new Write.CreateRoom(ROOM));
        cluster.ok(new Write.GrantFloor(ROOM, "ana"));
    }

    @Test
    @Slow
    void aStandbyOutlivesItsFirstTicketOnlyIfItIsShownItsOwnNewerOnes() {
        Fan faithful = new Fan(0, 0);
        run(1000);
        Fan forgetful = new Fan(1, 1);
        Fan borrower = new Fan(2, 1);
        forgetful.shown = _ -> forgetful.tickets.getFirst();
        borrower.shown = _ -> faithful.tickets.getLast();
        run(2000);
        Line first = faithful.standby;

        run(Renewal.LIFE_MS - 10_000);
        assertThat(List.of(faithful, forgetful, borrower)).allMatch(fan -> fan.ends.isEmpty());
        run(20_000);

        assertThat(faithful.tickets).hasSizeGreaterThan(2).doesNotHaveDuplicates();
        assertThat(faithful.ends).isEmpty();
        assertThat(forgetful.ends).containsExactly("token_expired");
        assertThat(borrower.ends).containsExactly("token_expired");

        talk();
        run(2000);
        cluster.fleet().kill(servers.getFirst().node());
        run(2000);

        assertThat(faithful.server).isSameAs(first);
        faithful.assertHeardEverything();
    }

    @Test
    @Slow
    void aServerOverItsSeatsYieldsListenersToOneThatIsBackAndNoneMissesAFrame() {
        talk();
        List<Fan> fans =
                IntStream.range(0, 3 * SEATS).mapToObj(i -> new Fan(i, i % 3)).toList();
        run(5000);
        cluster.fleet().kill(servers.getFirst().node());
        run(5000);

        assertThat(seated(1) + seated(2)).isEqualTo(3 * SEATS);
        assertThat(fans).as("with nowhere to go").allMatch(fan -> fan.yields == 0);

        cluster.fleet().start(servers.getFirst().node());
        run(25_000);

        assertThat(List.of(seated(0), seated(1), seated(2))).containsOnly((long) SEATS);
        assertThat(fans.stream().mapToInt(fan -> fan.yields).sum()).isBetween(SEATS, 2 * SEATS);
        fans.forEach(Fan::assertHeardEverything);
    }

    private long seated(int server) {
        return servers.get(server).counter("socket_listeners");
    }

    private void run(long durationMs) {
        cluster.world().runFor(durationMs * Timing.MS);
    }

    private void talk() {
        SimProcess process = cluster.client();
        String token = cluster.token("ana", ROOM, Claims.Access.SPEAKER);
        sendFrames(
                process,
                process.run(new SpeakerMachine(
                        process, cluster.relay(), token, SpeakerOptions.DEFAULT, new SpeakerEvents() {})));
    }

    private void sendFrames(SimProcess process, SpeakerMachine speaker) {
        process.post(() -> speaker.send(new byte[] {42}, 20_000, process.nowNs()));
        cluster.world().after(20 * Timing.MS, () -> sendFrames(process, speaker));
    }

    private final class Fan implements SimSockets.Events {
        final List<String> tickets = new ArrayList<>();
        final List<String> ends = new ArrayList<>();
        UnaryOperator<String> shown = ticket -> ticket;
        Line server;
        Line standby;
        int yields;

        private long sequence = -1;
        private long missed;
        private long heardNs;

        Fan(int number, int at) {
            String token = cluster.token("fan " + number, ROOM, Claims.Access.LISTENER);
            server = sockets.listen(servers.get(at).node().name(), token, this);
        }

        @Override
        public void onText(Line from, JsonNode message) {
            switch (message.path("type").asText()) {
                case "standby" ->
                    onNamed(message.path("url").asText(), message.path("ticket").asText());
                case "end" -> ends.add(message.path("reason").asText());
                case "yield" -> {
                    yields++;
                    takeOver();
                }
                case "closed" -> {
                    if (from == server) {
                        takeOver();
                    } else {
                        standby = null;
                    }
                }
                default -> {}
            }
        }

        @Override
        public void onAudio(long next) {
            if (next > sequence) {
                missed += sequence < 0 ? 0 : next - sequence - 1;
                sequence = next;
                heardNs = cluster.world().nowNs();
            }
        }

        void assertHeardEverything() {
            assertThat(missed).isZero();
            assertThat(cluster.world().nowNs() - heardNs).isLessThan(100 * Timing.MS);
        }

        private void onNamed(String url, String ticket) {
            tickets.add(ticket);
            if (standby != null && standby.server.equals(url)) {
                standby.say("!show " + shown.apply(ticket));
                return;
            } else if (standby != null) {
                standby.close();
            }
            standby = cluster.node(url).isAlive() ? sockets.standBy(url, ticket, this) : null;
        }

        private void takeOver() {
            assertThat(standby)
                    .as("a standby for %s, after %s", server.server, ends)
                    .isNotNull();
            server.close();
            server = standby;
            standby = null;
            server.say("!take");
        }
    }
}
