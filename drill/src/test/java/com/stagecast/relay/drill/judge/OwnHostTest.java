package com.stagecast.relay.drill.judge;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.stagecast.relay.drill.record.Ear;
import com.stagecast.relay.drill.record.Stamp;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.rig.Span;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.wire.Frame;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants faults inside and outside a stall of the listeners' host, and checks that only its time is excused. */
class OwnHostTest {
    private final Broadcast run = new Broadcast(2, "");
    private final int last = run.slotAt(3);
    private final long silentNs = run.dueNs(last);

    @Test
    void aGapAndItsFramesAreExcusedForTheStall() {
        Report report = gapOfASecond(new Span(silentNs + 20 * MS, silentNs + 1000 * MS));

        assertThat(report.value(Key.GAP_MS_AS_HEARD)).isEqualTo(1000);
        assertThat(report.value(Key.GAP_MS)).isEqualTo(20);
        assertThat(report.value(Key.DELIVERED)).isEqualTo(1);
    }

    @Test
    void theRestOfALongerGapCountsWithItsFrames() {
        Report report = gapOfASecond(new Span(silentNs + 100 * MS, silentNs + 300 * MS));

        assertThat(report.value(Key.GAP_MS)).isEqualTo(800);
        assertThat(report.value(Key.SETTLED_FRAMES_LOST)).isEqualTo(49 - 10);
        assertThat(report.value(Key.DELIVERED)).isLessThan(0.93);
    }

    @Test
    void aGapAfterTheStallCountsInFull() {
        Report report = gapOfASecond(new Span(silentNs - 900 * MS, silentNs - 100 * MS));

        assertThat(report.value(Key.GAP_MS)).isEqualTo(1000);
        assertThat(report.value(Key.SETTLED_GAP_MS)).isEqualTo(1000);
        assertThat(report.value(Key.SETTLED_FRAMES_LOST)).isEqualTo(49);
    }

    @Test
    void aStallInTheSpeakersPauseExcusesNoFrameThatFollowsIt() {
        Broadcast talk =
                new Broadcast(1, "talk = 'slow'\n[talk.slow]\nspurt_s = 3\npause_s = 2\nsilence = 'nothing'\n");
        int pause = talk.firstSlot;
        while (!talk.script.isSpeech(pause - 1) || talk.script.isSpeech(pause)) {
            pause++;
        }
        int spurt = pause + 100;
        Ear ear = talk.seat();
        talk.play(ear, talk.firstSlot, pause);
        talk.hostStalls.add(new Span(talk.dueNs(pause + 25), talk.dueNs(pause + 50)));
        talk.play(ear, spurt + 20, talk.endSlot);

        assertThat(talk.judge().value(Key.DELIVERED)).isLessThan(0.96);
    }

    @Test
    void aMomentInBothABurstAndAStallIsTakenOffOnce() {
        Ear ear = run.seat("cell-1", false);
        run.play(ear, run.firstSlot, last + 1);
        ear.link().onBurst(silentNs, silentNs + 300 * MS);
        run.hostStalls.add(new Span(silentNs + 200 * MS, silentNs + 400 * MS));
        run.play(ear, last + 50, run.endSlot);

        assertThat(run.judge().value(Key.GAP_MS)).isEqualTo(600);
    }

    @Test
    void aSilenceThatNeverEndsLosesOnlyTheStall() {
        run.play(run.seat(), run.firstSlot, run.slotAt(6));
        run.hostStalls.add(new Span(7 * SECOND, 8 * SECOND));

        assertThat(run.judge().value(Key.GAP_MS)).isCloseTo(3000, within(21.0));
    }

    @Test
    void aJoinLosesOnlyTheStall() {
        Ear ear = run.seat();
        run.hostStalls.add(new Span(SECOND, 3 * SECOND));
        run.play(ear, run.slotAt(4), run.endSlot);

        assertThat(run.judge().value(Key.FIRST_FRAME_S)).isCloseTo(2.03, within(0.05));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void heldFramesAreLateOnlyByWhatTheStallDoesNotExplain(boolean stalled) {
        Ear ear = run.seat();
        run.play(ear, run.firstSlot, last + 1);
        if (stalled) {
            run.hostStalls.add(new Span(silentNs, silentNs + 200 * MS));
        }
        for (int slot = last + 1; slot <= last + 15; slot++) {
            ear.onFrame(run.frame(slot), silentNs + 300 * MS);
        }
        run.play(ear, last + 16, run.endSlot);

        assertThat(run.judge().cells().get("cell-1").get("latency_max_ms"))
                .isCloseTo(stalled ? 120 : 310, within(11.0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHandOffsGapCountsAfterAStallAndLosesOnlyOneInsideIt(boolean inside) {
        Ear ear = run.seat();
        run.play(ear, run.firstSlot, last + 1);
        long fromNs = inside ? silentNs : silentNs - SECOND;
        run.hostStalls.add(new Span(fromNs, fromNs + 400 * MS));
        for (int slot = last + 50; slot < run.endSlot; slot++) {
            ear.onFrame(run.frame(slot, Broadcast.GRANT + 1, 1), run.dueNs(slot));
        }

        assertThat(run.judge().value(Key.HANDOFF_GAP_MS)).isEqualTo(inside ? 600 : 1000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void orderAgeBytesAndFencingCountInAStallAsTheyDoOutside(boolean inside) {
        Ear ear = run.seat();
        Ear other = run.seat();
        run.play(ear, run.firstSlot, last + 1);
        run.hostStalls.add(inside ? new Span(silentNs, silentNs + 600 * MS) : new Span(SECOND, 2 * SECOND));
        long nowNs = silentNs + 500 * MS;
        Frame forged = Broadcast.frame(last + 23, Broadcast.GRANT, 1, new byte[80]);

        ear.onFrame(run.frame(last + 1), nowNs);
        ear.onFrame(run.frame(last + 22), nowNs);
        ear.onFrame(run.frame(last + 22), nowNs);
        ear.onFrame(run.frame(last + 21), nowNs);
        ear.onFrame(forged, nowNs);
        other.onFrame(run.frame(last + 23, Broadcast.GRANT + 1, 1), nowNs + MS);
        ear.onFrame(run.frame(last + 24), nowNs + 2 * MS);
        Report report = run.judge();

        assertThat(List.of(
                        Key.PLAYED_LATE, Key.DUPLICATES, Key.OUT_OF_ORDER, Key.WRONG_ROOM_OR_BYTES, Key.FENCED_FRAMES))
                .allSatisfy(key -> assertThat(report.value(key)).as(key.word()).isEqualTo(1));
        assertThat(report.verdict()).isEqualTo(Verdict.FAILED);
    }

    /** The room is silent for a second, and the speaker's host stalled for 400 ms of it. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aSpeakersStallIsTakenOffOnceAndCountsAsExcused(boolean inAHandOff, boolean ownHostToo) {
        Ear ear = run.seat();
        run.play(ear, run.firstSlot, last + 1);
        if (ownHostToo) {
            run.hostStalls.add(new Span(silentNs, silentNs + 400 * MS));
        }
        long grant = Broadcast.GRANT + (inAHandOff ? 1 : 0);
        for (int slot = last + 50; slot < run.endSlot; slot++) {
            byte[] stamp = Stamp.speech(run.script, grant, slot, slot + 1 - 20, true, 83);
            ear.onFrame(Broadcast.frame(slot, grant, 1, Stamp.withStalled(stamp, 20)), run.dueNs(slot));
        }

        assertThat(run.judge().value(inAHandOff ? Key.HANDOFF_GAP_MS : Key.GAP_MS))
                .isEqualTo(600);
        // A crew counts its own host's stalls.
        assertThat(run.tally.get(Tally.Sum.EXCUSED_LISTENER_MS)).isEqualTo(ownHostToo ? 0 : 400);
    }

    private Report gapOfASecond(Span stall) {
        Ear ear = run.seat();
        run.play(ear, run.firstSlot, last + 1);
        run.hostStalls.add(stall);
        run.play(ear, last + 50, run.endSlot);
        return run.judge();
    }
}
