package com.stagecast.relay.edge.socket;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Clients of their own making, which use a ticket to hear where the API does not see them. */
class OneSeatTest {
    private static final String ROOM = "final";

    private final SimCluster cluster = SimCluster.start(Scale.of(1, 3, 8), 1);
    private final SimSockets sockets = new SimSockets(cluster);
    private final List<SimNode> servers = cluster.nodes(Role.VOICE);
    private final List<String> tickets = new ArrayList<>();
    private final SimSockets.Events device = new SimSockets.Events() {
        @Override
        public void onText(SimSockets.Line from, JsonNode message) {
            if (message.has("ticket")) {
                tickets.add(message.path("ticket").asText());
            }
        }

        @Override
        public void onAudio(long sequence) {}
    };
    private SimSockets.Line first;

    @BeforeEach
    void join() {
        cluster.ok(new Write.CreateRoom(ROOM));
        run(1);
        first = sockets.listen(name(0), cluster.token("fan", ROOM, Claims.Access.LISTENER), device);
        run(3);
    }

    @Test
    void aTicketKeepsOnlyTheSeatThatItTookLast() {
        for (int server = 1; server < 3; server++) {
            SimSockets.Line other = sockets.standBy(name(server), tickets.getFirst(), device);
            run(1);
            other.say("!take");
        }
        run(12);

        assertThat(servers).extracting(server -> server.counter("listeners")).containsExactly(0L, 0L, 1L);
        assertThat(listed()).extracting(Read.Listener::server).containsExactly(name(2));
    }

    @Test
    void somebodyWhoHearsFromAStandbyAloneIsListedForAsLongAsThatLasts() {
        SimSockets.Line standby = sockets.standBy(name(1), tickets.getFirst(), device);
        cover(standby, 15);
        assertThat(listed()).extracting(Read.Listener::server).containsExactly(name(0));

        first.close();
        cover(standby, 15);
        assertThat(listed()).extracting(Read.Listener::server).containsExactly(name(1));

        run(8);
        assertThat(listed()).isEmpty();
    }

    @Test
    void somebodyWhoOpensANewStandbyEverySecondIsListedAllTheSame() {
        first.close();
        run(1);
        SimSockets.Line last = null;
        for (int turn = 0; turn < 8; turn++) {
            SimSockets.Line standby = sockets.standBy(name(1 + turn % 2), tickets.getFirst(), device);
            cluster.world().runFor(100 * MS);
            standby.say("!cover");
            if (last != null) {
                last.close();
            }
            last = standby;
            cluster.world().runFor(300 * MS);
            assertThat(listed()).hasSize(1);
            cluster.world().runFor(600 * MS);
        }
    }

    @Test
    void aTicketLetsOnlyOneDeviceHear() {
        List<String> ends = new ArrayList<>();
        SimSockets.Line second = sockets.standBy(name(1), tickets.getFirst(), new SimSockets.Events() {
            @Override
            public void onText(SimSockets.Line from, JsonNode message) {
                ends.add(message.path("type").asText());
            }

            @Override
            public void onAudio(long sequence) {}
        });
        cover(second, 20);

        assertThat(ends).as("devices that hear on one ticket").containsAnyOf("end", "closed");
        assertThat(listed()).extracting(Read.Listener::server).containsExactly(name(0));
    }

    @Test
    void norCanTheSecondDeviceComeBackWithIt() {
        cover(sockets.standBy(name(1), tickets.getFirst(), device), 20);

        SimSockets.Line again = sockets.standBy(name(1), tickets.getFirst(), device);
        run(1);
        again.say("!take");
        run(1);

        assertThat(servers).extracting(server -> server.counter("listeners")).containsExactly(1L, 0L, 0L);
    }

    private void cover(SimSockets.Line standby, int seconds) {
        for (int i = 0; i < seconds; i++) {
            run(1);
            standby.say("!cover");
        }
    }

    private List<Read.Listener> listed() {
        return cluster.ok(new Read.ListListeners(ROOM, "", 10)).listeners();
    }

    private String name(int server) {
        return servers.get(server).node().name();
    }

    private void run(int seconds) {
        cluster.world().runFor(seconds * SECOND);
    }
}
