package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest {
    /** The ways to lose a voice server. */
    @SuppressWarnings("ImmutableEnumChecker")
    enum Loss {
        KILLED(Show::kill),
        PAUSED((show, server) -> show.cluster.fleet().pause(server.node())),
        DEAF((show, server) -> show.impose(server, Show.DEAF)),
        MUTE((show, server) -> show.impose(server, Show.MUTE)),
        SLOW((show, server) -> show.impose(server, Show.delayed(150))),
        VERY_SLOW((show, server) -> show.impose(server, Show.delayed(1000))),
        STALLING(Loss::stall),
        ANSWERS_BUT_SENDS_NO_AUDIO((show, server) -> show.loses = (from, _, datagram) ->
                datagram[0] == Datagram.AUDIO && from.equals(server.process().address()));

        final BiConsumer<Show, SimNode> strike;

        Loss(BiConsumer<Show, SimNode> strike) {
            this.strike = strike;
        }

        private static void stall(Show show, SimNode server) {
            show.cluster.fleet().pause(server.node());
            show.world.after(250 * Timing.MS, () -> show.cluster.fleet().resume(server.node()));
            show.world.after(300 * Timing.MS, () -> stall(show, server));
        }
    }

    /** Its beacons are still in time where its frames would not be, and the standby's first frame may be lost. */
    @Test
    void aServerThatTurnsSlowInAPauseIsNotTrustedForItsBeacons() {
        Show show = new Show(1, 2, 1);
        Phone phone = show.seat(1, 20).getFirst();
        show.talking = false;
        show.run(500);
        show.impose(show.serverOf(phone), Show.delayed(370));
        show.run(1200);

        show.loses = (_, to, _) -> to.equals(phone.process.address());
        show.talking = true;
        show.run(30);
        show.loses = (_, _, _) -> false;
        show.run(3000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(100);
        assertThat(show.mostMissed()).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void aNearListenerHearsAtMost100MsOfGapAndLosesNoFrame(Loss loss) {
        Show show = new Show(1, 3, 1 + loss.ordinal());
        List<Phone> crowd = show.seat(12, 20);
        SimNode victim = show.serverOf(crowd.getFirst());

        loss.strike.accept(show, victim);
        show.run(4000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(100);
        assertThat(show.mostMissed()).isZero();
        assertThat(crowd).allSatisfy(phone -> {
            assertThat(show.serverOf(phone)).isNotSameAs(victim);
            assertThat(phone.states).isEmpty();
        });
    }

    @ParameterizedTest
    @EnumSource
    void aListener200MsAwayHearsAtMost500MsOfGap(Loss loss) {
        Show show = new Show(1, 3, 11 + loss.ordinal());
        List<Phone> crowd = show.seat(12, 200);

        loss.strike.accept(show, show.serverOf(crowd.getFirst()));
        show.run(4000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(500);
    }

    @ParameterizedTest
    @EnumSource
    void bundlingKeepsTheGapWithin200Ms(Loss loss) {
        Show show = new Show(1, 3, 21 + loss.ordinal());
        show.cluster.nodes(Role.VOICE).forEach(server -> server.process().setLoad(0.9));
        List<Phone> crowd = show.seat(12, 20);
        assertThat(show.count("frames_per_datagram")).isEqualTo(3 * 3);

        loss.strike.accept(show, show.serverOf(crowd.getFirst()));
        show.run(4000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(200);
        assertThat(show.mostMissed()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 60, 150, 230, 2000})
    void aServerThatDiesInASilenceCostsNoWord(int msBeforeSpeech) {
        Show show = new Show(1, 3, 31);
        List<Phone> crowd = show.seat(12, 20);
        show.talking = false;
        show.run(1000);

        show.kill(show.serverOf(crowd.getFirst()));
        show.run(msBeforeSpeech);
        show.talking = true;
        show.run(2000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(100);
        assertThat(show.mostMissed()).isZero();
    }

    @Test
    void aStandbySendsNothingAfterItsOwnPauseOrTheSpeakers() {
        Show show = new Show(1, 2, 1);
        Phone phone = show.seat(1, 20).getFirst();
        SimNode standby = show.cluster.node(phone.machine.standby());
        AtomicInteger audio = new AtomicInteger();
        show.loses = (from, to, datagram) -> {
            boolean toPhone = from.equals(standby.process().address()) && to.equals(phone.process.address());
            audio.addAndGet(toPhone && datagram[0] == Datagram.AUDIO ? 1 : 0);
            return false;
        };

        show.cluster.fleet().pause(standby.node());
        show.run(300);
        show.cluster.fleet().resume(standby.node());
        show.run(1000);
        assertThat(audio).hasValue(0);

        show.talking = false;
        show.run(300);
        show.talking = true;
        show.run(1000);
        assertThat(audio).hasValue(0);
    }

    @Test
    void serversMayDieOneAfterAnotherWithNoControlNodeUp() {
        Show show = new Show(3, 4, 32);
        Phone phone = show.seat(12, 20).getFirst();
        show.cluster.nodes(Role.REGISTRY).forEach(show::kill);
        show.cluster.nodes(Role.DIRECTORY).forEach(show::kill);

        for (int death = 0; death < 3; death++) {
            show.kill(show.serverOf(phone));
            show.run(1500);
        }

        assertThat(phone.moves).isEqualTo(3);
        assertThat(show.worstGapMs()).isLessThanOrEqualTo(100);
        assertThat(show.mostMissed()).isZero();
    }

    @Test
    void aListenerWhoseServerAndStandbyDieTogetherResumesByTicket() {
        Show show = new Show(3, 4, 33);
        Phone phone = show.seat(1, 20).getFirst();
        show.cluster.nodes(Role.DIRECTORY).forEach(show::kill);

        show.kill(show.cluster.node(phone.machine.standby()));
        show.kill(show.serverOf(phone));
        show.run(4000);

        assertThat(phone.gapMs()).isLessThan(2000);
        assertThat(phone.machine.seating().cell()).isEqualTo(show.cell(0));
        assertThat(phone.machine.standby()).isNotNull();
    }

    @Test
    void aStandbyThatRestartsIsWarmAgainBeforeTheNextServerGoes() {
        Show show = new Show(1, 2, 34);
        Phone phone = show.seat(6, 20).getFirst();
        SimNode standby = show.cluster.node(phone.machine.standby());
        SimNode server = show.serverOf(phone);

        show.kill(standby);
        show.run(1000);
        show.cluster.fleet().start(standby.node());
        show.run(2000);
        show.kill(server);
        show.run(2000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 200})
    void aServerMayDieJustAfterItsListenersFirstFrame(int rttMs) {
        Show show = new Show(1, 3, 35);
        Phone phone = show.phone(show.token("ann"), ListenerOptions.DEFAULT, rttMs);
        show.world.runUntil(() -> phone.played > 0, 5 * Timing.SECOND);

        show.kill(show.serverOf(phone));
        show.run(3000);

        assertThat(phone.gapMs()).isLessThanOrEqualTo(rttMs == 20 ? 100 : 500);
    }

    @Test
    void faultsUpstreamMoveNobody() {
        Show show = new Show(2, 2, 36);
        List<Phone> crowd = show.seat(12, 20);

        show.nodes(Role.BRIDGE, 0).forEach(bridge -> show.cluster.fleet().pause(bridge.node()));
        show.run(800);
        show.nodes(Role.BRIDGE, 0).forEach(bridge -> show.cluster.fleet().resume(bridge.node()));
        show.run(2000);
        show.cluster.nodes(Role.BROKER).forEach(broker -> show.impose(broker, Show.lossy(1)));
        show.run(4500);
        assertThat(crowd).allMatch(phone -> phone.machine.state() == ListenerState.RECONNECTING);
        show.cluster.nodes(Role.BROKER).forEach(broker -> show.impose(broker, Conditions.NONE));
        show.run(3000);
        show.casterProcess.kill();
        show.run(8000);

        assertThat(show.moves()).isZero();
        assertThat(crowd).allMatch(phone -> phone.machine.state() == ListenerState.LISTENING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCellThatDeliversNothingIsLeftWithin5Seconds(boolean admitsIt) {
        Show show = new Show(3, 2, 37);
        List<Phone> crowd = show.seat(12, 60);

        if (admitsIt) {
            show.nodes(Role.BRIDGE, 0).forEach(show::kill);
        } else {
            show.loses = (from, _, datagram) -> datagram[0] == Datagram.AUDIO
                    && show.nodes(Role.VOICE, 0).stream()
                            .anyMatch(server -> server.process().address().equals(from));
        }
        show.run(7000);

        assertThat(show.worstGapMs()).isLessThan(5000);
        assertThat(crowd).allSatisfy(phone -> {
            assertThat(phone.machine.seating().cell()).isNotEqualTo(show.cell(0));
            assertThat(phone.causes).startsWith(Cause.NO_FEED).endsWith(Cause.NONE);
        });
    }

    @Test
    void theListenersOfALostCellHearAgainWithin3Seconds() {
        Show show = new Show(3, 2, 38);
        show.seat(60, 60);

        List.of(Role.VOICE, Role.BRIDGE, Role.DIRECTORY)
                .forEach(role -> show.nodes(role, 0).forEach(show::kill));
        show.run(6000);

        assertThat(show.worstGapMs()).isLessThan(3000);
    }

    @Test
    void lanes100MsApartMergeInOrderWhileTheFastOneLosesAThird() {
        Show show = new Show(1, 2, 39);
        show.seat(4, 20);

        show.nodes(Role.BRIDGE, Lane.B).forEach(bridge -> show.impose(bridge, Show.delayed(100)));
        show.run(1000);
        show.nodes(Role.BRIDGE, Lane.A).forEach(bridge -> show.impose(bridge, Show.lossy(0.3)));
        show.run(10_000);

        assertThat(show.count("lane_first_total:b")).isGreaterThan(100);
        assertThat(show.mostMissed()).isZero();
        assertThat(show.moves()).isZero();
    }
}
