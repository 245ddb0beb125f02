package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RejoinTest {
    private static final int LISTENERS = 1500;

    /** Audio then takes half of each core at three frames a datagram, and a join about a millisecond. */
    private static final long DATAGRAM_NS = 60_000;

    @Test
    @Slow
    void serversDoNotTakeTheCostOfARushForLackOfRoom() {
        Show show = new Show(Scale.of(1, 3, 1000), 1);
        List<Phone> before = show.seat(LISTENERS, 20);
        show.nodes(Role.VOICE, 0).forEach(server -> server.process().setDatagramCostNs(DATAGRAM_NS));
        show.run(2000);

        before.forEach(phone -> phone.process.kill());
        List<Phone> after = IntStream.range(0, LISTENERS)
                .mapToObj(n -> show.phone(show.token("fan" + n), ListenerOptions.DEFAULT, 20))
                .toList();
        int waitedMs = 0;
        for (; waitedMs < 10_000 && after.stream().anyMatch(phone -> phone.played == 0); waitedMs += 100) {
            show.run(100);
        }

        assertThat(waitedMs).isLessThanOrEqualTo(3000);
    }

    @Test
    void sessionsThatACrowdLeftBehindGetNoAudioWhileOthersWaitToJoin() {
        Show show = new Show(Scale.of(1, 2, 1000), 1);
        show.seat(100, 20).forEach(phone -> phone.process.kill());
        show.nodes(Role.VOICE, 0).forEach(server -> server.process().setWorkNs(8 * Timing.MS));
        for (int n = 0; n < 40; n++) {
            Phone visitor = show.phone(show.token("visitor" + n), ListenerOptions.DEFAULT, 20);
            visitor.onPlay = _ -> visitor.leave();
        }
        show.run(4600);
        long sent = show.count("audio_datagrams_total");

        show.run(200);

        assertThat(show.listed()).as("seats that are still held").isPositive();
        assertThat(show.count("audio_datagrams_total")).isEqualTo(sent);
    }

    @Test
    @Slow
    void theStandbysOfACrowdsOldSessionsEndWithThem() {
        Show show = new Show(Scale.of(1, 4, 2000), 1);
        // The word to all peers carries few names of this length.
        List<String> tokens = IntStream.range(0, 800)
                .mapToObj(n -> show.token("fan".repeat(40) + n))
                .toList();
        List<Phone> before = tokens.stream()
                .map(token -> show.phone(token, ListenerOptions.DEFAULT, 20))
                .toList();
        show.run(1500);
        before.forEach(phone -> phone.process.kill());
        tokens.forEach(token -> show.phone(token, ListenerOptions.DEFAULT, 20));

        show.run(1000);

        assertThat(show.count("ended_total:replaced")).isEqualTo(2 * 800);
    }

    /** Its questions wait in a queue, as they do in a stampede, so that all it learns of the server's clock is 380 ms out. */
    @Test
    void aListenerWhoJoinedThroughAQueueHearsSoonAfterItHasGone() {
        Show show = new Show(1, 2, 1);
        List<Phone> phones = IntStream.range(0, 20)
                .mapToObj(n -> show.phone(show.token("fan" + n), ListenerOptions.DEFAULT, 60))
                .toList();
        phones.forEach(phone -> phone.uplinkNs = 380 * Timing.MS);
        show.run(4000);
        phones.forEach(phone -> phone.uplinkNs = 30 * Timing.MS);
        show.run(600);

        assertThat(phones).allMatch(phone -> phone.played > 0);
    }

    @Test
    void aServerThatIsBusyWithItsOwnStartIsNotFull() {
        Show show = new Show(1, 3, 1);
        show.seat(20, 20);
        SimNode starting = show.nodes(Role.VOICE, 0).stream()
                .filter(server -> server.process().counters().get("standbys").value() > 0)
                .findFirst()
                .orElseThrow();
        starting.process().setLoad(1);
        show.run(2000);

        List<Phone> crowd = show.seat(200, 20);

        assertThat(crowd).anyMatch(phone -> show.serverOf(phone).equals(starting));
    }

    @Test
    void aDeadServersClaimsOutlastItOnlyWhileItsListenersAreJoiningElsewhere() {
        Show show = new Show(1, 2, 1);
        List<Phone> before = show.seat(60, 20);
        show.kill(show.serverOf(before.getFirst()));
        before.forEach(phone -> phone.process.kill());

        for (int n = 0; n < 45; n++) {
            show.phone(show.token("fan" + n), ListenerOptions.DEFAULT, 20);
            show.run(100);
        }
        assertThat(show.listed()).isEqualTo(60);

        show.run(1000);
        assertThat(show.listed()).isEqualTo(45);
    }

    /** Several in a row may lose that long at the dead server's door. These are spared it, so that the lull is exact. */
    @Test
    void aLullInTheRejoinsDoesNotEndThem() {
        Show show = new Show(1, 2, 1);
        List<Phone> before = show.seat(60, 20);
        show.kill(show.serverOf(before.getFirst()));
        before.forEach(phone -> phone.process.kill());
        List<Address> liveDoors = show.nodes(Role.VOICE, 0).stream()
                .filter(SimNode::isAlive)
                .map(server -> server.node().addressOf(Role.VOICE))
                .toList();
        Relay relay = new Relay(liveDoors, show.cluster.relay().trust());

        for (int n = 0; n < 12; n++) {
            SimProcess phone = show.cluster.client();
            phone.run(new ListenerMachine(phone, relay, show.token("fan" + n), ListenerOptions.DEFAULT, _ -> {}));
            show.run(420);
        }

        assertThat(show.listed()).isEqualTo(60);
    }

    @Test
    @Slow
    void anEmptyServerDrawsNoMoreOfACrowdThanTheOthers() {
        Show show = new Show(Scale.of(1, 3, 3000), 1);
        SimNode empty = show.nodes(Role.VOICE, 0).getFirst();
        show.impose(empty, Show.MUTE);
        show.run(1000);
        IntStream.range(0, 2000).forEach(n -> show.phone(show.token("early" + n), ListenerOptions.DEFAULT, 20));
        show.run(5000);
        show.impose(empty, Conditions.NONE);
        show.run(1000);

        List<Phone> crowd = show.seat(1200, 20);

        assertThat(crowd.stream()
                        .filter(phone -> show.serverOf(phone).equals(empty))
                        .count())
                .isBetween(350L, 450L);
    }
}
