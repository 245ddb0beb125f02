package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.Stall;
import com.stagecast.relay.testing.KnownIssue;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voice servers whose listeners are spread over several threads. */
class ShardsTest {
    private static final int SHARDS = 4;

    private final Show show = new Show(Scale.of(1, 3, 500).with(new Servers(List.of(), 0, 0, SHARDS)), 1);

    @Test
    void aShardThatStandsStillFailsTheRollCallSoItsListenersNeedNotAskForCover() {
        assertCoveredUnaskedWithin(180);
    }

    @Test
    @KnownIssue("the worst gap")
    void theyAreCoveredAsSoonAsThoseOfADeadServer() {
        assertCoveredUnaskedWithin(100);
    }

    private void assertCoveredUnaskedWithin(long gapMs) {
        List<Phone> crowd = show.seat(120, 20);
        SimNode server = show.serverOf(crowd.getFirst());

        server.process().branches().getLast().pause();
        show.loses = (from, _, _) -> show.byAddress.containsKey(from);
        show.run(1500);

        assertThat(show.worstGapMs()).as("the worst gap").isBetween(40L, gapMs);
        assertThat(show.mostMissed()).isZero();
    }

    @Test
    void listenersOfAShardThatStandsStillGetCoverSoonerByAsking() {
        show.serverOf(show.seat(120, 20).getFirst())
                .process()
                .branches()
                .getLast()
                .pause();
        show.run(1500);

        assertThat(show.worstGapMs()).isBetween(40L, 100L);
        assertThat(show.mostMissed()).isZero();
    }

    @Test
    void listenersLeaveAServerWhoseHubStandsStillWhileItsShardsRun() {
        List<Phone> crowd = show.seat(120, 20);
        SimNode server = show.serverOf(crowd.getFirst());

        pauseHub(server);
        show.run(2000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(180);
        assertThat(show.mostMissed()).isZero();
        assertThat(crowd).map(show::serverOf).doesNotContain(server);
    }

    @Test
    void aHubThatStandsStillDoesNotPassForASilentSpeaker() {
        Phone phone = show.seat(1, 20).getFirst();

        show.kill(show.cluster.node(phone.machine.standby()));
        pauseHub(show.serverOf(phone));
        show.run(5000);

        assertThat(phone.gapMs()).isLessThanOrEqualTo(500);
    }

    @Test
    void aHubThatWakesIsHeardAgainAtOnce() {
        Show alone = new Show(Scale.of(1, 1, 500).with(new Servers(List.of(), 0, 0, SHARDS)), 1);
        SimNode server = alone.serverOf(alone.seat(12, 20).getFirst());

        pauseHub(server);
        alone.run(250);
        server.process().resume();
        alone.run(2000);

        assertThat(alone.worstGapMs()).isLessThanOrEqualTo(300);
    }

    private static void pauseHub(SimNode server) {
        server.process().pause();
        server.process().branches().forEach(SimProcess::resume);
    }

    @Test
    void shardsThatAreLateInTurnStartNoFailover() {
        SimNode server = show.serverOf(show.seat(120, 20).getFirst());

        for (SimProcess shard : server.process().branches()) {
            shard.pause();
            show.run(60);
            shard.resume();
        }
        show.run(500);

        assertThat(show.count("absences_total")).isZero();
        assertThat(show.mostMissed()).isZero();
    }

    /** The hub's thread is number 0. */
    @ParameterizedTest
    @ValueSource(strings = {"0", "2", "0,1,2,3"})
    void otherThreadsDoTheWorkOfThoseWhoseCoresStandStill(String threads) {
        SimProcess hub = show.serverOf(show.seat(120, 20).getFirst()).process();
        long nowNs = show.cluster.world().nowNs();
        for (String thread : threads.split(",", -1)) {
            SimProcess stalled = thread.equals("0") ? hub : hub.branches().get(Integer.parseInt(thread) - 1);
            stalled.setStalls(Stream.of(new Stall(nowNs + 100 * Timing.MS, nowNs + 2 * Timing.SECOND)));
        }

        show.run(3000);

        assertThat(show.count("absences_total")).isZero();
        assertThat(show.worstGapMs()).isLessThanOrEqualTo(60);
        assertThat(show.mostMissed()).isZero();
        assertThat(show.moves()).isZero();
    }

    @Test
    void listenersWhoChangeTheirAddressesKeepTheirSessions() {
        List<Phone> crowd = show.seat(60, 20);

        crowd.forEach(Phone::rebind);
        show.run(3000);

        assertThat(show.count("address_changes_total")).isGreaterThanOrEqualTo(crowd.size());
        assertThat(show.count("joins_total")).isEqualTo(crowd.size());
        assertThat(show.moves()).isZero();
        assertThat(show.worstGapMs()).isLessThan(250);
    }

    @Test
    void aShardThatWakesAfterARemovalSendsTheRemovedListenerNothing() {
        Phone phone = show.seat(1, 20).getFirst();
        SimNode server = show.serverOf(phone);
        server.process().branches().forEach(SimProcess::pause);
        show.loses = (from, _, _) -> show.byAddress.containsKey(from);
        show.cluster.ok(new Write.RemoveParticipant(Show.ROOM, "fan0"));
        show.run(200);

        phone.startCounting();
        server.process().branches().forEach(SimProcess::resume);
        show.run(1000);

        assertThat(phone.receivedAudio).isZero();
        assertThat(phone.machine.state()).isEqualTo(ListenerState.ENDED);
    }

    @Test
    void aVoucherOpensASessionAtAnyShardOfTheSpare() {
        List<Phone> crowd = show.seat(6, 20);
        Phone phone = crowd.getFirst();

        show.kill(show.cluster.node(phone.machine.standby()));
        show.kill(show.serverOf(phone));
        show.run(3000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(500);
        assertThat(show.count("dropped_total:bad_cookie"))
                .as("vouchers that a shard did not honour")
                .isZero();
    }

    @Test
    void listenersWhoComeAndGoHearEverythingAndLeaveNothingBehind() {
        for (int round = 0; round < 4; round++) {
            List<Phone> crowd = show.seat(5, 20);
            show.run(1000);
            assertThat(crowd).allMatch(phone -> phone.played >= 49 && phone.missed == 0);
            crowd.forEach(Phone::leave);
        }
        show.run(3000);
        long sent = show.count("audio_datagrams_total");
        show.run(1000);

        assertThat(show.count("audio_datagrams_total")).isEqualTo(sent);
        assertThat(show.count("listeners") + show.count("standbys") + show.count("rooms"))
                .isZero();
    }

    @Test
    void listenersLearnThatTheirSpeakerIsLost() {
        List<Phone> crowd = show.seat(12, 20);

        show.casterProcess.kill();
        show.run(SpeakerState.LOST_AFTER_NS / Timing.MS + 3000);

        assertThat(crowd).allMatch(phone -> phone.speakers.getLast() == SpeakerState.LOST);
    }
}
