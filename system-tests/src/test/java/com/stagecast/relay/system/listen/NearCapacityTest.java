package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that each use four fifths of a slow {@link Core} at three frames a datagram. */
class NearCapacityTest {
    private static final int LISTENERS_EACH = 800;
    private static final long COST_NS = Timing.SECOND * 3 / 50 / LISTENERS_EACH * 3 / 4;

    @Test
    @Slow
    void aLostServerCostsUnder200MsAndNoFrame() {
        Show show = new Show(Scale.of(1, 6, LISTENERS_EACH), 1);
        fill(show, 6);

        show.kill(show.serverOf(show.phones.getFirst()));
        show.run(5000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(200);
        assertThat(show.mostMissed()).isZero();
        assertThat(show.phones).allMatch(phone -> phone.machine.standby() != null);
    }

    /** Real survivors have stood still for 100 to 145 ms. The others have no time to make up for this one too. */
    @Test
    @Slow
    void norDoesItCostAFrameWhenASurvivorThenStandsStill() {
        Show show = new Show(Scale.of(1, 6, LISTENERS_EACH), 1);
        List<Core> cores = fill(show, 6);
        cores.forEach(core -> core.audioCostNs = COST_NS * 112 / 100);
        show.run(500);

        show.kill(show.nodes(Role.VOICE, 0).getLast());
        show.run(300);
        cores.getFirst().work(200 * Timing.MS);
        show.run(1000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(500);
        assertThat(show.mostMissed()).as("frames missed").isZero();
    }

    /** None is above its seats, but each lacks the time for a second loss. */
    @Test
    @Slow
    void busySurvivorsHandListenersToAServerThatComesBackEmpty() {
        Show show = new Show(Scale.of(1, 4, 2 * LISTENERS_EACH), 1);
        SimNode restarted = show.nodes(Role.VOICE, 0).getLast();
        show.kill(restarted);
        show.run(1000);
        for (int n = 0; n < 3 * LISTENERS_EACH; n++) {
            show.phone(show.token("fan" + n), ListenerOptions.DEFAULT, 4 + n % 17);
        }
        List<SimNode> survivors = show.nodes(Role.VOICE, 0).subList(0, 3);
        survivors.forEach(server -> server.process().setLoad(1));
        show.run(3500);
        survivors.forEach(server -> new Core(show, server, COST_NS));
        show.run(1000);
        show.phones.forEach(Phone::startCounting);

        show.cluster.fleet().start(restarted.node());
        show.run(9000);

        assertThat(restarted.process().counters().get("listeners").value())
                .isBetween(LISTENERS_EACH * 3L / 8, LISTENERS_EACH * 3L / 4);
        assertThat(show.worstGapMs()).isLessThanOrEqualTo(100);
        assertThat(show.mostMissed()).isZero();
    }

    /** They need four frames before the loss. If their own listeners asked for cover too, no bundle would be enough. */
    @Test
    @Slow
    void serversThatAreAlreadyShortOfCpuTakeALostOnesListenersWithoutTopplingEachOther() {
        Show show = new Show(Scale.of(1, 6, LISTENERS_EACH), 3);
        fill(show, 6).forEach(core -> core.audioCostNs = COST_NS * 157 / 100);
        show.run(500);

        show.kill(show.serverOf(show.phones.getFirst()));
        show.run(3000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(200);
        assertThat(show.mostMissed()).isZero();
    }

    @Test
    @Slow
    void aServerThatIsLostWhileItCoversForAnotherCostsFarListenersUnder500Ms() {
        Show show = new Show(Scale.of(1, 6, LISTENERS_EACH + 20), 2);
        for (int n = 0; n < 120; n++) {
            show.phone(show.token("far" + n), ListenerOptions.DEFAULT, 200);
        }
        List<Core> cores = fill(show, 6);
        cores.forEach(core -> core.audioCostNs = COST_NS * 5 / 4);
        show.run(2000);
        cores.getFirst().work(150 * Timing.MS);
        show.run(700);

        show.kill(show.nodes(Role.VOICE, 0).getLast());
        show.run(2000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(500);
    }

    /** Frames may be lost, since that standby is past its capacity. But it must not turn anybody away. */
    @ParameterizedTest
    @ValueSource(ints = {8, 9})
    @Slow
    void aStandbyThatIsOutOfCpuStillCoversForALostServer(int seed) {
        Show show = new Show(Scale.of(1, 6, LISTENERS_EACH), seed);
        List<Core> cores = new ArrayList<>(fill(show, 6));
        SimNode lost = show.serverOf(show.phones.getFirst());
        cores.remove(show.cores.get(lost.process().address()));
        cores.getFirst().audioCostNs = COST_NS * 9 / 5;
        show.run(1500);

        show.kill(lost);
        show.run(4000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(500);
    }

    /** It wakes to a full socket, and sends old frames for some time before it has new ones. */
    @ParameterizedTest
    @ValueSource(ints = {100, 125})
    @Slow
    void aPausedServerCostsUnder200MsAndNoFrame(int percentOfTheLoad) {
        Show show = new Show(Scale.of(1, 6, LISTENERS_EACH), 4);
        List<Core> cores = fill(show, 6);
        cores.forEach(core -> core.audioCostNs = COST_NS * percentOfTheLoad / 100);
        show.run(500);

        cores.getFirst().work(300 * Timing.MS);
        show.run(2000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(200);
        assertThat(show.mostMissed()).isZero();
    }

    /** More frames pile up than a datagram holds, and there is no standby to send the first of them. */
    @Test
    void aServerThatStoodStillSendsWhatOverflowsInItsNextTurn() {
        Show show = new Show(Scale.of(1, 1, LISTENERS_EACH), 1);
        show.frameBytes = 160;
        Core core = fill(show, 1).getFirst();
        show.run(500);

        core.work(90 * Timing.MS);
        show.run(2000);

        assertThat(show.worstGapMs()).isGreaterThan(140);
        assertThat(show.mostMissed()).isZero();
    }

    @Test
    void aListenerWhoIsCoveredDoesNotKeepPingingItsSilentServer() {
        Show show = new Show(Scale.of(1, 2, 100), 1);
        show.seat(100, 20);
        SimProcess server = show.serverOf(show.phones.getFirst()).process();
        List<Address> itsListeners = show.phones.stream()
                .filter(phone -> show.serverOf(phone).process().equals(server))
                .map(phone -> phone.process.address())
                .toList();
        List<Address> pinged = new ArrayList<>();
        show.loses = (from, to, _) -> {
            if (itsListeners.contains(from) && to.equals(server.address())) {
                pinged.add(from);
            }
            return false;
        };

        server.pause();
        show.run(100); // until the standbys play, and the server's silence is past doubt
        assertThat(Set.copyOf(pinged))
                .as("those whose routine ping fell due")
                .hasSizeLessThan(itsListeners.size() * 15 / 100);
        assertThat(pinged).as("that ping, and two repeats").allMatch(from -> Collections.frequency(pinged, from) <= 3);
        pinged.clear();
        show.run(560);

        assertThat(pinged).isNotEmpty().doesNotHaveDuplicates();
    }

    /** It sends its newest frames as it wakes, but then has a socket full of requests to read. */
    @Test
    @Slow
    void aServerThatStillLagsAfterAPauseCostsUnder200MsAndNoFrame() {
        Show show = new Show(Scale.of(1, 6, LISTENERS_EACH), 4);
        fill(show, 6);
        SimNode server = show.serverOf(show.phones.getFirst());
        show.run(5); // into a pass, so that waves wait out the pause

        show.cores.get(server.process().address()).work(300 * Timing.MS);
        show.run(2000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(200);
        assertThat(show.mostMissed()).isZero();
    }

    /** Three such frames fill a datagram, so larger bundles save nothing, and some frames have to go. */
    @Test
    void aServerThatStaysBehindSendsItsNewestFramesSoThatFarListenersStillHear() {
        Show show = behindWithLargeFrames();

        LongSummaryStatistics near =
                show.phones.stream().skip(1).mapToLong(phone -> phone.played).summaryStatistics();
        assertThat(near.getMin()).isGreaterThan(100);
        assertThat(show.phones.getFirst().played)
                .as("within a bundle of the others")
                .isGreaterThan(near.getMax() - 6);
    }

    @Test
    void aServerThatStaysBehindShedsNoMoreThanItMust() {
        assertThat(behindWithLargeFrames().phones.getFirst().played)
                .as("of 150")
                .isGreaterThan(120);
    }

    /** What is shed is shed in every room of the server. */
    @ParameterizedTest
    @ValueSource(ints = {2500, 5000, 10_000})
    @Slow
    void shortFramesCostNoMoreDatagramsThanUsualOnesSoNothingIsShed(int frameUs) {
        Show show = new Show(Scale.of(1, 1, LISTENERS_EACH), 1);
        fill(show, 1);

        show.frameUs = frameUs;
        show.frameBytes = Math.max(16, 80 * frameUs / 20_000);
        show.run(2000);

        assertThat(show.count("dropped_total:no_time_to_send")).isZero();
        assertThat(show.count("frames_per_datagram")).isEqualTo(3);
        assertThat(show.mostMissed()).isZero();
        assertThat(show.worstGapMs()).isLessThanOrEqualTo(100);
    }

    /** Counts 3 s. The first listener is far away. */
    private static Show behindWithLargeFrames() {
        Show show = new Show(Scale.of(1, 1, LISTENERS_EACH + 1), 1);
        show.frameBytes = 320;
        show.phone(show.token("far"), ListenerOptions.DEFAULT, 200);
        show.run(1000); // a server whose core is full admits nobody
        fill(show, 1).getFirst().audioCostNs = COST_NS * 7 / 5;
        show.run(4000);

        show.phones.forEach(Phone::startCounting);
        show.run(3000);
        return show;
    }

    @Test
    @Slow
    void aServerThatStillPacksFiveFramesButHasTimeAgainIsNotWaitedFor() {
        Show show = new Show(Scale.of(1, 6, LISTENERS_EACH), 1);
        fill(show, 6);
        SimNode server = show.serverOf(show.phones.getFirst());
        Core core = show.cores.get(server.process().address());
        core.audioCostNs = COST_NS * 2;
        show.run(1000);
        core.audioCostNs = COST_NS;
        show.run(250);
        show.phones.forEach(Phone::startCounting);
        assertThat(server.process().counters().get("frames_per_datagram").value())
                .isGreaterThanOrEqualTo(5);

        show.kill(server);
        show.run(1000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(200);
    }

    @Test
    @Slow
    void aServerThatIsLostJustAfterAHiccupIsNotWaitedFor() {
        Show show = new Show(Scale.of(1, 6, LISTENERS_EACH), 1);
        fill(show, 6);
        SimNode server = show.serverOf(show.phones.getFirst());
        Core core = show.cores.get(server.process().address());
        Counter frames = server.process().counters().get("frames_per_datagram");
        core.audioCostNs = COST_NS * 3 / 2;
        show.run(2000);
        assertThat(frames.value()).isEqualTo(4);
        for (int hiccups = 0; hiccups < 20 && frames.value() == 4; hiccups++) {
            core.work(8 * Timing.MS);
            show.run(20);
        }
        show.run(60);
        assertThat(frames.value()).isEqualTo(5);
        show.phones.forEach(Phone::startCounting);

        show.kill(server);
        show.run(1000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(200);
    }

    @Test
    void serversThatAreShortOfCpuPackMoreThanThreeFramesOnlyWhileItLasts() {
        Show show = new Show(Scale.of(1, 2, LISTENERS_EACH), 1);
        List<Core> cores = fill(show, 2);

        cores.forEach(core -> core.audioCostNs = COST_NS * 3 / 2);
        show.run(2000);
        assertThat(show.count("frames_per_datagram")).isGreaterThanOrEqualTo(2 * 4);

        cores.forEach(core -> core.audioCostNs = COST_NS);
        show.run(3000);
        assertThat(show.count("frames_per_datagram")).isEqualTo(2 * 3);
        assertThat(show.mostMissed()).isZero();
        assertThat(show.moves()).isZero();
    }

    @Test
    void aServerThatHasNoTimeForItsJoinsBundlesMoreUntilTheyAreDone() {
        Show show = new Show(Scale.of(1, 1, LISTENERS_EACH), 1);
        SimProcess server = show.nodes(Role.VOICE, 0).getFirst().process();
        server.setLoad(0.6);
        server.setWorkNs(2 * Timing.MS);

        for (int n = 0; n < LISTENERS_EACH * 3 / 4; n++) {
            show.phone(show.token("fan" + n), ListenerOptions.DEFAULT, 20);
        }
        show.run(1500);
        assertThat(show.count("frames_per_datagram")).isGreaterThan(3);

        server.setLoad(0.1);
        show.run(10_000);
        assertThat(show.count("frames_per_datagram")).isOne();
        assertThat(show.phones).allMatch(phone -> phone.played > 0 && phone.missed == 0);
    }

    private static List<Core> fill(Show show, int servers) {
        for (int n = 0; n < servers * LISTENERS_EACH; n++) {
            show.phone(show.token("fan" + n), ListenerOptions.DEFAULT, 4 + n % 17);
        }
        return show.slowCoresAfter(3500, COST_NS);
    }
}
