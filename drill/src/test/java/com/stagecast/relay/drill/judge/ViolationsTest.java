package com.stagecast.relay.drill.judge;

import static com.stagecast.relay.drill.judge.Broadcast.GRANT;
import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.record.Ear;
import com.stagecast.relay.drill.record.Stamp;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.wire.Frame;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Plants each violation that a listener can see, and expects that one and no other. */
class ViolationsTest {
    private final Broadcast run = new Broadcast(1, "");
    private final int middle = run.slotAt(5);

    @Test
    void passesAFlawlessRun() {
        run.playAll(run.seat());
        Report report = run.judge();
        assertThat(report.verdict()).isEqualTo(Verdict.PASSED);
        assertThat(report.value(Key.GAP_MS)).isEqualTo(20);
        assertThat(report.value(Key.DELIVERED)).isEqualTo(1);
        assertThat(report.value(Key.LATENCY_P99_MS)).isBetween(30.0, 30.5);
    }

    @Test
    void catchesADuplicateAndSaysWhoPlayedIt() {
        Report report = plant(run.frame(middle - 3));
        assertOnly(report, Key.DUPLICATES, 1);
        assertThat(report.problems().getFirst()).contains("listener 0 in match on cell-1-voice-1", "a second time");
    }

    @Test
    void catchesADuplicateThatTheRelayNumberedAfresh() {
        assertOnly(plant(Broadcast.frame(middle, GRANT, 1, run.frame(middle - 1).payload())), Key.DUPLICATES, 1);
    }

    @Test
    void catchesAFrameThatArrivesAfterItsSuccessor() {
        Ear ear = run.seat();
        run.play(ear, run.firstSlot, middle);
        run.play(ear, middle + 1, middle + 2);
        ear.onFrame(run.frame(middle), run.dueNs(middle + 1));
        run.play(ear, middle + 2, run.endSlot);
        assertOnly(run.judge(), Key.OUT_OF_ORDER, 1);
    }

    @Test
    void catchesASequenceThatStartsAgain() {
        assertOnly(plant(Broadcast.frame(0, GRANT, 1, run.frame(middle).payload())), Key.OUT_OF_ORDER, 1);
    }

    @Test
    void catchesAnyFlippedBitAndAnyOtherLength() {
        byte[] sent = run.frame(middle).payload();
        Ear ear = run.seat();
        run.playAll(ear);
        for (int bit = 0; bit < sent.length * 8; bit++) {
            byte[] flipped = sent.clone();
            flipped[bit / 8] ^= (byte) (1 << bit % 8);
            ear.onFrame(Broadcast.frame(middle, GRANT, 1, flipped), run.dueNs(middle));
        }
        for (int length = 0; length < sent.length; length++) {
            ear.onFrame(Broadcast.frame(middle, GRANT, 1, Arrays.copyOf(sent, length)), run.dueNs(middle));
        }
        assertOnly(run.judge(), Key.WRONG_ROOM_OR_BYTES, sent.length * 9);
    }

    @Test
    void catchesAFrameOfAnotherRoom() {
        byte[] elsewhere = Stamp.speech(run.programme.room(1).script(), GRANT, middle, middle, true, 80);
        assertOnly(plant(Broadcast.frame(middle, GRANT, 1, elsewhere)), Key.WRONG_ROOM_OR_BYTES, 1);
    }

    @Test
    void catchesAnOldSpeakersFrameUnderTheNewGrant() {
        byte[] deposed = run.frame(middle, GRANT - 1, 1).payload();
        assertOnly(plant(Broadcast.frame(middle, GRANT, 1, deposed)), Key.WRONG_ROOM_OR_BYTES, 1);
    }

    @Test
    void catchesAFramePlayedANanosecondLate() {
        Ear ear = run.seat();
        run.play(ear, run.firstSlot, middle);
        ear.onFrame(run.frame(middle), run.script.captureNs(middle) + 400 * MS + 1);
        ear.onFrame(run.frame(middle + 1), run.script.captureNs(middle + 1) + 400 * MS);
        run.play(ear, middle + 25, run.endSlot);
        assertOnly(run.judge(), Key.PLAYED_LATE, 1);
    }

    @Test
    void checksTheAgeOrderAndBytesOfThreeByteFrames() {
        Ear ear = run.seat();
        run.play(ear, run.firstSlot, middle);
        Frame dtx = Broadcast.frame(middle, GRANT, 1, Stamp.dtx(run.script, GRANT, middle));
        ear.onFrame(dtx, run.dueNs(middle) + 6000 * MS);
        ear.onFrame(dtx, run.dueNs(middle));
        byte[] elsewhere = Stamp.dtx(run.programme.room(1).script(), GRANT, middle + 1);
        ear.onFrame(Broadcast.frame(middle + 1, GRANT, 1, elsewhere), run.dueNs(middle + 1));
        Report report = run.judge();
        assertThat(List.of(Key.PLAYED_LATE, Key.DUPLICATES, Key.WRONG_ROOM_OR_BYTES))
                .allMatch(key -> report.value(key) == 1);
    }

    @Test
    void catchesAudioWithoutAnAcknowledgedJoin() {
        run.playAll(run.join(true));
        assertOnly(run.judge(), Key.HALF_JOINS, 1);
    }

    @Test
    void catchesAFencedSpeakerThatAnotherListenerPlays() {
        assertOnly(succession("", GRANT + 1, 1).judge(), Key.FENCED_FRAMES, 2);
    }

    @Test
    void catchesAFencedBrokerEvenWithTheFastHandoff() {
        assertOnly(succession("handoff = 'fast'", GRANT, 2).judge(), Key.FENCED_FRAMES, 2);
    }

    @Test
    void letsTheFastHandoffOverlapBetweenListeners() {
        assertThat(succession("handoff = 'fast'", GRANT + 1, 1).judge().verdict())
                .isEqualTo(Verdict.PASSED);
    }

    @Test
    void catchesAFencedFrameOnAnotherHostOnceClockErrorIsCounted() {
        Broadcast old = new Broadcast(2, "");
        Broadcast successor = new Broadcast(2, "");
        old.seat().onFrame(old.frame(middle), old.dueNs(middle));
        successor.seat().onFrame(successor.frame(middle, GRANT + 1, 1), old.dueNs(middle) + 2 * MS);
        var records = List.of(old.record(), successor.record());
        assertThat(Judge.judge(old.scenario, records, MS).value(Key.FENCED_FRAMES))
                .isZero();
        assertOnly(Judge.judge(old.scenario, records, 3 * MS), Key.FENCED_FRAMES, 1);
    }

    @Test
    void countsClockErrorAgainstAFrameThatWasNearlyLate() {
        run.seat().onFrame(run.frame(middle), run.script.captureNs(middle) + 398 * MS);
        var records = List.of(run.record());
        assertThat(Judge.judge(run.scenario, records, MS).value(Key.PLAYED_LATE))
                .isZero();
        assertOnly(Judge.judge(run.scenario, records, 3 * MS), Key.PLAYED_LATE, 1);
    }

    /** One listener plays the successor, and then another, in its own right order, plays two frames of the last. */
    private Broadcast succession(String roomKeys, long grant, long brokerEpoch) {
        Broadcast two = new Broadcast(2, roomKeys);
        Ear near = two.seat();
        Ear far = two.seat("cell-2", true);
        for (int slot = two.firstSlot; slot < two.endSlot; slot++) {
            near.onFrame(slot < middle ? two.frame(slot) : two.frame(slot, grant, brokerEpoch), two.dueNs(slot));
            far.onFrame(slot < middle + 2 ? two.frame(slot) : two.frame(slot, grant, brokerEpoch), two.dueNs(slot) + 1);
        }
        return two;
    }

    private Report plant(Frame frame) {
        Ear ear = run.seat();
        run.play(ear, run.firstSlot, middle);
        ear.onFrame(frame, run.dueNs(middle));
        run.play(ear, middle + 1, run.endSlot);
        return run.judge();
    }

    static void assertOnly(Report report, Key planted, double count) {
        assertThat(report.verdict()).isEqualTo(Verdict.FAILED);
        for (Key key : Key.values()) {
            if (key.isViolation()) {
                assertThat(report.value(key)).as(key.word()).isEqualTo(key == planted ? count : 0);
            }
        }
    }
}
