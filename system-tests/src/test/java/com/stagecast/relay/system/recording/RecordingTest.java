package com.stagecast.relay.system.recording;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.recording.Taping.ROOM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.RecordingInfo.State;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.recorder.assembly.RecordingIndex;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordingTest {
    @Test
    void theFileHasEachFrameAtItsTimeAndTheIndexSaysWhoSpokeWhen() throws IOException {
        Taping taping = new Taping(1, 2);
        Taping.Caster ann = taping.open();
        taping.run(3 * SECOND);
        ann.talking = false;
        taping.run(40 * SECOND);
        ann.talking = true;
        taping.run(2 * SECOND);
        ann.talking = false;
        taping.run(SECOND);
        Taping.Caster bo = taping.giveFloor(ROOM, "bo");
        taping.run(4 * SECOND);
        assertThat(taping.cluster.ok(new Read.GetCounts(ROOM)).listeners()).isZero();
        taping.end(bo);

        RecordingInfo info = taping.assertWhole();

        assertThat(taping.announced()).containsExactly(info);
        assertThat(taping.keysButForMarkers())
                .containsOnly(info.file().audio(), info.file().index());
        assertThat(taping.storage.objects().get(info.file().audio()))
                .hasSize((int) info.file().bytes());
        assertThat(info.file().durationMs()).isCloseTo(info.stoppedAtMs() - info.startedAtMs(), within(25L));
        long startedNs = taping.cluster.world().nowNs() - (taping.cluster.wallMs() - info.startedAtMs()) * MS;
        assertThat(taping.framesOf(info))
                .allSatisfy(frame ->
                        assertThat(startedNs + 1000 * frame.startUs()).isCloseTo(frame.capturedNs(), within(25 * MS)));
        List<RecordingIndex.Turn> speech = taping.indexOf(info).speech();
        assertThat(speech).extracting(RecordingIndex.Turn::speaker).containsExactly("ann", "ann", "bo");
        assertThat(speech.get(1).startMs() - speech.get(0).endMs()).isCloseTo(40_000, within(40L));
        assertThat(speech.get(1).endMs() - speech.get(1).startMs()).isCloseTo(2000, within(40L));
    }

    @Test
    void aRoomIsRecordedOnlyBetweenTheCallsAndRepeatingOneChangesNothing() throws IOException {
        Taping taping = new Taping(2, 2);
        SimCluster cluster = taping.cluster;
        cluster.ok(new Write.CreateRoom(ROOM));
        taping.giveFloor(ROOM, "ann");
        taping.run(2 * SECOND);
        assertThat(cluster.nodes(Role.RECORDER)).allMatch(recorder -> recorder.counter("frames_received_total:a") == 0);

        long startNs = cluster.world().nowNs();
        long id = cluster.ok(new Write.StartRecording(ROOM)).recording();
        assertThat(cluster.ok(new Write.StartRecording(ROOM)).recording())
                .isEqualTo(id)
                .isPositive();
        taping.run(3 * SECOND);
        long stopNs = cluster.world().nowNs();
        assertThat(cluster.ok(new Write.StopRecording(ROOM)).recording()).isZero();
        cluster.ok(new Write.StopRecording(ROOM));

        RecordingInfo info = taping.await(State.FINISHED);
        assertThat(info.id()).isEqualTo(id);
        assertThat(info.file().whole()).isTrue();
        assertThat(taping.captures(info).getFirst()).isCloseTo(startNs, within(100 * MS));
        assertThat(taping.captures(info).getLast()).isCloseTo(stopNs, within(25 * MS));
    }

    @Test
    void aRecordingThatFollowsAnotherAtOnceGetsItsOwnFileAndPagesListBoth() {
        Taping taping = new Taping(3, 2);
        taping.open();
        taping.run(2 * SECOND);
        taping.cluster.ok(new Write.StopRecording(ROOM));
        taping.cluster.ok(new Write.StartRecording(ROOM));
        taping.run(4 * SECOND);
        taping.cluster.ok(new Write.EndRoom(ROOM));
        taping.await(State.FINISHED);

        Read.RecordingPage first = taping.cluster.ok(new Read.ListRecordings(ROOM, 0, 1));
        Read.RecordingPage second = taping.cluster.ok(new Read.ListRecordings(ROOM, first.next(), 1));

        assertThat(taping.announced())
                .containsExactly(
                        second.recordings().getFirst(), first.recordings().getFirst())
                .allMatch(info -> info.file().whole());
        assertThat(second.next()).isZero();
        assertThat(taping.cluster.ok(new Read.ListRecordings("other", 0, 1)).recordings())
                .isEmpty();
    }

    @Test
    void recordersInFarRegionsMakeAWholeFile() throws IOException {
        Taping taping =
                new Taping(4, 2, new Scale(2, 2, 100, List.of("eu", "us"), 150 * MS, 150 * MS, 0, Servers.DEFAULT));
        Taping.Caster ann = taping.open();
        taping.run(35 * SECOND);
        taping.end(ann);

        taping.assertWhole();
    }

    @Test
    void aClusterWithOneRecorderRefusesToRecordAndCreatesNoRoom() {
        SimCluster cluster = new Taping(5, 1).cluster;

        assertThat(cluster.call(new Write.CreateRoom(ROOM).withRecording(true)))
                .asString()
                .contains("CONFLICT", "on two machines");

        assertThat(cluster.ok(new Read.ListRooms("", 10)).rooms()).isEmpty();
        assertThat(cluster.call(new Write.StartRecording(ROOM))).asString().contains("NOT_FOUND");
    }

    @Test
    void aRoomThatIsStartedAndStoppedWithoutEndIsRefusedBeforeItFillsTheCatalog() {
        Taping taping = new Taping(6, 2);
        taping.storage.setDown(true);
        taping.cluster.ok(new Write.CreateRoom(ROOM));
        for (int i = 0; i < 20; i++) {
            taping.cluster.ok(new Write.StartRecording(ROOM));
            taping.cluster.ok(new Write.StopRecording(ROOM));
        }

        assertThat(taping.cluster.call(new Write.StartRecording(ROOM)))
                .asString()
                .contains("LIMIT_REACHED");
    }

    @ParameterizedTest
    @ValueSource(strings = {"../../etc/passwd", ".pieces", "-rf /", "決勝 50%/1", "a\\b:c\"?*"})
    void aRoomsNameIsSafeInTheFilesKeyAndWholeInTheIndex(String name) throws IOException {
        Taping taping = new Taping(7, 2);
        taping.cluster.ok(new Write.CreateRoom(name).withRecording(true));
        taping.cluster.ok(new Write.EndRoom(name));

        RecordingInfo info = taping.await(State.FINISHED);

        assertThat(info.file().audio()).matches("\\w[\\w-]*/\\d{8}T\\d{6}Z-\\d+-[0-9a-f]{8}\\.opus");
        assertThat(taping.indexOf(info).room()).isEqualTo(name);
    }
}
