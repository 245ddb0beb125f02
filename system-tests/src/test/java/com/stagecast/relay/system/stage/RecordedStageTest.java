package com.stagecast.relay.system.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.drill.rig.sim.SimStorage;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.assembly.RecordingIndex;
import com.stagecast.relay.recorder.ogg.OpusReader;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.Voice;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.Slow;
import io.github.jaredmdobson.concentus.OpusDecoder;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordedStageTest {
    /** A file begins and ends within a frame of its speech, and its first frame has yet to reach its level. */
    private static final long EDGES_MS = 40;

    @Test
    void aStagesRecordingIsWholeThroughTheLossOfAMixerAndARecorderAndNamesItsVoices() throws Exception {
        Booth booth = new Booth(1);
        SimCluster cluster = booth.cluster;
        SimStorage storage = record(booth);
        booth.stage("ann", "bo");
        booth.new Caster("ann", 400);
        booth.run(2000);
        booth.new Caster("bo", 1000);
        booth.run(2000);
        cluster.fleet().kill(booth.liveMixer().node());
        cluster.fleet().kill(cluster.nodes(Role.RECORDER).getFirst().node());
        booth.run(6000);
        cluster.ok(new Write.EndRoom(Booth.ROOM));
        booth.run(5000);

        RecordingInfo info =
                cluster.ok(new Read.ListRecordings("", 0, 1)).recordings().getFirst();
        RecordingIndex index =
                RecordingIndex.parse(storage.objects().get(info.file().index()));

        assertThat(index).matches(each -> each.file().whole());
        assertThat(index.speech()).extracting(RecordingIndex.Turn::speaker).containsExactly("ann", "bo");
        assertThat(index.speech().getLast().startMs()).isCloseTo(2000, within(300L));
        assertThat(index.file().durationMs()).isCloseTo(info.stoppedAtMs() - info.startedAtMs(), within(100L));
    }

    /** The twin, in virtual time, of the rehearsal's limits on its recording and on the room's end. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    @Slow
    void noVoiceIsAbsentFromTheFileAndTheRoomFallsSilentWithinASecond(long seed) throws Exception {
        Map<String, Integer> tones = Map.of("ann", 300, "bo", 700, "game", 1700);
        Booth booth = new Booth(seed);
        SimCluster cluster = booth.cluster;
        booth.stage("ann", "bo", "game");
        for (String voice : List.of("ann", "bo", "game")) {
            booth.new Caster(voice, tones.get(voice));
        }
        booth.run(2000);
        SimStorage storage = record(booth);
        long sinceNs = booth.now();
        booth.run(3000);

        cluster.fleet().kill(booth.liveMixer().node());
        booth.run(3000);
        cluster.fleet().kill(cluster.nodes(Role.RECORDER).getFirst().node());
        booth.run(3000);
        assertThat(booth.heard.longestGapMs(sinceNs)).isLessThanOrEqualTo(500);
        long endedNs = booth.now();
        cluster.ok(new Write.EndRoom(Booth.ROOM));
        booth.run(5000);

        assertThat(booth.heard.pieces.getLast().playedNs() - endedNs).isLessThanOrEqualTo(Timing.SECOND);
        RecordingInfo info =
                cluster.ok(new Read.ListRecordings("", 0, 1)).recordings().getFirst();
        assertThat(info.file().whole()).isTrue();
        assertThat(info.file().durationMs()).isCloseTo(info.stoppedAtMs() - info.startedAtMs(), within(100L));
        for (int hz : tones.values()) {
            assertThat(longestAbsenceMs(storage.objects().get(info.file().audio()), hz))
                    .as("of %d Hz", hz)
                    .isLessThanOrEqualTo(EDGES_MS);
        }
    }

    private static long longestAbsenceMs(byte[] file, int hz) throws Exception {
        long absentUs = 0;
        long longestUs = 0;
        for (Tape.Piece piece : decode(file).values()) {
            absentUs = piece.has(hz) ? 0 : absentUs + piece.sound().length * 1000L / 48;
            longestUs = Math.max(longestUs, absentUs);
        }
        return longestUs / 1000;
    }

    /** By where each packet starts, in microseconds. */
    private static NavigableMap<Long, Tape.Piece> decode(byte[] file) throws Exception {
        OpusReader reader = new OpusReader(new ByteArrayInputStream(file));
        OpusDecoder decoder = new OpusDecoder(48_000, 1);
        NavigableMap<Long, Tape.Piece> pieces = new TreeMap<>();
        for (OpusReader.Packet packet = reader.next(); packet != null; packet = reader.next()) {
            short[] sound = new short[packet.durationUs() * 48 / 1000];
            decoder.decode(packet.bytes(), 0, packet.bytes().length, sound, 0, sound.length, false);
            pieces.put(packet.startUs(), new Tape.Piece(null, 0, 0, sound));
        }
        return pieces;
    }

    @Test
    void theFileFollowsGainsMutesAndLoneHoldersBetweenStages() throws Exception {
        Booth booth = new Booth(1);
        SimStorage storage = record(booth);
        booth.new Caster("ann", 400);
        booth.new Caster("bo", 1000);
        List<Runnable> acts = List.of(
                () -> booth.stage("ann", "bo"),
                () -> booth.stage(new StageVoice("ann", 0, true), new StageVoice("bo")),
                () -> booth.stage(new StageVoice("ann"), new StageVoice("bo", -40, false)),
                () -> booth.cluster.ok(new Write.GrantFloor(Booth.ROOM, "bo")),
                () -> booth.stage("ann", "bo"),
                () -> booth.stage("ann"));
        List<Long> middlesMs = new ArrayList<>();
        for (Runnable act : acts) {
            act.run();
            booth.run(500);
            middlesMs.add(booth.cluster.wallMs());
            booth.run(500);
        }

        RecordingInfo info = finishRecording(booth);

        NavigableMap<Long, Tape.Piece> sounds =
                decode(storage.objects().get(info.file().audio()));
        assertThat(middlesMs)
                .map(atMs ->
                        sounds.floorEntry(1000 * (atMs - info.startedAtMs())).getValue())
                .map(sound -> Stream.of(400, 1000).filter(sound::has).toList())
                .containsExactly(
                        List.of(400, 1000),
                        List.of(1000),
                        List.of(400),
                        List.of(1000),
                        List.of(400, 1000),
                        List.of(400));
        assertThat(info.file().whole()).isTrue();
        assertThat(info.file().durationMs()).isCloseTo(info.stoppedAtMs() - info.startedAtMs(), within(100L));
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 10_000})
    void aVoiceThatJoinsAfterAStepOfTheClocksAndARestartOfBothRecordersIsInItsPlace(long stepMs) throws Exception {
        Booth booth = new Booth(1);
        SimCluster cluster = booth.cluster;
        SimStorage storage = record(booth);
        long startNs = booth.now();
        booth.new Caster("ann", 400);
        booth.new Caster("bo", 1000);
        booth.stage("ann");
        booth.run(2000);
        cluster.layout()
                .nodes()
                .forEach(node -> cluster.node(node.name()).process().stepWallClock(stepMs));
        for (SimNode recorder : cluster.nodes(Role.RECORDER)) {
            booth.run(2000);
            cluster.fleet().kill(recorder.node());
            cluster.fleet().start(recorder.node());
        }
        booth.run(2000);
        long joinsMs = (booth.now() - startNs) / Timing.MS;
        booth.stage("ann", "bo");
        booth.run(2000);

        RecordingInfo info = finishRecording(booth);

        RecordingIndex index =
                RecordingIndex.parse(storage.objects().get(info.file().index()));
        assertThat(index.speech()).extracting(RecordingIndex.Turn::speaker).containsExactly("ann", "bo");
        assertThat(index.speech().getLast().startMs()).isCloseTo(joinsMs, within(100L));
        assertThat(info.file().durationMs()).isCloseTo(joinsMs + 2000, within(100L));
        assertThat(info.file().whole()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 30})
    void grantsAndStagesThatOvertakeEachOtherLeaveTheFileWhole(long uplinkMs) throws Exception {
        Booth booth = new Booth(1);
        SimStorage storage = record(booth);
        for (String name : List.of("ann", "bo", "cy")) {
            booth.new Caster(name, 400).setUplinkNs(() -> uplinkMs * Timing.MS);
        }
        int calls = 0;
        for (long afterMs : List.of(1L, 50L, 200L, 380L, 420L)) {
            for (long cueMs : List.of(0L, 300L)) {
                booth.stage("ann", "bo");
                booth.run(400);
                booth.cluster.call(
                        "grant-" + calls++, new Write.GrantFloor(Booth.ROOM, "bo", Write.ANY_GRANT, cueMs), _ -> {});
                booth.run(afterMs);
                booth.stage("bo", "cy");
                booth.run(400);
            }
        }

        RecordingInfo info = finishRecording(booth);

        assertThat(RecordingIndex.parse(storage.objects().get(info.file().index())))
                .matches(index -> index.file().whole());
    }

    @Test
    void changesOfCastDoNotMakeTheFileLongerThanTheShow() throws Exception {
        Booth booth = new Booth(1);
        record(booth);
        booth.new Caster("ann", 400);
        for (int change = 0; change < 10; change++) {
            booth.stage("ann", "bo");
            booth.run(500);
            booth.stage("ann");
            booth.run(500);
        }
        booth.cluster.ok(new Write.StopRecording(Booth.ROOM));
        booth.run(5000);

        RecordingInfo info =
                booth.cluster.ok(new Read.ListRecordings("", 0, 1)).recordings().getFirst();

        assertThat(info.file().durationMs()).isCloseTo(info.stoppedAtMs() - info.startedAtMs(), within(100L));
    }

    @Test
    void twoMixersThatAreCutApartDoNotDoubleTheFile() throws Exception {
        Booth booth = new Booth(1);
        record(booth);
        booth.new Caster("ann", 400);
        booth.stage("ann");
        booth.run(3000);
        booth.cutMixersApart(booth.now(), 150);
        booth.run(3000);
        booth.cluster.ok(new Write.StopRecording(Booth.ROOM));
        booth.run(5000);

        RecordingInfo info =
                booth.cluster.ok(new Read.ListRecordings("", 0, 1)).recordings().getFirst();

        assertThat(info.file().whole()).isTrue();
        assertThat(info.file().durationMs()).isCloseTo(info.stoppedAtMs() - info.startedAtMs(), within(100L));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aHostThatIsCutOffWithARecorderAndTheWaitingMixerLeavesTheFileAsItWasHeard(int recorder) throws Exception {
        Booth booth = new Booth(1);
        SimCluster cluster = booth.cluster;
        SimStorage storage = record(booth);
        booth.new Caster("ann", 400);
        booth.stage("ann");
        booth.run(3000);
        SimNode broker = booth.waitingMixer();
        Set<Address> host = new HashSet<>(List.of(
                broker.node().addressOf(Role.BROKER),
                broker.mixers().getFirst().address(),
                cluster.nodes(Role.RECORDER).get(recorder).node().addressOf(Role.RECORDER)));
        cluster.layout().nodes(Role.BRIDGE, "cell-1").stream()
                .filter(bridge -> bridge.lane() == broker.node().lane())
                .forEach(bridge -> host.add(bridge.addressOf(Role.BRIDGE)));
        long healsAtNs = booth.now() + 10_000_000_000L;
        cluster.world().setNetwork((from, to, _, arrive) -> {
            if (host.contains(from) == host.contains(to) || booth.now() >= healsAtNs) {
                arrive.accept(100_000);
            }
        });
        booth.run(15_000);
        cluster.ok(new Write.EndRoom(Booth.ROOM));
        booth.run(5000);

        RecordingInfo info =
                cluster.ok(new Read.ListRecordings("", 0, 1)).recordings().getFirst();

        assertThat(RecordingIndex.parse(storage.objects().get(info.file().index())))
                .matches(index -> index.file().whole());
        assertThat(info.file().durationMs()).isCloseTo(info.stoppedAtMs() - info.startedAtMs(), within(50L));
    }

    @Test
    void speechThatNoMixerWasThereForIsInTheFile() throws Exception {
        Booth booth = new Booth(1);
        booth.new Caster("ann", 400);
        booth.stage("ann");
        booth.run(1000);
        SimStorage storage = record(booth);
        booth.run(3000);

        booth.cluster.nodes(Role.BROKER).forEach(broker -> broker.mixerWorkers().setStalled(true));
        booth.run(6000);

        RecordingInfo info = finishRecording(booth);
        assertThat(info.file().whole()).isTrue();
        assertThat(longestAbsenceMs(storage.objects().get(info.file().audio()), 400))
                .isLessThanOrEqualTo(EDGES_MS);
    }

    @Test
    void aVoiceThatIsTooLateForTheMixIsInTheFile() throws Exception {
        Booth booth = new Booth(1);
        SimStorage storage = record(booth);
        booth.run(1000);

        assertFileHasTheLateVoice(booth, storage, new Fan(booth.cluster));
    }

    @Test
    void alsoIfItsListenerJoinedBeforeTheRecordingBegan() throws Exception {
        Booth booth = new Booth(1);
        Fan fan = new Fan(booth.cluster);

        assertFileHasTheLateVoice(booth, record(booth), fan);
    }

    private static void assertFileHasTheLateVoice(Booth booth, SimStorage storage, Fan fan) throws Exception {
        booth.new Caster("ann", 400);
        booth.new Caster("bo", 1000).ageNs = 200 * Timing.MS;
        booth.stage("ann", "bo");
        booth.run(5000);

        RecordingInfo info = finishRecording(booth);

        assertThat(fan.frames).isGreaterThan(200);
        assertThat(fan.voices).contains("bo");
        assertThat(info.file().whole()).isTrue();
        assertThat(longestAbsenceMs(storage.objects().get(info.file().audio()), 1000))
                .isLessThan(1000);
    }

    /** A listener that can mix. */
    private static final class Fan implements ListenerEvents {
        final Set<String> voices = new HashSet<>();
        int frames;

        Fan(SimCluster cluster) {
            SimProcess phone = cluster.client();
            String token = cluster.token("player", Booth.ROOM, Claims.Access.LISTENER);
            phone.run(new ListenerMachine(phone, cluster.relay(), token, ListenerOptions.DEFAULT, this));
        }

        @Override
        public boolean wantsVoices() {
            return true;
        }

        @Override
        public void onVoice(Voice voice, Frame frame) {
            voices.add(voice.participant());
            frames++;
        }

        @Override
        public void onFrame(Frame frame) {
            frames++;
        }
    }

    private static RecordingInfo finishRecording(Booth booth) {
        booth.cluster.ok(new Write.EndRoom(Booth.ROOM));
        booth.run(5000);
        return booth.cluster.ok(new Read.ListRecordings("", 0, 1)).recordings().getFirst();
    }

    private static SimStorage record(Booth booth) {
        SimCluster cluster = booth.cluster;
        SimStorage storage = new SimStorage();
        for (int i = 0; i < 2; i++) {
            Node recorder = cluster.layout().addRecorder("cell-1");
            cluster.node(recorder.name()).setStorage(storage);
            cluster.ok(new Write.PutNode(recorder));
            cluster.fleet().start(recorder);
        }
        booth.run(1000);
        cluster.ok(new Write.StartRecording(Booth.ROOM));
        return storage;
    }
}
