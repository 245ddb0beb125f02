package com.stagecast.relay.media.voice.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PanelTest {
    private final Panel panel = new Panel(new Random(1));
    private long askedNs;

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
    void nobodyGetsOnAFullPanelWithoutALowerLotOrBeingDrawn() {
        report(0, 24, 0);
        report(100, 200, 300);
        assertThat(panel.sharedNs()).isZero();

        assertThat(panel.onReport(100, Panel.DRAWN, at(100, 300))).isTrue();
        assertThat(IntStream.range(0, 24).filter(listener -> !panel.onReport(listener, listener, at(listener, 0))))
                .as("the members who made way")
                .hasSize(1);
    }

    @Test
    void theFirstToReportMakeWayForLowerLots() {
        report(100, 124, 300);
        assertThat(panel.sharedNs()).isEqualTo(300 * Timing.MS);

        report(0, 9, 0);
        report(100, 124, 300);
        assertThat(panel.sharedNs()).isZero();
    }

    @Test
    void aNewcomerTakesNoMembersPlace() {
        report(100, 124, 300);

        assertThat(panel.onReport(0, Panel.lotAfter(900 * Timing.MS, 0), at(0, 0)))
                .isFalse();
        assertThat(panel.onReport(0, Panel.lotAfter(Timing.SECOND, 0), at(0, 0)))
                .isTrue();
    }

    @Test
    void reportsThatAQueueHasHeldUpShowHowLongItIsByNow() {
        reportAll(0, 5000, 0);

        reportAll(30, 5070, 1000);
        reportAll(30, 5110, 1000);

        assertThat(panel.sharedNs()).isEqualTo(110 * Timing.MS);
    }

    @Test
    void theDelayOfAReportIsForgottenIfNoNewsFollowsIt() {
        reportAll(0, 5000, 0);
        reportAll(30, 5200, 1000);
        long heardNs = askedNs + 5200 * Timing.MS;

        panel.step(heardNs + 190 * Timing.MS);
        assertThat(panel.sharedNs()).isEqualTo(200 * Timing.MS);

        panel.step(heardNs + 210 * Timing.MS);
        assertThat(panel.sharedNs()).isEqualTo(30 * Timing.MS);
    }

    @Test
    void reportsThatOnlyTheServerHasHeldUpShowNoQueue() {
        reportAll(0, 5000, 0);

        reportAll(0, 5200, 1000);
        assertThat(panel.sharedNs()).isZero();

        reportAll(30, 5400, 10);
        assertThat(panel.sharedNs()).isEqualTo(30 * Timing.MS);
    }

    @Test
    void aCrowdBehindOneLinkDoesNotSpeakForListenersElsewhere() {
        IntStream.range(0, 20).forEach(listener -> panel.onReport(listener, listener, at(0, 300)));
        assertThat(panel.sharedNs()).as("with nobody else").isEqualTo(300 * Timing.MS);

        assertThat(panel.sharedNs(20, 21)).as("with a browser").isZero();

        report(20, 21, 0);
        assertThat(panel.sharedNs()).isZero();
    }

    @Test
    void listenersWhoCannotReportAreNotKnownToWait() {
        report(0, 24, 300);
        assertThat(panel.sharedNs(200, 300)).isEqualTo(300 * Timing.MS);
        assertThat(panel.sharedNs(200, 310)).isZero();

        report(0, 4, 0);
        assertThat(panel.sharedNs(200, 240)).isEqualTo(300 * Timing.MS);
        assertThat(panel.sharedNs(200, 260)).isZero();
    }

    @Test
    void thoseWhoTakeEachOthersPlacesCannotStayOnThePanel() {
        report(0, 16, 300);
        report(100, 108, 0);
        for (int draw = 0; draw < 24; draw++) {
            for (int plotter = 0; plotter < 16; plotter++) {
                panel.remove(plotter);
                report(plotter, plotter + 1, 300);
            }
            panel.onReport(200 + draw, Panel.DRAWN, at(200 + draw, 0));
        }
        assertThat(panel.sharedNs()).isZero();
    }

    @Test
    void aClockThatDoesNotCountNanosecondsShowsNoQueue() {
        reportAll(new Panel.Report(host(0), 0, 0, 0, Timing.SECOND));

        reportAll(new Panel.Report(host(0), 30, 3_000_000, 3 * Timing.SECOND, Timing.SECOND));

        assertThat(panel.sharedNs()).isEqualTo(30 * Timing.MS);
    }

    private void reportAll(int ms, long transitMs, long onTimeMs) {
        askedNs += 100 * Timing.MS;
        reportAll(new Panel.Report(host(0), ms, askedNs, askedNs + transitMs * Timing.MS, onTimeMs * Timing.MS));
    }

    private void reportAll(Panel.Report report) {
        IntStream.range(0, 24).forEach(listener -> panel.onReport(listener, listener, report));
    }

    private static Panel.Report at(int host, int ms) {
        return new Panel.Report(host(host), ms, 0, 0, 0);
    }

    private static Address host(int number) {
        return Address.ipv4(0x0a000000 + number, 5000);
    }

    private void report(int from, int to, int ms) {
        IntStream.range(from, to).forEach(listener -> panel.onReport(listener, listener, at(listener, ms)));
    }
}
