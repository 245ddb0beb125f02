package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.cell.RoomServer;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.media.voice.local.LocalListeners;
import com.stagecast.relay.media.voice.local.SeatEvents;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rush of 80 newcomers at a cell of 120 seats, in which 78 listen already. */
class OverbookingTest {
    private static final int SEATS = 120;

    private final Show show = new Show(Scale.of(1, 3, SEATS / 3), 1);

    @Test
    void aRushDoesNotOverbookACell() {
        assertThat(listedAfterARush(false)).isBetween(79L, (long) SEATS);
    }

    @Test
    void aRushDoesNotOverbookACellWhoseListenersPingsAreLostMeanwhile() {
        assertThat(listedAfterARush(true)).as("listeners in the cell").isLessThanOrEqualTo(SEATS);
    }

    @Test
    void aServerThatReturnsToASoldOutCellDoesNotOverbookItBeforeItHasHeardItsPeers() {
        for (int n = 0; n < 3 * SEATS; n++) {
            show.phone(show.token("fan" + n), ListenerOptions.DEFAULT, 20);
        }
        show.run(10_000);
        assertThat(show.listed()).isEqualTo(SEATS);
        List<SimNode> servers = show.nodes(Role.VOICE, 0);
        show.kill(servers.getFirst());
        show.run(8000);

        Address returning = servers.getFirst().node().addressOf(Role.VOICE).host();
        Address slowPeer = servers.getLast().node().addressOf(Role.VOICE).host();
        show.loses = (from, to, _) -> from.host().equals(slowPeer) && to.host().equals(returning);
        show.cluster.fleet().start(servers.getFirst().node());
        show.run(1200);
        show.loses = (_, _, _) -> false;
        show.run(15_000);

        assertThat(show.listed()).isEqualTo(SEATS);
    }

    @Test
    void aSoldOutCellAdmitsABrowserByItsReceiptOnlyWhileItHoldsItsEarlierSeat() {
        String token = show.token("browser");
        Phone browser = show.phone(token, ListenerOptions.DEFAULT, 20);
        show.run(2000);
        byte[] receipt = browser.machine.receipt();
        for (int n = 0; n < SEATS + 5; n++) {
            show.phone(show.token("fan" + n), ListenerOptions.DEFAULT, 20);
        }
        show.run(10_000);
        browser.process.kill();
        SimNode server = show.nodes(Role.VOICE, 0).getFirst();
        List<String> answers = new ArrayList<>();
        SeatEvents events = new SeatEvents() {
            @Override
            public void onSeated(long room, String participant, byte[] pass) {
                answers.add("seated");
            }

            @Override
            public void onEnded(Reason reason, int retryMs) {
                answers.add(reason.name());
            }
        };
        LocalListeners edge = server.machine(VoiceServer.class).local();

        LocalListeners.Handle seat = edge.seat(browser.process.address(), token, receipt, events);
        show.run(500);
        assertThat(answers).containsExactly("seated");

        server.process().post(seat::close);
        show.run(15_000);
        edge.seat(browser.process.address(), token, receipt, events);
        show.run(4000);
        assertThat(answers).containsExactly("seated", "OVERLOADED");
        assertThat(show.listed()).isEqualTo(SEATS);
    }

    @ParameterizedTest
    @CsvSource({"20, -1", "100, -1", "20, 0", "20, 5"})
    void listenersWhoseSeatsWereGivenAwayInADropoutDoNotOverbookACell(int awayS, int sinceLeaderDiedS) {
        Set<Phone> away = Set.copyOf(show.seat(30, 20));
        for (int n = 0; n < SEATS; n++) {
            show.phone(show.token("other" + n), ListenerOptions.DEFAULT, 20);
        }
        away.forEach(phone -> phone.process.pause());
        show.run(awayS * 1000L);
        if (sinceLeaderDiedS >= 0) {
            show.kill(leader());
            show.run(sinceLeaderDiedS * 1000L);
        }
        away.forEach(phone -> phone.process.resume());
        show.run(10_000);

        assertThat(show.listed()).isEqualTo(SEATS);
    }

    @Test
    void aSoldOutCellRefusesNoFailoverThoughItsLeaderDiesWithTheServer() {
        for (int n = 0; n < 2 * SEATS; n++) {
            show.phone(show.token("fan" + n), ListenerOptions.DEFAULT, 20);
        }
        show.run(10_000);
        List<Phone> seated = listening();

        show.kill(leader());
        show.kill(show.nodes(Role.VOICE, 0).getFirst());
        show.run(15_000);

        assertThat(listening()).hasSize(SEATS).hasSameElementsAs(seated);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 300})
    void norThoughTheServerIsBackBeforeItsListenersHaveMoved(int downMs) {
        List<Phone> seated = show.seat(SEATS, 200);
        for (int n = 0; n < SEATS; n++) {
            show.phone(show.token("newcomer" + n), ListenerOptions.DEFAULT, 2);
        }
        show.run(10_000);
        assertThat(listening()).hasSameElementsAs(seated);
        SimNode server = show.nodes(Role.VOICE, 0).getFirst();

        show.kill(server);
        show.run(downMs);
        show.cluster.fleet().start(server.node());
        for (int n = 0; n < 100; n++) {
            show.phone(show.token("latecomer" + n), ListenerOptions.DEFAULT, 2);
            show.run(10);
        }
        show.run(10_000);

        assertThat(listening()).hasSameElementsAs(seated);
    }

    private List<Phone> listening() {
        return show.byAddress.values().stream()
                .filter(phone -> phone.machine.state() == ListenerState.LISTENING)
                .toList();
    }

    private SimNode leader() {
        return show.nodes(Role.DIRECTORY, 0).stream()
                .filter(member -> member.machine(RoomServer.class).isLeader())
                .findFirst()
                .orElseThrow();
    }

    private long listedAfterARush(boolean losesPings) {
        show.seat(78, 20);
        show.run(3000);
        show.nodes(Role.VOICE, 0).forEach(server -> server.process().setWorkNs(10 * Timing.MS));
        Set<Address> seated = Set.copyOf(show.byAddress.keySet());
        show.loses = (from, _, _) -> losesPings && seated.contains(from);
        show.run(2000);
        for (int n = 0; n < 80; n++) {
            show.phone(show.token("newcomer" + n), ListenerOptions.DEFAULT, 20);
        }
        show.run(1800);
        show.loses = (_, _, _) -> false;
        show.run(15_000);
        return show.listed();
    }
}
