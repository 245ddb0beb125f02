package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The third server, which a listener knows of and dials once its standby is used or fails. */
class SpareTest {
    @ParameterizedTest
    @CsvSource({"20,0", "20,300", "200,0", "200,150", "200,450", "200,800"})
    void aStandbyThatDiesOnTheHeelsOfTheServerCostsUnderHalfASecond(int rttMs, int laterMs) {
        Show show = new Show(1, 4, rttMs + laterMs);
        Phone phone = show.seat(1, rttMs).getFirst();
        SimNode standby = show.cluster.node(phone.machine.standby());

        show.kill(show.serverOf(phone));
        show.run(laterMs);
        show.kill(standby);
        show.run(2000);

        assertThat(phone.gapMs()).isLessThanOrEqualTo(500);
    }

    @ParameterizedTest
    @CsvSource({"20,false", "200,false", "20,true", "200,true"})
    void aStandbyThatIsMuteUnnoticedCostsUnderHalfASecond(int rttMs, boolean serverIsMuteToo) {
        Show show = new Show(1, 3, rttMs);
        Phone phone = show.seat(1, rttMs).getFirst();

        show.impose(show.cluster.node(phone.machine.standby()), Show.MUTE);
        show.run(1000);
        if (serverIsMuteToo) {
            show.impose(show.serverOf(phone), Show.MUTE);
        } else {
            show.kill(show.serverOf(phone));
        }
        show.run(2000);

        assertThat(phone.gapMs()).isLessThanOrEqualTo(500);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 120, 200})
    void aThirdServerOnTheSameMachineIsTheSpareIfThereIsNoOther(int rttMs) {
        Show show = new Show(Scale.of(1, 3, 500).with(new Servers(List.of(2, 1), 0, 0, 1)), rttMs);
        List<Phone> crowd = show.seat(150, rttMs);
        SimNode alone = show.nodes(Role.VOICE, 0).getLast();
        Phone phone = crowd.stream()
                .filter(each -> alone.node().name().equals(each.machine.standby()))
                .findFirst()
                .orElseThrow();

        show.kill(show.serverOf(phone));
        show.kill(alone);
        show.run(3000);

        assertThat(phone.gapMs()).isLessThanOrEqualTo(500);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 120})
    void aListenerWhoseSpareHasBecomeItsStandbyGetsAnotherWhileItIsCovered(int rttMs) {
        Show show = new Show(1, 4, rttMs);
        Phone phone = show.seat(1, rttMs).getFirst();
        SimNode server = show.serverOf(phone);
        show.loses = (from, to, datagram) -> from.equals(server.process().address())
                && to.equals(phone.process.address())
                && datagram[0] == Datagram.SEALED;
        String first = phone.machine.standby();
        show.kill(show.cluster.node(first));
        show.world.runUntil(() -> !first.equals(phone.machine.standby()), 5 * Timing.SECOND);
        assertThat(phone.machine.standby()).isNotNull().isNotEqualTo(first);

        show.impose(server, Show.MUTE);
        show.world.runUntil(() -> phone.moves > 0, 5 * Timing.SECOND);
        show.kill(show.serverOf(phone));
        show.run(3000);

        assertThat(phone.gapMs()).isLessThanOrEqualTo(500);
    }

    @Test
    void aSpareThatWasDialledForNothingIsLeftAndStillServes() {
        Show show = new Show(1, 3, 1);
        Phone phone = show.seat(1, 90).getFirst();
        String standby = phone.machine.standby();
        phone.offline = true;
        show.run(330);
        phone.offline = false;
        show.run(600);
        assertThat(phone.machine.standby()).isEqualTo(standby);
        assertThat(show.count("standbys")).isEqualTo(1);

        phone.startCounting();
        show.kill(show.cluster.node(standby));
        show.kill(show.serverOf(phone));
        show.run(2000);

        assertThat(phone.gapMs()).isLessThanOrEqualTo(500);
    }

    /** Only the third hello of each try reaches the successor, and none reaches the spare. */
    @Test
    void aSpareDoesNotKeepALostStandbyInPlaceOfItsSlowSuccessor() {
        Show show = new Show(1, 4, 1);
        Phone phone = show.seat(1, 120).getFirst();
        List<Address> dialled = new ArrayList<>();
        Map<Long, Integer> hellos = new LinkedHashMap<>();
        show.loses = (from, to, datagram) -> {
            if (!from.equals(phone.process.address()) || datagram[0] != Datagram.HELLO) {
                return false;
            }
            dialled.add(to);
            int count = hellos.merge(ByteBuffer.wrap(datagram).getLong(1), 1, Integer::sum);
            return count < 3 || !to.equals(dialled.getFirst());
        };
        String lost = phone.machine.standby();
        show.kill(show.cluster.node(lost));
        show.run(2500);

        assertThat(phone.machine.standby()).as("the standby").isNotNull().isNotEqualTo(lost);
        show.kill(show.serverOf(phone));
        show.run(2000);
        assertThat(phone.gapMs()).isLessThanOrEqualTo(500);
    }

    @Test
    void aStandbyIsDialledWithNoProbe() {
        Show show = new Show(1, 3, 2);
        List<Address> probed = new ArrayList<>();
        show.loses = (from, to, datagram) -> {
            if (datagram[0] == Datagram.PROBE && show.byAddress.containsKey(from)) {
                probed.add(to);
            }
            return false;
        };

        Phone phone = show.seat(1, 20).getFirst();

        assertThat(phone.machine.standby()).isNotNull();
        assertThat(probed).isSubsetOf(show.serverOf(phone).process().address());
    }

    @Test
    void aVoucherForAnotherAddressCostsOneRoundTrip() {
        Show show = new Show(1, 3, 3);
        Phone phone = show.seat(1, 200).getFirst();
        SimNode standby = show.cluster.node(phone.machine.standby());

        phone.rebind();
        show.kill(standby);
        show.kill(show.serverOf(phone));
        show.run(2000);

        assertThat(phone.gapMs()).isBetween(500L, 700L);
    }

    @Test
    void aServerThatWakesInASilenceOwesNoFramesThatHaveExpired() {
        Show show = new Show(1, 1, 4);
        Phone phone = show.seat(1, 20).getFirst();
        SimNode server = show.serverOf(phone);
        show.fixBundle(3);
        show.run(4000);

        show.cluster.fleet().pause(server.node());
        show.run(100);
        show.talking = false;
        show.run(800);
        phone.startCounting();
        show.cluster.fleet().resume(server.node());
        show.run(500);

        assertThat(phone.receivedAudio).isBetween(1L, 20L);
    }

    @Test
    void aStandbyIsDialledAfreshWhenAHelloThatWasGivenUpArrivesBehindItsSuccessor() {
        Show show = new Show(1, 2, 1);
        Phone phone = show.seat(1, 100).getFirst();
        SimNode standby = show.cluster.node(phone.machine.standby());
        Map<Long, byte[]> hellos = new LinkedHashMap<>();
        show.loses = (from, _, datagram) -> {
            if (from.equals(phone.process.address()) && datagram[0] == Datagram.HELLO) {
                hellos.put(ByteBuffer.wrap(datagram).getLong(1), datagram);
                return hellos.size() == 1;
            }
            return false;
        };
        show.kill(standby);
        show.cluster.fleet().start(standby.node());
        for (int step = 0; step < 1000 && hellos.size() < 2; step++) {
            show.run(10);
        }
        assertThat(hellos).hasSize(2);

        show.world.send(
                phone.process.address(),
                standby.process().address(),
                hellos.values().iterator().next());
        show.run(1000);
        show.kill(show.serverOf(phone));
        show.run(3000);

        assertThat(phone.gapMs()).as("the gap").isLessThanOrEqualTo(200);
    }

    @Test
    void aStandbyWhoseWelcomeWentToAnOldAddressIsDialledAfresh() {
        Show show = new Show(1, 2, 1);
        Phone phone = show.phone(show.token("ann"), ListenerOptions.DEFAULT, 90);
        show.world.runUntil(() -> show.count("standbys") == 1, 3 * Timing.SECOND);
        phone.rebind();
        show.run(1000);
        phone.startCounting();
        assertThat(phone.machine.standby()).isNotNull();

        show.kill(show.serverOf(phone));
        show.run(2000);

        assertThat(phone.gapMs()).isLessThanOrEqualTo(500);
    }

    /** The server dies at each point of the listener's cycle of hellos. */
    @ParameterizedTest
    @ValueSource(ints = {4000, 4200, 4400, 4600, 4800, 5000, 5200, 5400, 5600})
    void aFarPhoneThatHasNotYetReachedItsRestartedStandbyLosesUnder500Ms(int cutOffMs) {
        for (int shards : List.of(1, 3)) {
            loseServerBeforeStandbyIsReached(
                    new Show(Scale.of(1, 2, 500).with(new Servers(List.of(), 0, 0, shards)), 1), cutOffMs);
        }
    }

    private static void loseServerBeforeStandbyIsReached(Show show, int cutOffMs) {
        Phone phone = show.seat(1, 200).getFirst();
        SimNode standby = show.cluster.node(phone.machine.standby());
        Address address = standby.process().address();
        show.kill(standby);
        show.cluster.fleet().start(standby.node());
        show.loses = (from, to, _) -> from.equals(phone.process.address()) && to.equals(address);
        show.run(cutOffMs);
        show.loses = (_, _, _) -> false;

        show.kill(show.serverOf(phone));
        show.run(3000);

        assertThat(phone.gapMs()).isLessThanOrEqualTo(500);
    }
}
