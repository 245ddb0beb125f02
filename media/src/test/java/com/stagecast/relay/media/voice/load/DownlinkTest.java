package com.stagecast.relay.media.voice.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.listen.Experience;
import com.stagecast.relay.protocol.wire.Timing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DownlinkTest {
    private final Downlink link = settled();
    private long nowNs = 100 * Timing.SECOND;

    @Test
    void aQueueThatGrowsIsThinnedBeforeFramesExpireUntilItHasDrained() {
        report(link, 80, 30, 60, 90, 120);
        assertThat(link.isSlow()).isTrue();
        assertThat(link.kept()).isEqualTo(Thinning.CYCLE);

        report(link, 80, 150, 180, 210, 240, 270);
        assertThat(link.kept()).isBetween(1, 4);

        report(link, 80, 0);
        assertThat(link.kept()).isEqualTo(Thinning.CYCLE);
        rounds(4);
        assertThat(link.isSlow()).isFalse();
    }

    @Test
    void aQueueThatComesBackIsThinnedAtOnce() {
        report(link, 80, 60, 90, 120, 150, 180, 210, 240, 270, 0);
        report(link, 80, 60, 90, 120);
        assertThat(link.kept()).isLessThan(Thinning.CYCLE);
    }

    @Test
    void aQueueThatDrainsByItselfCostsNoFrame() {
        for (int ms : new int[] {60, 120, 180, 240, 300, 150, 0}) {
            report(link, 70, ms);
            assertThat(link.kept()).isEqualTo(Thinning.CYCLE);
        }
        assertThat(link.isSlow()).isFalse();
    }

    @Test
    void aShortQueueIsThinnedOnlyIfFramesAreLostInIt() {
        report(link, 200, 60, 90, 130, 130);
        link.onExperience(new Experience(1, 97, 3, 0, 0));
        report(link, 200, 130);
        assertThat(link.kept()).isEqualTo(Thinning.CYCLE);

        link.onExperience(new Experience(2, 75, 25, 0, 0));
        report(link, 200, 130);
        assertThat(link.kept()).isLessThan(Thinning.CYCLE);
    }

    @Test
    void aStallIsNoQueue() {
        report(link, 1, 340, 280, 220, 160, 100, 40, 0);
        rounds(1);
        assertThat(link.isSlow()).isFalse();
    }

    @Test
    void aLongerWayCostsNoFrameEvenIfAReleasedAppDoublesIt() {
        for (int ms : new int[] {80, 80, 160, 80}) {
            report(link, 200, ms);
            assertThat(link.kept()).isEqualTo(Thinning.CYCLE);
        }
        rounds(10);
        assertThat(link.isSlow()).isFalse();
    }

    @Test
    void aDelayThatThinningDoesNotShortenIsLeftAlone() {
        report(link, 80, 30, 60, 90, 150);
        assertThat(link.isSlow()).isTrue();

        rounds(16);
        assertThat(link.isSlow()).isFalse();
    }

    @Test
    void aLinkWithJitterIsSoonAskedForNoMoreNews() {
        report(link, 40, 50, 0, 45, 5, 55, 10);
        assertThat(link.wantsNews(nowNs)).isFalse();
        assertThat(link.isSlow()).isFalse();
    }

    @Test
    void aReportThatWasOvertakenIsIgnored() {
        report(link, 80, 0);
        link.onReport(900, nowNs - Timing.SECOND, false, nowNs);
        assertThat(link.showsQueue()).isFalse();
    }

    @Test
    void aClockThatDoesNotCountNanosecondsMakesLittleOfAQueue() {
        link.heldUpMs(0, 0);
        assertThat(link.heldUpMs(0, 3 * Timing.SECOND)).isZero();
        assertThat(link.heldUpMs(25, 6 * Timing.SECOND)).isLessThanOrEqualTo(100);
    }

    @ParameterizedTest
    @CsvSource({
        "88, 88, 88, true, true",
        "80, 88, 88, false, false",
        "15, 15, 15, false, false",
        "30, 30, 90, true, false"
    })
    void aServersOwnLinkIsFullOnlyIfNearlyAllShareTheQueue(
            int queued, int reporters, int seated, boolean isFull, boolean isFullForAll) {
        Links links = new Links();
        for (int n = 0; n < reporters; n++) {
            Downlink each = settled();
            report(each, 1, n < queued ? 200 : 0);
            links.count(each, true, 1);
        }

        OwnLink own = links.ownLink(false, reporters, seated, nowNs);

        assertThat(own.isFull()).isEqualTo(isFull);
        assertThat(own.isFullForAll()).isEqualTo(isFullForAll);
    }

    /** It has shown no jitter for a long time. */
    private static Downlink settled() {
        Downlink steady = new Downlink(0.5f);
        for (int round = 0; round < 60; round++) {
            steady.endRound(false, false, Timing.SECOND);
        }
        return steady;
    }

    private void report(Downlink to, int apartMs, int... strainsMs) {
        for (int ms : strainsMs) {
            nowNs += apartMs * Timing.MS;
            to.onReport(ms, nowNs, false, nowNs);
        }
    }

    private void rounds(int count) {
        for (int round = 0; round < count; round++) {
            nowNs += 500 * Timing.MS;
            link.endRound(false, false, nowNs);
        }
    }
}
