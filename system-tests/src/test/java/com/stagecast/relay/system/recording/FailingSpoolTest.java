package com.stagecast.relay.system.recording;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.RecordingInfo.State;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.sim.SimStorage;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One recorder is dead, so all rests on the other, whose disk fails. */
class FailingSpoolTest {
    private final Taping taping = new Taping(1, 2);
    private final SimStorage.Disk disk =
            taping.storage.diskOf(taping.recorders.getFirst().name());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatCannotBeReadHoldsUpOnlyItsOwnRecordingsUntilItCan(boolean restarts) throws IOException {
        List<Long> early = recordEarlyRoom(() -> disk.setUnreadable(disk.list()));
        if (restarts) {
            taping.kill(0);
            taping.start(0);
            taping.run(2 * SECOND);
        }

        assertThatALaterRoomIsRecorded();
        assertThat(earlyRecording().state()).isEqualTo(State.FINISHING);
        assertThat(earlyRecording().trouble()).contains("its disk fails: Input/output error");

        disk.setUnreadable(List.of());
        assertThatTheEarlyRoomGetsItsFile(early);
    }

    @Test
    void aDiskThatHangsHoldsUpOnlyWhatIsOnIt() throws IOException {
        List<Long> early = recordEarlyRoom(() -> disk.setHanging(true));

        assertThatALaterRoomIsRecorded();
        assertThat(earlyRecording().state()).isEqualTo(State.FINISHING);
        assertThat(earlyRecording().trouble()).contains("its disk hangs");
        assertThat(disk.stuckCalls()).as("a write and a read").isEqualTo(2);

        disk.setHanging(false);
        assertThatTheEarlyRoomGetsItsFile(early);
    }

    @Test
    void aReadThatHangsWhileWritesWorkIsReportedAndHoldsUpNoLaterRecording() throws IOException {
        List<Long> early = recordEarlyRoom(() -> disk.setHangingFiles(disk.list()));
        taping.run(10 * SECOND);

        assertThat(earlyRecording().trouble()).contains("its disk hangs");
        assertThatALaterRoomIsRecorded();
        assertThat(disk.stuckCalls()).isEqualTo(1);

        disk.setHangingFiles(List.of());
        assertThatTheEarlyRoomGetsItsFile(early);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void framesStillReachTheDiskWhileAReadHangsAndTheStoreIsDown(boolean restarts) throws IOException {
        taping.storage.setMaxUnwrittenBytes(50_000);
        taping.kill(0);
        taping.start(0);
        taping.run(SECOND);
        recordEarlyRoom(() -> disk.setHangingFiles(disk.list()));
        taping.run(10 * SECOND);
        taping.storage.setDown(true);
        Taping.Caster ann = taping.open();
        taping.run(40 * SECOND);
        taping.end(ann);
        taping.run(3 * SECOND);

        if (restarts) {
            taping.kill(0);
        }
        disk.setHangingFiles(List.of());
        taping.start(0);
        taping.storage.setDown(false);

        taping.assertWhole();
    }

    private List<Long> recordEarlyRoom(Runnable fault) {
        taping.kill(1);
        taping.cluster.ok(new Write.CreateRoom("early").withRecording(true));
        Taping.Caster bob = taping.giveFloor("early", "bob");
        taping.run(2 * SECOND);
        fault.run();
        taping.run(2 * SECOND);
        bob.talking = false;
        taping.run(SECOND);
        taping.cluster.ok(new Write.EndRoom("early"));
        taping.run(5 * SECOND);
        List<Long> sent = List.copyOf(taping.sent);
        taping.sent.clear();
        return sent;
    }

    private void assertThatALaterRoomIsRecorded() throws IOException {
        Taping.Caster ann = taping.open();
        taping.run(5 * SECOND);
        taping.end(ann);
        RecordingInfo info = taping.await(State.FINISHED);
        assertThat(taping.captures(info)).isNotEmpty().isEqualTo(taping.sent);
        assertThat(info.file().whole()).isTrue();
    }

    private void assertThatTheEarlyRoomGetsItsFile(List<Long> sent) throws IOException {
        taping.run(10 * SECOND);
        assertThat(earlyRecording().file().whole()).isTrue();
        assertThat(taping.captures(earlyRecording())).isEqualTo(sent);
        assertThat(disk.list()).isEmpty();
    }

    private RecordingInfo earlyRecording() {
        return taping.cluster
                .ok(new Read.ListRecordings("early", 0, 1))
                .recordings()
                .getFirst();
    }
}
