package com.stagecast.relay.media.voice;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PanelTest {
    private final Panel panel = new Panel(new Random(1));

    @Test
    void aQueueCountsOnlyIfTwoThirdsShareIt() {
        report(0, 24, 0);
        report(0, 15, 300);
        assertThat(panel.sharedNs()).isZero();

        report(15, 16, 200);
        assertThat(panel.sharedNs()).isEqualTo(200 * Timing.MS);
    }

    @Test
    void aFewListenersAreNoPanel() {
        report(0, 15, 300);
        assertThat(panel.sharedNs()).isZero();
    }

    @Test
    void nobodyGetsOnAFullPanelWithoutBeingDrawn() {
        report(0, 24, 0);
        report(100, 200, 300);
        assertThat(panel.sharedNs()).isZero();

        assertThat(panel.onReport(100, true, 300, 0, 0)).isTrue();
        assertThat(panel.onReport(0, false, 0, 0, 0))
                .as("the longest-serving member")
                .isFalse();
    }

    @Test
    void reportsThatAQueueHasHeldUpShowHowLongItIsByNow() {
        reportAll(0, 5000, 0);

        reportAll(30, 5070, 1000);
        reportAll(30, 5110, 1000);

        assertThat(panel.sharedNs()).isEqualTo(110 * Timing.MS);
    }

    @Test
    void reportsThatOnlyTheServerHasHeldUpShowNoQueue() {
        reportAll(0, 5000, 0);

        reportAll(0, 5200, 1000);
        assertThat(panel.sharedNs()).isZero();

        reportAll(30, 5400, 10);
        assertThat(panel.sharedNs()).isEqualTo(30 * Timing.MS);
    }

    private void reportAll(int ms, long transitMs, long onTimeMs) {
        IntStream.range(0, 24)
                .forEach(listener -> panel.onReport(listener, false, ms, transitMs * Timing.MS, onTimeMs * Timing.MS));
    }

    private void report(int from, int to, int ms) {
        IntStream.range(from, to).forEach(listener -> panel.onReport(listener, false, ms, 0, 0));
    }
}
