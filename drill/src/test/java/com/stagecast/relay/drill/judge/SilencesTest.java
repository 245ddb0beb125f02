package com.stagecast.relay.drill.judge;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.stagecast.relay.drill.record.Ear;
import com.stagecast.relay.drill.record.Finding;
import com.stagecast.relay.drill.record.HostRecord;
import com.stagecast.relay.drill.record.Incident;
import com.stagecast.relay.drill.record.Stamp;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.scenario.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants gaps and losses, and checks which the judge charges to the relay, and when it calls a run void. */
class SilencesTest {
    private static final String LIMITS = "[pass]\ngap_ms = 500\nrejoin_s = 5\n";
    private static final String FAULT = "[[faults]]\nat_s = 4\nfor_s = 3\ndo = 'crash'\nrole = 'cell'\n";

    @Test
    void reportsTheWorstListenersGapNearItsFault() {
        Broadcast run = new Broadcast(2, FAULT + LIMITS);
        run.incidents.add(incident(List.of(), false));
        run.playAll(run.seat());
        run.playAllBut(run.seat(), slot -> slot >= run.slotAt(4) && slot < run.slotAt(4.5));
        Report report = run.judge();
        assertThat(report.value(Key.GAP_MS)).isEqualTo(520);
        assertThat(report.value(Key.FRAMES_LOST_IN_FAULTS)).isEqualTo(25);
        assertThat(report.value(Key.DELIVERED)).isEqualTo(1);
        assertThat(report.verdict()).isEqualTo(Verdict.FAILED);
        assertThat(report.problems().getFirst()).contains("gap_ms", "listener 1", "after crash: victim");
    }

    @Test
    void countsFramesMissedOutsideFaults() {
        Broadcast run = new Broadcast(2, FAULT);
        run.playAll(run.seat());
        run.playAllBut(run.seat(), slot -> slot >= run.slotAt(1) && slot < run.slotAt(1.6));
        Report report = run.judge();
        assertThat(report.value(Key.DELIVERED_WORST_LISTENER)).isCloseTo(0.9, within(0.003));
        assertThat(report.value(Key.DELIVERED)).isCloseTo(0.95, within(0.002));
    }

    @Test
    void excusesTheSpeakersPausesButNotAGapAroundOne() {
        String talk = "talk = 'slow'\n[talk.slow]\nspurt_s = 3\npause_s = 2\nsilence = 'nothing'\n";
        Broadcast flawless = new Broadcast(1, talk);
        flawless.playAll(flawless.seat());
        assertThat(flawless.judge().value(Key.GAP_MS)).isEqualTo(20);

        Broadcast run = new Broadcast(1, talk);
        run.playAllBut(run.seat(), slot -> slot >= run.slotAt(1.8) && slot < run.slotAt(4.4));
        assertThat(run.judge().value(Key.GAP_MS)).isEqualTo(620);
    }

    @Test
    void countsAListenerThatNeverResumesToTheEnd() {
        Broadcast run = new Broadcast(1, LIMITS);
        run.play(run.seat(), run.firstSlot, run.slotAt(6));
        Report report = run.judge();
        assertThat(report.value(Key.GAP_MS)).isCloseTo(4000, within(21.0));
        assertThat(report.value(Key.DELIVERED)).isCloseTo(300 / 480.0, within(0.01));
    }

    @Test
    void excusesALastSilenceOnlyWhileTheFloorWasChangingHands() {
        Broadcast run = new Broadcast(1, LIMITS);
        run.play(run.seat(), run.firstSlot, run.slotAt(6));
        run.tally.offAir.add(new Tally.OffAir(0, 7 * SECOND, 10 * SECOND));
        assertThat(run.judge().value(Key.GAP_MS)).isCloseTo(1000, within(21.0));
    }

    @Test
    void doesNotChargeAListenerThatFrozeInAPauseAndNeverThawed() {
        Broadcast run = new Broadcast(1, "talk = 'slow'\n[talk.slow]\nspurt_s = 3\npause_s = 2\nsilence = 'nothing'\n");
        Ear ear = run.seat();
        run.play(ear, run.firstSlot, run.slotAt(8.5));
        ear.link().onStall(8900 * MS, 11 * SECOND);
        assertThat(run.judge().value(Key.GAP_MS)).isEqualTo(20);
    }

    @Test
    void failsARunWhoseHandoffNeverEndsThoughThatSilenceIsNoGap() {
        Broadcast run = new Broadcast(1, LIMITS);
        run.play(run.seat(), run.firstSlot, run.slotAt(3));
        run.tally.offAir.add(new Tally.OffAir(0, run.script.captureNs(run.slotAt(3)), 10 * SECOND));
        run.tally.handoffs.add(new Tally.Handoff(0, 3 * SECOND, 0, 10 * SECOND));
        Report report = run.judge();
        assertThat(report.value(Key.HANDOFF_P99_MS)).isEqualTo(7000);
        assertThat(report.problems()).singleElement().asString().contains("whose speaker never spoke");
    }

    @Test
    void failsARunInWhichOneListenerNeverHears() {
        for (boolean seated : List.of(true, false)) {
            Broadcast run = new Broadcast(2, "");
            run.playAll(run.seat());
            Ear deaf = seated ? run.seat() : run.join(true);
            Report report = run.judge();
            assertThat(deaf.hasHeard()).isFalse();
            assertThat(report.verdict()).isEqualTo(Verdict.FAILED);
            assertThat(report.value(Key.FIRST_FRAME_S)).isEqualTo(10);
        }
    }

    @Test
    void excusesOnlyWhatTheListenersOwnLinkLostOrHeldBack() {
        Broadcast run = new Broadcast(1, "");
        Ear ear = run.seat("cell-1", false);
        run.play(ear, run.firstSlot, run.slotAt(2));
        ear.link().onStall(2 * SECOND + 50 * MS, 4 * SECOND);
        run.play(ear, run.slotAt(4), run.slotAt(6));
        for (int i = 0; i < 10; i++) {
            ear.link().onAudioDatagramLost();
        }
        ear.link().onBurst(run.dueNs(run.slotAt(6)), run.dueNs(run.slotAt(6.2)));
        run.play(ear, run.slotAt(6.5), run.endSlot);
        Report report = run.judge();
        assertThat(report.value(Key.GAP_MS)).isEqualTo(320);
        assertThat(report.value(Key.DELIVERED_OF_LINK_ALLOWS)).isBetween(0.95, 0.97);
    }

    @Test
    void judgesAFailedCellByRejoiningAndTheOthersByTheirGaps() {
        Broadcast run = new Broadcast(2, FAULT + LIMITS);
        run.incidents.add(incident(List.of("cell-2"), true));
        run.playAllBut(run.seat(), slot -> slot == run.slotAt(5));
        run.playAllBut(run.seat("cell-2", true), slot -> slot >= run.slotAt(4) && slot < run.slotAt(6));
        Report report = run.judge();
        assertThat(report.value(Key.REJOIN_S)).isEqualTo(2.02);
        assertThat(report.value(Key.GAP_MS)).isEqualTo(40);
        assertThat(report.value(Key.GAP_MS_WITH_NO_CONTROL)).isEqualTo(40);
        assertThat(report.verdict()).isEqualTo(Verdict.PASSED);
    }

    @Test
    void countsAHandoffsSilenceAsARejoinInAFailedCellAndOnlyThere() {
        Broadcast run = new Broadcast(2, FAULT + LIMITS);
        run.incidents.add(incident(List.of("cell-2"), false));
        int last = run.slotAt(5);
        Map.of("cell-1", 30, "cell-2", 100).forEach((cell, slots) -> {
            Ear ear = run.seat(cell, true);
            run.play(ear, run.firstSlot, last + 1);
            int owedSoFar = last + 1;
            long grant = Broadcast.GRANT + 1;
            for (int slot = last + slots; slot < run.endSlot; slot++) {
                byte[] speech = Stamp.speech(run.script, grant, slot, ++owedSoFar, true, 83);
                ear.onFrame(Broadcast.frame(slot, grant, 1, speech), run.dueNs(slot));
            }
        });
        Report report = run.judge();
        assertThat(report.value(Key.HANDOFF_GAP_MS)).isEqualTo(600);
        assertThat(report.value(Key.REJOIN_S)).isEqualTo(2);
    }

    @Test
    void takesACellForFailedOnlyUntilItDeliversAFrameFromAfterItsFault() {
        for (int framesSince : new int[] {0, 1}) {
            Broadcast run = new Broadcast(1, FAULT + LIMITS);
            run.incidents.add(incident(List.of("cell-2"), false));
            int first = run.slotAt(7) + 1 + framesSince;
            run.playAllBut(run.seat("cell-2", true), slot -> slot >= first && slot < first + 40);
            Report report = run.judge();
            assertThat(report.value(Key.GAP_MS)).isEqualTo(framesSince == 0 ? 20 : 820);
        }
    }

    @Test
    void chargesTheSilenceOfAListenerThatNeverHeardToTheCellInWhichItBegan() {
        for (String failed : List.of("cell-1", "cell-2")) {
            Broadcast run = new Broadcast(1, FAULT + LIMITS);
            run.incidents.add(incident(List.of(failed), false));
            run.seat("cell-1", true).onSeated("cell-2-voice-1", "cell-2", 6 * SECOND);
            Report report = run.judge();
            assertThat(report.value(failed.equals("cell-1") ? Key.REJOIN_S : Key.GAP_MS))
                    .isEqualTo(failed.equals("cell-1") ? 9.99 : 9990);
            assertThat(report.verdict()).isEqualTo(Verdict.FAILED);
        }
    }

    @Test
    void countsMovesAndEvictionsThatNoFaultExplains() {
        Broadcast run = new Broadcast(1, FAULT);
        run.incidents.add(incident(List.of("cell-2"), false));
        Ear ear = run.seat();
        run.playAll(ear);
        run.tally.moved(ear.who(), 5 * SECOND, false);
        run.tally.moved(ear.who(), 5 * SECOND, true);
        ear.onSeated("cell-2-voice-1", "cell-2", 5 * SECOND);
        run.tally.moved(ear.who(), 5 * SECOND, false);
        Report report = run.judge();
        assertThat(report.value(Key.BYSTANDERS_MOVED)).isEqualTo(1);
        assertThat(report.value(Key.SEATED_EVICTED)).isEqualTo(1);
    }

    @Test
    void voidsARunWhoseFaultMissedWhoseClientsLaggedOrWhoseRecordIsMissing() {
        Broadcast missed = new Broadcast(1, "");
        missed.troubles.add("no node fitted the fault");
        Broadcast lagged = new Broadcast(1, "");
        lagged.lag = new Finding(300e6, SECOND, "a thread");
        for (Broadcast run : List.of(missed, lagged, new Broadcast(2, ""))) {
            run.playAll(run.seat());
            assertThat(run.judge().verdict()).isEqualTo(Verdict.VOID);
        }
    }

    @Test
    void failsARunInWhichANodeCrashedThoughItsClientsLagged() {
        Broadcast run = new Broadcast(1, "");
        run.lag = new Finding(300e6, SECOND, "a thread");
        run.crashes.add("broker-1 died unasked");
        run.playAll(run.seat());

        assertThat(run.judge().verdict()).isEqualTo(Verdict.FAILED);
    }

    @Test
    void theTimelineGivesTheWorstLagOfAnyThreadInEachPeriod() {
        Broadcast run = new Broadcast(1, "");
        run.playAll(run.seat());
        run.tally.lagNs.put(1, 90_000_000L);
        Tally otherThread = new Tally();
        otherThread.lagNs.putAll(Map.of(1, 20_000_000L, 2, 30_000_000L));
        run.tally.add(otherThread);

        assertThat(run.judge().timeline()).map(Report.Moment::clientLagMs).startsWith(0.0, 90.0, 30.0);
    }

    @Test
    void voidsARunWhoseNewcomersQueuedTooLongForTheirThread() {
        Broadcast run = new Broadcast(1, "");
        run.playAll(run.seat());
        run.tally.keyExchangeWaitNs = SECOND * 6 / 10;

        Report report = run.judge();

        assertThat(report.verdict()).isEqualTo(Verdict.VOID);
        assertThat(report.problems()).containsExactly("a simulated client waited 600 ms for its turn to exchange keys");
    }

    @Test
    void voidsARunWhoseLoadFellShort() {
        Broadcast run = new Broadcast(100, "");
        for (int i = 0; i < 100; i++) {
            run.playAll(run.seat());
        }
        run.tally.seated.put(0, 90L);
        Report report = run.judge();
        assertThat(report.verdict()).isEqualTo(Verdict.VOID);
        assertThat(report.problems()).containsExactly("the load fell short: at most 90 of 100 listeners had a seat");
    }

    @Test
    void aRecordIsSmallAndGivesTheSameReportFromAFile(@TempDir Path dir) throws IOException {
        Broadcast run = new Broadcast(5000, LIMITS);
        for (int i = 0; i < 5000; i++) {
            run.play(run.seat("cell-" + i % 6, i % 3 > 0), run.firstSlot + i % 97, run.endSlot - i % 301);
        }
        HostRecord record = run.record();
        record.write(dir.resolve("record"));
        Report direct = Judge.judge(run.scenario, List.of(record), 0);
        assertThat(Judge.judge(run.scenario, List.of(HostRecord.read(dir.resolve("record"))), 0))
                .isEqualTo(direct);
        assertThat(direct.value(Key.GAP_MS)).isGreaterThan(6000);
        assertThat(Files.size(dir.resolve("record"))).isLessThan(50_000);
    }

    private static Incident incident(List<String> failedCells, boolean noControl) {
        return new Incident(
                "fault 1", "crash", 4 * SECOND, 7 * SECOND, List.of("victim"), failedCells, noControl, false, 0);
    }
}
