package com.stagecast.relay.system.recording;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.recording.Taping.ROOM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.RecordingInfo.State;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.recorder.assembly.RecordingIndex;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A recording gets its final file, and the registry is then restored from a backup that does not know of that. */
class RestoredRecordingTest {
    private final Taping taping = new Taping(1, 2);

    enum Backup {
        BEFORE_THE_START,
        WHILE_IT_RUNS,
        AFTER_THE_STOP
    }

    @ParameterizedTest
    @EnumSource
    void itKeepsItsFile(Backup taken) throws IOException {
        RecordingInfo first = finishAndRestore(taken);
        if (taken == Backup.WHILE_IT_RUNS) {
            taping.cluster.ok(new Write.EndRoom(ROOM));
        }

        assertThat(taping.assertWhole()).isEqualTo(first);
        assertThat(taping.announced()).containsExactly(first);
        assertThat(taping.keysButForMarkers())
                .containsOnly(first.file().audio(), first.file().index());
    }

    @Test
    void whatIsSaidInItsReopenedRoomIsARecordingOfItsOwn() throws IOException {
        RecordingInfo first = finishAndRestore(Backup.WHILE_IT_RUNS);
        taping.sent.clear();
        Taping.Caster bob = taping.giveFloor(ROOM, "bob");
        taping.run(40 * SECOND);
        taping.end(bob);

        RecordingInfo sequel = taping.assertWhole();

        assertThat(taping.announced()).containsExactly(first, sequel);
        assertThat(taping.cluster.ok(new Read.ListRecordings(ROOM, 0, 10)).recordings())
                .containsExactly(sequel, first);
        assertThat(sequel.file().durationMs())
                .isCloseTo(sequel.stoppedAtMs() - sequel.startedAtMs(), within(40L))
                .isBetween(40_000L, 41_000L);
        assertThat(taping.indexOf(sequel).id()).isEqualTo(sequel.id());
        assertThat(taping.indexOf(sequel).speech())
                .extracting(RecordingIndex.Turn::speaker)
                .containsExactly("bob");
    }

    @Test
    void whatOnlyADeadRecorderHasOfItsReopenedRoomIsWaitedFor() throws IOException {
        RecordingInfo first = finishAndRestore(Backup.WHILE_IT_RUNS);
        taping.sent.clear();
        taping.kill(0);
        Taping.Caster bob = taping.giveFloor(ROOM, "bob");
        taping.run(3 * SECOND);
        bob.talking = false;
        taping.run(3 * SECOND);
        taping.start(0);
        taping.run(3 * SECOND);
        taping.kill(1);
        taping.end(bob);
        taping.run(15 * SECOND);
        assertThat(taping.newest().state()).isEqualTo(State.FINISHING);
        assertThat(taping.newest().trouble()).contains(taping.recorders.get(1).name() + " is down");

        taping.start(1);

        RecordingInfo sequel = taping.assertWhole();
        assertThat(taping.announced()).containsExactly(first, sequel);
    }

    @Test
    void whatIsSaidBetweenTheRestoresOfAnOlderAndANewerBackupGetsItsFile() throws IOException {
        Taping.Caster ann = taping.open();
        taping.run(2 * SECOND);
        byte[] older = taping.backUp();
        taping.end(ann);
        RecordingInfo first = taping.assertWhole();
        byte[] newer = taping.backUp();
        taping.restore(older);
        taping.sent.clear();
        Taping.Caster bob = taping.giveFloor(ROOM, "bob");
        taping.run(5 * SECOND);
        bob.talking = false;

        taping.restore(newer);

        RecordingInfo sequel = taping.await(State.FINISHED);
        assertThat(taping.captures(sequel)).isNotEmpty().isEqualTo(taping.sent);
        assertThat(taping.announced()).endsWith(first, sequel);
        taping.run(5 * SECOND);
        assertThat(taping.keysButForMarkers()).hasSize(4);
    }

    @Test
    void aTurnInItsReopenedRoomThatNoRecorderSawIsReported() throws IOException {
        finishAndRestore(Backup.WHILE_IT_RUNS);
        taping.recorders.forEach(taping.cluster.fleet()::kill);
        Taping.Caster bob = taping.giveFloor(ROOM, "bob");
        taping.run(3 * SECOND);
        taping.end(bob);
        taping.recorders.forEach(taping.cluster.fleet()::start);
        taping.await(State.FINISHED);

        assertThat(taping.announced())
                .as("some file is not whole")
                .anyMatch(info -> !info.file().whole());
    }

    @Test
    void soIsOneBeforeTheFirstWordThatTheySaw() throws IOException {
        finishAndRestore(Backup.WHILE_IT_RUNS);
        taping.recorders.forEach(taping.cluster.fleet()::kill);
        Taping.Caster bob = taping.giveFloor(ROOM, "bob");
        taping.sent.clear();
        taping.run(2 * SECOND);
        bob.talking = false;
        taping.run(4 * SECOND);
        int unseen = taping.sent.size();
        taping.recorders.forEach(taping.cluster.fleet()::start);
        taping.run(2 * SECOND);
        Taping.Caster cy = taping.giveFloor(ROOM, "cy");
        taping.run(2 * SECOND);
        taping.end(cy);

        assertThat(taping.await(State.FINISHED).file().missingFrames()).isEqualTo(unseen);
    }

    @Test
    void soIsOneInARecordingThatHadStoppedAndHadNoFileYet() throws IOException {
        Taping.Caster ann = taping.open();
        taping.run(2 * SECOND);
        byte[] backup = taping.backUp();
        taping.storage.setDown(true);
        taping.end(ann);
        taping.run(6 * SECOND);
        taping.recorders.forEach(taping.cluster.fleet()::kill);
        taping.restore(backup);

        Taping.Caster bob = taping.giveFloor(ROOM, "bob");
        taping.run(3 * SECOND);
        taping.end(bob);
        taping.run(6 * SECOND);
        taping.storage.setDown(false);
        taping.recorders.forEach(taping.cluster.fleet()::start);

        assertThat(taping.await(State.FINISHED).file().unwatchedMs()).isGreaterThan(3000);
    }

    /** One recorder sleeps through the end, so its part of the old copy reaches the store after the restore. */
    private RecordingInfo finishAndRestore(Backup taken) throws IOException {
        byte[] backup = taping.backUp();
        Taping.Caster ann = taping.open();
        taping.run(2 * SECOND);
        backup = taken == Backup.WHILE_IT_RUNS ? taping.backUp() : backup;
        taping.kill(1);
        taping.run(2 * SECOND);
        taping.end(ann);
        taping.run(SECOND / 2);
        backup = taken == Backup.AFTER_THE_STOP ? taping.backUp() : backup;
        RecordingInfo first = taping.assertWhole();
        taping.restore(backup);
        taping.start(1);
        taping.run(5 * SECOND);
        return first;
    }
}
