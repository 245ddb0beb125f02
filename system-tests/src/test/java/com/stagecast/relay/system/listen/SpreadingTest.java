package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A full server has no time for bursts, so what concerns many listeners is spread out. */
class SpreadingTest {
    private static final int WAVE = 128;

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    @Slow
    void wavesAreEvenAgainWithinOneBundleOfAPause(int frames) {
        Show show = showOf(1, frames, 10 * WAVE);
        SimProcess server = show.serverOf(show.phones.getFirst()).process();
        server.pause();
        show.run(130);
        server.resume();
        show.run(20L * frames + 20);

        List<Long> sent = steps(show, "audio_datagrams_total", 6 * frames, 20);

        assertThat(sent).allMatch(datagrams -> datagrams <= Math.ceilDiv(10L, frames) * WAVE);
        assertThat(sent.stream().mapToLong(each -> each).sum()).isEqualTo(6L * show.phones.size());
        assertThat(show.mostMissed()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    @Slow
    void wavesThatAStallHasBunchedSoonComeApart(int frames) {
        Show show = showOf(1, frames, 15 * WAVE);
        Core core = new Core(show, show.serverOf(show.phones.getFirst()), 16 * Timing.MS * frames / (15 * WAVE));
        show.run(200);
        core.work(30 * Timing.MS);
        show.run(200);
        show.phones.forEach(Phone::startCounting);
        long datagrams = show.count("audio_datagrams_total");

        show.run(600);

        // A frame waits for the rest of its bundle, for one frame's share of the waves, and for the link.
        long worstAgeNs =
                show.phones.stream().mapToLong(phone -> phone.worstAgeNs).max().orElseThrow();
        assertThat(worstAgeNs / Timing.MS).isLessThanOrEqualTo(20L * frames + 10);
        assertThat(show.count("audio_datagrams_total") - datagrams)
                .isCloseTo(30L / frames * show.phones.size(), within(2L * WAVE));
        assertThat(show.count("frames_per_datagram")).isEqualTo(frames);
    }

    @ParameterizedTest
    @CsvSource({"1, 20, 100, 1300", "3, 100, 200, 1600"})
    void aLostServersListenersClaimTheirSeatsOverSomeTime(int frames, long stepMs, long gapMs, long allMs) {
        Show show = showOf(2, frames, 400);
        if (frames > 1) {
            show.nodes(Role.VOICE, 0).forEach(server -> server.process().setLoad(0.9));
            show.run(1000);
        }
        show.kill(show.serverOf(show.phones.getFirst()));
        long orphans = 400 - show.count("listeners");

        List<Long> claims = steps(show, "takeovers_total", (int) (allMs / stepMs), stepMs);

        assertThat(claims).allMatch(each -> each < orphans / 3);
        assertThat(show.count("takeovers_total")).isEqualTo(orphans);
        assertThat(show.worstGapMs()).isLessThanOrEqualTo(gapMs);
    }

    @Test
    @KnownIssue("claims in each 100 ms")
    void theyAreSpreadOnAServerThatBundlesAndIsNotFullToo() {
        Show show = showOf(2, 3, 400);
        show.kill(show.serverOf(show.phones.getFirst()));
        long orphans = 400 - show.count("listeners");

        assertThat(steps(show, "takeovers_total", 13, 100))
                .as("claims in each 100 ms")
                .allMatch(each -> each < orphans / 3);
    }

    /** Spreading these too would leave them longer without a standby, for the sake of a server that has time. */
    @Test
    void onAServerThatBundlesAndIsNotFullTheyAllClaimSoonAndMissNothing() {
        Show show = showOf(2, 3, 400);
        show.kill(show.serverOf(show.phones.getFirst()));
        long orphans = 400 - show.count("listeners");

        show.run(700);
        assertThat(show.count("takeovers_total")).isEqualTo(orphans);
        show.run(600);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(200);
        assertThat(show.mostMissed()).isZero();
    }

    @Test
    void aServerThatWakesSoonGetsNoPingsForItsPause() {
        Show show = showOf(2, 1, 400);
        SimProcess server = show.serverOf(show.phones.getFirst()).process();
        List<Address> senders = new ArrayList<>();
        show.loses = (from, to, _) -> {
            if (to.equals(server.address()) && show.byAddress.containsKey(from)) {
                senders.add(from);
            }
            return false;
        };

        server.pause();
        show.run(250);
        server.resume();
        show.run(230);

        // Each of the 400 has a session there, and renews it every 3 s.
        assertThat(senders.stream().distinct().count()).isBetween(1L, 400L / 4);
    }

    @Test
    @Slow
    void fullServersThatDoNotBundleAlsoReplaceStandbysAtAPace() {
        Show show = showOf(3, 1, 900);
        show.nodes(Role.VOICE, 0).forEach(server -> server.process().setLoad(0.9));

        show.kill(show.serverOf(show.phones.getFirst()));

        assertThat(steps(show, "standbys", 80, 100)).allMatch(gained -> gained <= 900 / 15);
        assertThat(show.count("standbys")).isEqualTo(900);
    }

    @Test
    @Slow
    void aServerThatLagsSendsLongerBetweenLooksAtItsSocket() {
        int listeners = 30 * WAVE;
        Show show = showOf(1, 1, listeners);
        Core core = new Core(show, show.serverOf(show.phones.getFirst()), 10 * Timing.MS / listeners);
        Map<Long, Integer> sentAt = new HashMap<>();
        show.loses = (_, _, datagram) -> {
            sentAt.merge(show.world.nowNs(), datagram[0] == Datagram.AUDIO ? 1 : 0, Integer::sum);
            return false;
        };

        show.run(300);
        assertThat(sentAt.values()).contains(WAVE).allMatch(datagrams -> datagrams <= WAVE);

        core.audioCostNs *= 4;
        show.run(300);
        assertThat(sentAt.values()).contains(listeners / 10).allMatch(datagrams -> datagrams <= listeners / 10);
    }

    @Test
    void aCrowdThatHearsNothingIsSentTheLastFramesOnceEach() {
        Show show = showOf(2, 1, 1000);
        long before = show.count("covers_total");
        show.loses = (_, to, _) -> show.byAddress.containsKey(to);

        show.run(250);

        assertThat(show.count("covers_total") - before).isEqualTo(1000);
    }

    @Test
    void aFewWhoseCoverIsLostTooMissNothingEvenOnFullServers() {
        Show show = showOf(2, 1, 1000);
        show.nodes(Role.VOICE, 0).forEach(server -> server.process().setLoad(0.9));
        show.run(100);
        List<Phone> deaf = show.phones.subList(0, 10);

        show.loses = (_, to, _) -> deaf.contains(show.byAddress.get(to));
        show.run(250);
        show.loses = (_, _, _) -> false;
        show.run(1000);

        assertThat(show.mostMissed()).isZero();
        assertThat(show.worstGapMs()).isLessThanOrEqualTo(350);
    }

    private static Show showOf(int servers, int frames, int listeners) {
        Show show = new Show(Scale.of(1, servers, listeners), 1);
        show.fixBundle(frames);
        show.seat(listeners, 20);
        show.run(1000);
        return show;
    }

    /** What a counter gains in each of some steps of time. */
    private static List<Long> steps(Show show, String counter, int count, long stepMs) {
        List<Long> gains = new ArrayList<>();
        for (int step = 0; step < count; step++) {
            long before = show.count(counter);
            show.run(stepMs);
            gains.add(show.count(counter) - before);
        }
        return gains;
    }
}
