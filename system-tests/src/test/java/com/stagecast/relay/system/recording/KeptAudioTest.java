package com.stagecast.relay.system.recording;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.recording.Taping.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.RecordingInfo.State;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Recorders that cannot do their work, or are told to stop, cost no audio that could have been kept. */
class KeptAudioTest {
    @Test
    void clustersThatAreSentTheSameCallsShareNoNameInTheStore() {
        List<Long> salts = LongStream.of(1, 2)
                .mapToObj(seed -> {
                    Taping taping = new Taping(seed, 2);
                    taping.open();
                    taping.run(35 * SECOND);
                    return Long.valueOf(
                            taping.storage.objects().firstKey().replaceFirst("\\.pieces/\\d+-\\d+-(\\d+)/.*", "$1"));
                })
                .toList();

        assertThat(salts).doesNotHaveDuplicates();
    }

    @Test
    void aRoomThatIsRestoredWhileItsPiecesAreBeingDeletedIsRecordedAtOnce() throws IOException {
        Taping taping = new Taping(1, 2);
        Taping.Caster ann = taping.open();
        taping.run(2 * SECOND);
        byte[] backup = taping.backUp();
        taping.storage.setHanging(false, true);
        taping.end(ann);
        RecordingInfo first = taping.await(State.FINISHED);
        taping.run(2 * SECOND);
        taping.restore(backup);
        taping.sent.clear();
        Taping.Caster bob = taping.giveFloor(ROOM, "bob");
        taping.run(35 * SECOND);
        taping.storage.setHanging(false, false);
        taping.run(5 * SECOND);
        taping.end(bob);

        RecordingInfo sequel = taping.assertWhole();

        assertThat(taping.announced()).containsExactly(first, sequel);
        assertThat(taping.keysButForMarkers()).hasSize(4);
    }

    @Test
    void recordersThatAreStoppedInTurnAndLoseTheirDisksLeaveAWholeFile() throws IOException {
        Taping taping = new Taping(1, 2);
        Taping.Caster ann = taping.open();
        for (int i = 0; i < 2; i++) {
            taping.run(5 * SECOND);
            String name = taping.recorders.get(i).name();
            AtomicBoolean hasLeft = new AtomicBoolean();
            taping.cluster
                    .node(name)
                    .process()
                    .post(() -> taping.storage.recorder(name).leave(() -> hasLeft.set(true)));
            taping.run(SECOND);
            assertThat(hasLeft).isTrue();
            taping.kill(i);
            taping.storage.diskOf(name).list().forEach(taping.storage.diskOf(name)::delete);
            taping.start(i);
        }
        taping.run(5 * SECOND);
        taping.end(ann);

        taping.assertWhole();
    }

    @Test
    void twoRecordersThatCanWriteNowhereGetAThird() {
        Taping taping = new Taping(1, 3);
        taping.open();
        List<String> first = taping.newest().recorders();
        first.forEach(name -> taping.storage.diskOf(name).setFull(true));
        taping.run(5 * SECOND);
        assertThat(taping.newest().recorders()).isEqualTo(first);

        taping.storage.setRefused(key -> first.stream().anyMatch(key::contains));
        taping.run(4 * SECOND);

        assertThat(taping.newest().recorders()).hasSize(3);
    }

    @Test
    void aRecorderWhoseCellHasLostTheBrokersSaysSoAndGetsAStandIn() {
        Taping taping = new Taping(1, 3, Scale.of(3, 2, 100));
        taping.open();
        taping.run(2 * SECOND);
        List<Address> brokers = taping.cluster.nodes(Role.BROKER).stream()
                .map(each -> each.node().addressOf(Role.BROKER))
                .toList();
        List<Address> bridges = taping.cluster.layout().nodes(Role.BRIDGE, "cell-2").stream()
                .map(each -> each.addressOf(Role.BRIDGE))
                .toList();
        taping.cluster.world().setNetwork((from, to, _, arrive) -> {
            if (!brokers.contains(from) || !bridges.contains(to)) {
                arrive.accept(SECOND / 10_000);
            }
        });
        taping.run(6 * SECOND);

        assertThat(taping.newest().recorders()).hasSize(3);
        assertThat(taping.newest().trouble()).contains("its bridges bring no audio");
    }

    @Test
    void noFileIsMadeInANewStoreUntilTheEarlierPiecesAreThere() throws IOException {
        Taping taping = new Taping(1, 2);
        Taping.Caster ann = taping.open();
        taping.run(35 * SECOND);
        Map<String, byte[]> former = Map.copyOf(taping.storage.objects());
        taping.storage.objects().clear();
        for (int i = 0; i < 2; i++) {
            taping.kill(i);
            taping.start(i);
            taping.run(3 * SECOND);
        }
        taping.end(ann);
        taping.run(10 * SECOND);
        assertThat(taping.newest().state()).isEqualTo(State.FINISHING);
        assertThat(taping.newest().trouble()).contains("Copy the folder .pieces");

        taping.storage.objects().putAll(former);

        taping.assertWhole();
    }

    @Test
    void theFirstRecorderThatIsBackIsNotGivenTheRoomsOfTheRest() {
        Taping taping = new Taping(1, 4);
        for (int i = 0; i < 12; i++) {
            taping.cluster.ok(new Write.CreateRoom("room-" + i).withRecording(true));
        }
        taping.recorders.forEach(taping.cluster.fleet()::pause);
        taping.run(5 * SECOND);
        taping.cluster.fleet().resume(taping.recorders.getFirst());
        taping.run(3 * SECOND / 2);
        taping.recorders.forEach(taping.cluster.fleet()::resume);
        taping.run(5 * SECOND);

        assertThat(taping.cluster.ok(new Read.ListRecordings("", 0, 20)).recordings())
                .hasSize(12)
                .allSatisfy(info -> assertThat(info.recorders()).hasSize(2));
    }

    @Test
    void piecesThatTheStoreRefusesHoldUpOnlyTheirOwnRecording() throws IOException {
        Taping taping = new Taping(1, 2);
        taping.cluster.ok(new Write.CreateRoom("refused").withRecording(true));
        RecordingInfo refused = taping.newest();
        taping.storage.setRefused(key -> key.startsWith(".pieces/" + refused.startedAtMs() + "-" + refused.id()));
        Taping.Caster ann = taping.open();
        taping.run(70 * SECOND);
        taping.cluster.ok(new Write.EndRoom("refused"));
        taping.end(ann);

        taping.assertWhole();

        taping.storage.setRefused(_ -> false);
        taping.run(15 * SECOND);
        assertThat(taping.announced()).hasSize(2).allMatch(info -> info.file().whole());
    }

    @Test
    void aStoreThatHangsIsReportedAndCounted() throws IOException {
        Taping taping = new Taping(1, 2);
        Taping.Caster ann = taping.open();
        taping.storage.setHanging(true, true);
        taping.run(45 * SECOND);

        assertThat(taping.newest().trouble()).contains("its store hangs");
        assertThat(taping.cluster.nodes(Role.RECORDER))
                .allMatch(node -> node.counter("recording_failures_total:store") > 0);

        taping.storage.setHanging(false, false);
        taping.end(ann);
        taping.assertWhole();
    }
}
