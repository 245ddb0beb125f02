package com.stagecast.relay.drill.judge;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.stagecast.relay.drill.record.Ear;
import com.stagecast.relay.drill.record.Incident;
import com.stagecast.relay.drill.scenario.Key;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants silences in situations that have limits of their own, and checks under which key each is filed. */
class SituationsTest {
    private static final String LOSS = "[[faults]]\nat_s = %s\nfor_s = 1\ndo = 'crash'\nrole = 'voice'\n";

    @Test
    void onlyListenersOnCleanLinksWhoSatForTwoSecondsAreSettled() {
        Broadcast run = new Broadcast(3, "");
        miss(run, run.seat(), 1.5, 20);
        miss(run, run.seat("cell-1", false), 3, 10);
        miss(run, run.seat(), 3, 4);
        Report report = run.judge();

        assertThat(report.value(Key.ORDINARY_GAP_MS)).isEqualTo(420);
        assertThat(report.value(Key.SETTLED_GAP_MS)).isEqualTo(100);
        assertThat(report.value(Key.SETTLED_FRAMES_LOST)).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({
        "4.9, cell-1-voice-2, 620, 220",
        "5, cell-1-voice-2, NaN, 620",
        "4.9, cell-10-voice-2, NaN, 620",
        "4.9, , NaN, 620"
    })
    void aLossIsASecondOneOnlyInTheSameCellWithinASecondOfTheFirst(
            double secondAtS, String victim, double secondMs, double ordinaryMs) {
        Broadcast run = new Broadcast(2, LOSS.formatted(4) + LOSS.formatted(secondAtS));
        run.incidents.add(crash(0, 4, List.of("cell-1-voice-1")));
        run.incidents.add(crash(1, secondAtS, victim == null ? List.of() : List.of(victim)));
        miss(run, run.seat(), 4, 10);
        miss(run, run.seat(), secondAtS, 30);
        Report report = run.judge();

        assertThat(report.value(Key.SECOND_LOSS_GAP_MS)).isEqualByComparingTo(secondMs);
        assertThat(report.value(Key.ORDINARY_GAP_MS)).isEqualTo(ordinaryMs);
        assertThat(report.value(Key.GAP_MS)).isEqualTo(620);
    }

    @Test
    void concealedAudioIsGivenForLossyLinksTooAndForEachFault() {
        Broadcast run = new Broadcast(2, LOSS.formatted(3) + LOSS.formatted(7));
        run.incidents.add(crash(0, 3, List.of()));
        run.incidents.add(crash(1, 7, List.of()));
        for (boolean clean : List.of(true, false)) {
            Ear ear = run.seat("cell-1", clean);
            int from = run.firstSlot;
            for (double atS : List.of(1.0, 3.1, 3.5)) {
                run.play(ear, from, run.slotAt(atS));
                from = run.slotAt(atS);
                ear.onConcealed((clean ? 10 : 50) * MS, run.dueNs(from));
            }
            run.play(ear, from, run.endSlot);
        }
        Report report = run.judge();

        assertThat(report.value(Key.CONCEALED_MS)).isEqualTo(150);
        assertThat(report.value(Key.CONCEALED_MS_ON_CLEAN_LINKS)).isEqualTo(30);
        assertThat(report.incidents())
                .map(fault -> fault.values().get(Key.CONCEALED_MS))
                .containsExactly(100.0, 0.0);
    }

    @Test
    void theSeatedAreOwedEveryFrameFromTwoSecondsIntoAnOverloadUntilItsEnd() {
        Broadcast run =
                new Broadcast(3, "[[events]]\nat_s = 2\nover_s = 6\ndo = 'throttle'\nmbit_s = 1\nqueue_ms = 50");
        run.playAllBut(run.seat(), slot -> slot < run.slotAt(4) || slot % 2 == 0);
        run.play(run.seat(), run.firstSlot, run.slotAt(5));
        run.join(true).onSeated("cell-1-voice-1", "cell-1", 7 * SECOND);
        Report report = run.judge();

        assertThat(report.value(Key.DELIVERED_UNDER_OVERLOAD)).isCloseTo((0.5 + 0.25) / 2, within(0.01));
        assertThat(report.value(Key.JOINS_WHILE_THROTTLED)).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"2.5, false", "4, true"})
    void aRefusalAfterAnOverloadHasEndedIsTheRelaysOwnDoing(double refusedAtS, boolean isTimed) {
        Broadcast run =
                new Broadcast(3, "[[events]]\nat_s = 2\nover_s = 1\ndo = 'throttle'\nmbit_s = 1\nqueue_ms = 50");
        Ear ear = run.join(true);
        ear.onRefused(Math.round(refusedAtS * SECOND));
        ear.onSeated("cell-1-voice-1", "cell-1", 5 * SECOND);
        run.play(ear, run.slotAt(5), run.endSlot);
        Report report = run.judge();

        assertThat(report.value(Key.FIRST_FRAME_S) > 1).isEqualTo(isTimed);
        assertThat(report.value(Key.OVERLOAD_CLEARED_S)).isCloseTo(2, within(0.2));
    }

    private static Incident crash(int fault, double atS, List<String> victims) {
        long atNs = Math.round(atS * SECOND);
        return new Incident(
                Incident.idOfFault(fault), "crash", atNs, atNs + SECOND, victims, List.of(), false, false, 0);
    }

    private static void miss(Broadcast run, Ear ear, double fromS, int frames) {
        run.playAllBut(ear, slot -> slot >= run.slotAt(fromS) && slot < run.slotAt(fromS) + frames);
    }
}
