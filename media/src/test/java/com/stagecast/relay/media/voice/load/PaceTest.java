package com.stagecast.relay.media.voice.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Timing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PaceTest {
    private final Pace pace = new Pace(new Counters(), 1);
    private final Headroom headroom = new Headroom(pace);
    private long nowNs = Timing.SECOND;

    @Test
    void theBacklogOfOneStallRaisesNoBundle() {
        steps(20, 20, 10);

        steps(1, 300, 285);
        steps(1, 20, 310);

        for (int i = 0; i < 20; i++) {
            assertThat(pace.cycle()).isOne();
            steps(1, 20, 10);
        }
    }

    @Test
    void aServerThatIsHeldUpAllTheTimeBundles() {
        steps(20, 20, 10);

        steps(5, 60, 80);

        assertThat(pace.cycle()).isGreaterThan(1);
    }

    @Test
    void aServerAdmitsNobodyWhileItsListenersAreThinnedAndSoonAfterTheyAreNot() {
        link(8000, new OwnLink(true, true, 200 * Timing.MS, false, true, true, 9, 100));
        link(8000, new OwnLink(true, true, 0, false, true, true, 9, 100));
        assertThat(pace.sheds()).isFalse();
        assertThat(headroom.isFull()).isTrue();
        link(6100, OwnLink.CALM);
        assertThat(headroom.isFull()).isFalse();
    }

    @Test
    void aQueueOfTheFewWhoCanReportThinsNoOtherAudioAndShutsNoDoor() {
        ThreadPace edge = new ThreadPace(pace);
        for (int step = 0; step < 1400; step++) {
            link(20, step < 400 ? new OwnLink(true, true, 200 * Timing.MS, false, true, false, 9, 100) : OwnLink.CALM);
            assertThat(edge.kept()).isEqualTo(edge.cycle());
            assertThat(edge.isBusy()).isFalse();
            assertThat(headroom.isFull()).isFalse();
        }
        link(2000, new OwnLink(true, true, 200 * Timing.MS, false, true, true, 9, 100));
        assertThat(edge.kept()).isLessThan(edge.cycle());
        assertThat(headroom.isFull()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aThreadThatWaitsForACoreShedsOnlyIfTheCellHasNoHealthySeats(boolean mayShed) {
        pace.setMayShed(mayShed);
        for (int step = 0; step < 100; step++) {
            nowNs += 20 * Timing.MS;
            pace.onWait(250 * Timing.MS);
            pace.adapt(1, OwnLink.CALM, nowNs);
        }
        assertThat(pace.sheds()).isEqualTo(mayShed);
    }

    @ParameterizedTest
    @CsvSource({"false, 0.4, true", "false, 0.1, false", "true, 0.4, false"})
    void aRushOfAppsButNotOfBrowsersRaisesTheBundleWhileItLastsIfThatFreesAnyTime(
            boolean ofBrowsers, double cpu, boolean raises) {
        Pace automatic = new Pace(new Counters(), 0);
        ThreadPace edge = new ThreadPace(automatic);
        for (int step = 0; step < 100; step++) {
            nowNs += 20 * Timing.MS;
            automatic.adapt(cpu, OwnLink.CALM, nowNs);
            if (ofBrowsers) {
                edge.onJoin();
            }
            automatic.onRush();
        }
        assertThat(automatic.wasRushed()).isTrue();
        assertThat(automatic.cycle()).isEqualTo(raises ? Pace.MOST_FRAMES : 1);

        for (int step = 0; step < 600; step++) {
            nowNs += 20 * Timing.MS;
            automatic.adapt(0.1, OwnLink.CALM, nowNs);
        }
        assertThat(automatic.cycle()).isOne();
    }

    private void link(int forMs, OwnLink link) {
        for (int ms = 0; ms < forMs; ms += 20) {
            nowNs += 20 * Timing.MS;
            pace.adapt(0.1, link, nowNs);
            headroom.step(0, 0, 1, nowNs);
        }
    }

    private void steps(int count, int apartMs, int waitMs) {
        for (int i = 0; i < count; i++) {
            nowNs += apartMs * Timing.MS;
            pace.onWait(waitMs * Timing.MS);
            pace.adapt(0.7, OwnLink.CALM, nowNs);
        }
    }
}
