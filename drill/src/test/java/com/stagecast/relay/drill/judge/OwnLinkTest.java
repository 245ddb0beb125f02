package com.stagecast.relay.drill.judge;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.stagecast.relay.drill.record.Ear;
import com.stagecast.relay.drill.scenario.Key;
import org.junit.jupiter.api.Test;

/** Plants bursts, stalls and new addresses, and checks that exactly their time is taken off a silence. */
class OwnLinkTest {
    private static final String PAUSES = "talk = 'slow'\n[talk.slow]\nspurt_s = 3\npause_s = 2\nsilence = 'nothing'\n";

    @Test
    void takesOffOnceWhatBurstsAndStallsCoverOfTheGapAndReportsItApart() {
        Broadcast run = new Broadcast(1, "");
        Ear ear = run.seat("cell-1", false);
        int last = run.slotAt(3);
        long silentNs = run.dueNs(last);
        run.play(ear, run.firstSlot, last + 1);
        ear.link().onBurst(silentNs + 300 * MS, silentNs + 500 * MS);
        ear.link().onBurst(silentNs - 700 * MS, silentNs + 100 * MS);
        ear.link().onBurst(silentNs + 950 * MS, silentNs + 1200 * MS);
        ear.link().onStall(silentNs + 400 * MS, silentNs + 600 * MS);
        run.play(ear, last + 50, run.endSlot);
        Report report = run.judge();

        assertThat(report.value(Key.GAP_MS_AS_HEARD)).isEqualTo(1000);
        assertThat(report.value(Key.OWN_LINK_MS)).isEqualTo(100 + 300 + 50);
        assertThat(report.value(Key.GAP_MS)).isEqualTo(550);
    }

    @Test
    void onlyAStallExcusesAListenerThatNeverHeard() {
        Broadcast run = new Broadcast(4, "");
        run.join(false).link().onStall(SECOND, 8 * SECOND);
        run.join(false).link().onStall(SECOND, 3 * SECOND);
        run.join(false).link().onBurst(SECOND, 8 * SECOND);
        run.join(false).link().onBurst(SECOND, 3 * SECOND);

        Report report = run.judge();

        assertThat(report.details()).containsEntry("listeners_never_heard", 3.0);
        assertThat(report.problems())
                .anyMatch(problem -> problem.contains("never heard any: listener 3 in match")
                        && problem.contains("out for 2000 ms"));
    }

    @Test
    void aStallInTheSpeakersPauseIsNotTakenOffTwice() {
        Broadcast run = new Broadcast(1, PAUSES);
        Ear ear = run.seat();
        run.play(ear, run.firstSlot, run.slotAt(3));
        ear.link().onStall(2500 * MS, 3500 * MS);
        run.play(ear, run.slotAt(4.7), run.endSlot);
        assertThat(run.judge().value(Key.GAP_MS)).isCloseTo(720, within(21.0));
    }

    @Test
    void aStallTakesOnlyItsOwnLengthOffASilenceThatNeverEnds() {
        Broadcast run = new Broadcast(1, "");
        Ear ear = run.seat();
        run.play(ear, run.firstSlot, run.slotAt(6));
        ear.link().onStall(6300 * MS, 7300 * MS);
        assertThat(run.judge().value(Key.AFTER_STALL_GAP_MS)).isCloseTo(3000, within(21.0));
    }

    @Test
    void aSilenceThatFollowsTheFramesWhichAStallHeldBackIsStillTheStalls() {
        Broadcast run = new Broadcast(1, "");
        Ear ear = run.seat();
        run.play(ear, run.firstSlot, run.slotAt(3));
        ear.link().onStall(3 * SECOND, 4 * SECOND);
        ear.onFrame(run.frame(run.slotAt(3.9)), 4 * SECOND);
        run.play(ear, run.slotAt(4.8), run.endSlot);
        Report report = run.judge();

        assertThat(report.value(Key.AFTER_STALL_GAP_MS)).isCloseTo(820, within(21.0));
        assertThat(report.value(Key.ORDINARY_GAP_MS)).isEqualTo(20);
    }

    @Test
    void anAddressChangesGapComesAfterTheFramesThatWereOnTheirWay() {
        Broadcast run = new Broadcast(1, "");
        Ear ear = run.seat();
        int slot = run.slotAt(3);
        run.play(ear, run.firstSlot, slot);
        ear.link().onAddressChange(run.dueNs(slot) - 21 * MS, 44 * MS);
        run.play(ear, slot, slot + 1);
        run.play(ear, slot + 20, run.endSlot);
        Report report = run.judge();

        assertThat(report.value(Key.ADDRESS_CHANGE_GAP_MS)).isEqualTo(400);
        assertThat(report.value(Key.ADDRESS_CHANGE_EXTRA_MS)).isEqualTo(400 - 2 * 44);
        assertThat(report.value(Key.GAP_MS)).isEqualTo(20);
    }

    @Test
    void aListenerThatNeverGetsOverANewAddressIsSilentFromTwoRoundTripsOn() {
        Broadcast run = new Broadcast(1, "");
        Ear ear = run.seat();
        run.play(ear, run.firstSlot, run.slotAt(6));
        ear.link().onAddressChange(5900 * MS, 200 * MS);
        assertThat(run.judge().value(Key.GAP_MS)).isCloseTo(3600, within(21.0));
    }

    @Test
    void eachOfTwoChangesInOneSilenceIsTimedByItself() {
        Broadcast run = new Broadcast(1, "");
        Ear ear = run.seat();
        int last = run.slotAt(3);
        run.play(ear, run.firstSlot, last + 1);
        ear.link().onAddressChange(run.dueNs(last) + MS, 0);
        ear.link().onAddressChange(run.dueNs(last) + 250 * MS, 0);
        run.play(ear, last + 30, run.endSlot);
        assertThat(run.judge().value(Key.ADDRESS_CHANGE_GAP_MS)).isEqualTo(350);
    }
}
