package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers on slow {@link Core}s. Asking for help costs CPU too, so it must never be what keeps a server behind. */
class OverloadTest {
    private static final int LISTENERS_EACH = 300;

    /** At three frames a datagram, this fills two thirds of a core. */
    private static final long COST_NS = Timing.SECOND * 3 / 50 / LISTENERS_EACH * 2 / 3;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void busyServersRecoverFromAStall(int servers) {
        Show show = new Show(Scale.of(1, servers, LISTENERS_EACH), 1);
        List<Core> cores = fill(show, servers);

        cores.getFirst().work(150 * Timing.MS);
        show.run(3000);

        assertHealthy(show);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    @Slow
    void busyClustersRecoverFromAShortageOfCpu(int cells) {
        Show show = new Show(Scale.of(cells, 2, LISTENERS_EACH), 2);
        List<Core> cores = fill(show, 2 * cells);

        cores.forEach(core -> core.audioCostNs = 4 * COST_NS);
        show.run(5000);
        cores.forEach(core -> core.audioCostNs = COST_NS);
        show.run(6000);

        assertHealthy(show);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.9, 0.6})
    @Slow
    void aNetworkThatIsTooSmallIsSpentOnAudio(double shareOfNeed) {
        Show show = behindABottleneck(shareOfNeed);

        show.run(10_000);
        assertThat(meanPlayed(show)).isGreaterThan(500 * shareOfNeed * 0.75);
        assertThat(show.moves()).isLessThan(show.phones.size() / 50);

        show.loses = (_, _, _) -> false;
        show.run(3000);
        assertHealthy(show);
    }

    @Test
    @Slow
    void serversAskedForAThirdMoreThanTheyCanSendPackMoreAndStayHeard() {
        Show show = new Show(Scale.of(2, 2, LISTENERS_EACH), 4);
        List<Core> cores = fill(show, 4);

        cores.forEach(core -> core.audioCostNs = 2 * COST_NS);
        show.run(10_000);

        assertThat(meanPlayed(show)).isGreaterThan(500 * 0.95);
    }

    @Test
    void aRushThroughANetworkThatLosesHalfJoinsEachListenerAboutOnce() {
        Show show = new Show(Scale.of(1, 2, LISTENERS_EACH), 6);
        for (int n = 0; n < LISTENERS_EACH; n++) {
            show.phone(show.token("fan" + n), ListenerOptions.DEFAULT, 20).loss = 0.5;
        }

        show.run(20_000);
        assertThat(show.count("joins_total")).isLessThan(LISTENERS_EACH * 5 / 4);
        assertThat(show.phones).allMatch(phone -> phone.played > 0);
    }

    @Test
    void aListenerWhoseLinkLosesEverythingSoonSendsLittle() {
        Show show = new Show(3, 4, 7);
        List<Phone> crowd = show.seat(20, 20);
        crowd.forEach(phone -> phone.offline = true);
        show.run(10_000);
        crowd.forEach(Phone::startCounting);

        show.run(10_000);
        assertThat(crowd).allMatch(phone -> phone.sent <= 40);
        crowd.forEach(phone -> phone.offline = false);
        show.run(4000);
        assertThat(crowd).allMatch(phone -> phone.played > 0);
    }

    @Test
    void aCrowdAtAFullServersDoorCostsTheSeatedNothing() {
        Show show = new Show(Scale.of(1, 1, LISTENERS_EACH), 3);
        fill(show, 1);
        List<Phone> seated = List.copyOf(show.phones);

        for (int n = 0; n < LISTENERS_EACH; n++) {
            show.phone(show.token("late" + n), ListenerOptions.DEFAULT, 20);
            show.run(10);
        }
        show.run(3000);

        assertThat(seated).allMatch(phone -> phone.missed == 0 && phone.gapMs() <= 200);
    }

    private static List<Core> fill(Show show, int servers) {
        for (int n = 0; n < servers * LISTENERS_EACH * 9 / 10; n++) {
            show.phone(show.token("fan" + n), ListenerOptions.DEFAULT, 20);
        }
        return show.slowCoresAfter(3000, COST_NS);
    }

    private static Show behindABottleneck(double shareOfNeed) {
        Show show = new Show(Scale.of(2, 2, LISTENERS_EACH), 5);
        fill(show, 4).forEach(core -> core.audioCostNs = COST_NS * 3 / 4);
        long needPerSecond = show.phones.size() * 50L / 3;
        long eachNs = (long) (Timing.SECOND / (shareOfNeed * (double) needPerSecond));
        long[] freeNs = {0};
        show.loses = (from, to, _) -> {
            if (!show.byAddress.containsKey(from) && !show.byAddress.containsKey(to)) {
                return false;
            }
            // Random early drops, so that the same listeners do not always find the queue full.
            long queuedNs = Math.max(0, freeNs[0] - show.world.nowNs());
            boolean dropped = show.world.random().nextLong(100 * Timing.MS) < queuedNs;
            freeNs[0] = show.world.nowNs() + queuedNs + (dropped ? 0 : eachNs);
            return dropped;
        };
        return show;
    }

    private static double meanPlayed(Show show) {
        return show.phones.stream().mapToLong(phone -> phone.played).average().orElseThrow();
    }

    private static void assertHealthy(Show show) {
        show.phones.forEach(Phone::startCounting);
        show.run(3000);
        assertThat(show.phones).allSatisfy(phone -> {
            assertThat(phone.missed).isZero();
            assertThat(phone.played)
                    .as("150, less what a bundle of six holds back")
                    .isGreaterThanOrEqualTo(145);
            // One who is moved off an overfull server also claims a seat and dials a standby.
            assertThat(phone.sent).as("datagrams sent in 3 s").isLessThanOrEqualTo(phone.moves == 0 ? 6 : 12);
        });
    }
}
