package com.stagecast.relay.media.voice.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Timing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PaceTest {
    private final Pace pace = new Pace(new Counters(), 1);
    private final Headroom headroom = new Headroom(pace);
    private long nowNs = Timing.SECOND;
    private boolean concernsAll = true;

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
    void aServerThatHasLongShedForTheNetworkAdmitsNobodyInALullOfIt() {
        queue(8000, 200);

        queue(8000, 0);
        assertThat(pace.sheds()).isFalse();
        assertThat(headroom.isFull()).isTrue();

        queue(10_000, 0);
        assertThat(headroom.isFull()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"24, false, false", "25, false, true", "0, true, true"})
    void aFullNetworkIsForgottenOnceFewAreLeftUnlessTheServerWasGray(int left, boolean wasGray, boolean staysFull) {
        queue(2000, 200);
        headroom.forgetCrowdIfGone(100, wasGray);
        headroom.forgetCrowdIfGone(left, wasGray);
        assertThat(headroom.isFull()).as("while the queue stands").isTrue();

        queue(20, 0);
        headroom.forgetCrowdIfGone(left, wasGray);
        queue(20, 0);

        assertThat(headroom.isFull()).isEqualTo(staysFull);
        assertThat(pace.sheds()).isEqualTo(staysFull);
    }

    @Test
    void aQueueOfTheFewWhoCanReportThinsNoOtherAudioAndShutsNoDoor() {
        ThreadPace edge = new ThreadPace(pace);
        concernsAll = false;
        queue(8000, 200);
        assertThat(pace.sheds()).isTrue();

        for (int step = 0; step < 1000; step++) {
            assertThat(edge.kept()).isEqualTo(edge.cycle());
            assertThat(edge.isBusy()).isFalse();
            assertThat(headroom.isFull()).isFalse();
            queue(20, 0);
        }

        concernsAll = true;
        queue(2000, 200);
        assertThat(edge.kept()).isLessThan(edge.cycle());
        assertThat(headroom.isFull()).isTrue();
    }

    @Test
    void aLateReportOfAQueueThatHasDrainedDoesNotProlongTheShedding() {
        queue(2000, 300);
        queue(160, 0);
        queue(20, 100);

        queue(2000, 0);

        assertThat(pace.sheds()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"4, 1, 0.4, true", "1, 1, 0.4, false", "4, 8, 0.4, false", "4, 1, 0.1, false"})
    void aRushOfBrowsersRaisesTheBundleWhileItLastsIfThatFreesAnyTime(
            int joinsPerStep, int threads, double cpu, boolean raises) {
        Pace automatic = new Pace(new Counters(), 0);
        ThreadPace edge = new ThreadPace(automatic);
        edge.setThreads(threads);
        for (int step = 0; step < 100; step++) {
            nowNs += 20 * Timing.MS;
            for (int join = 0; join < joinsPerStep; join++) {
                edge.onJoin(nowNs);
            }
            automatic.adapt(cpu, 0, nowNs);
        }
        assertThat(automatic.cycle()).isEqualTo(raises ? Pace.MOST_FRAMES : 1);

        for (int step = 0; step < 600; step++) {
            nowNs += 20 * Timing.MS;
            automatic.adapt(0.1, 0, nowNs);
        }
        assertThat(automatic.cycle()).isOne();
    }

    private void queue(int forMs, int queueMs) {
        for (int ms = 0; ms < forMs; ms += 20) {
            nowNs += 20 * Timing.MS;
            pace.adapt(0.1, queueMs * Timing.MS, nowNs);
            headroom.step(0, 0, 1, nowNs);
            pace.onQueueOfAll(concernsAll ? queueMs * Timing.MS : 0);
        }
    }

    private void steps(int count, int apartMs, int waitMs) {
        for (int i = 0; i < count; i++) {
            nowNs += apartMs * Timing.MS;
            pace.onWait(waitMs * Timing.MS);
            pace.adapt(0.7, 0, nowNs);
        }
    }
}
