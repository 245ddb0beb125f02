package com.stagecast.relay.system.recording;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.recording.Taping.ROOM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.stagecast.relay.control.ops.Operations;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.RecordingInfo.State;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.recorder.assembly.RecordingIndex;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.Slow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordingFaultsTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theFileIsWholeThoughOneRecorderIsKilledForGood(int victim) throws IOException {
        Taping taping = new Taping(1, 2);
        Taping.Caster ann = taping.open();
        taping.run(3 * SECOND);
        taping.kill(victim);
        taping.run(4 * SECOND);
        assertThat(taping.newest().trouble())
                .contains(taping.recorders.get(victim).name() + " is down");
        taping.end(ann);

        RecordingInfo info = taping.assertWhole();

        taping.start(victim);
        taping.run(10 * SECOND);
        assertThat(taping.announced()).containsExactly(info);
        assertThat(taping.keysButForMarkers()).hasSize(2);
        assertThat(taping.storage.diskOf(taping.recorders.get(victim).name()).list())
                .isEmpty();
    }

    @Test
    void theFileIsWholeThoughEachRecorderIsKilledInTurnWhileTheStoreAndTheRegistryAreDown() throws IOException {
        Taping taping = new Taping(2, 2);
        Taping.Caster ann = taping.open();
        taping.run(2 * SECOND);
        taping.storage.setDown(true);
        List<Node> registry = taping.cluster.layout().nodes(Role.REGISTRY, "");
        registry.forEach(taping.cluster.fleet()::kill);
        for (int turn = 0; turn < 4; turn++) {
            taping.kill(turn % 2);
            taping.run(5 * SECOND);
            taping.start(turn % 2);
            taping.run(SECOND);
        }
        registry.forEach(taping.cluster.fleet()::start);
        taping.run(5 * SECOND);
        taping.end(ann);
        taping.run(90 * SECOND);
        assertThat(taping.newest().state()).isEqualTo(State.FINISHING);
        assertThat(taping.newest().trouble()).contains("its store fails: Connection refused");

        taping.storage.setDown(false);

        taping.assertWhole();
    }

    @Test
    void aFileThatLacksADeadRecordersFramesIsProvisionalAndIsMadeAgainWhenItIsBack() throws IOException {
        Taping taping = new Taping(3, 2);
        RecordingInfo first = endWithOnlyCopyOnDeadRecorder(taping);
        assertThat(first.file().whole()).isFalse();
        assertThat(first.awaited()).containsExactly(taping.recorders.get(1).name());
        assertThat(first.file().missingFrames())
                .isEqualTo(taping.sent.size() - taping.captures(first).size());

        taping.start(1);

        RecordingInfo second = taping.assertWhole();
        assertThat(taping.announced()).extracting(RecordingInfo::file).containsExactly(first.file(), second.file());
    }

    @Test
    void aFileThatWasMadeBeforeARecorderCameBackDoesNotPassForOneWithItsFrames() throws IOException {
        Taping taping = new Taping(19, 2);
        loseOnlyCopyAndEnd(taping);
        // The assembler dies between storing the index and telling the registry.
        taping.cluster.world().setNetwork((from, _, _, arrive) -> {
            if (!from.equals(taping.recorders.getFirst().addressOf(Role.RECORDER)) || !hasIndex(taping)) {
                arrive.accept(MS / 10);
            }
        });
        taping.cluster.world().runUntil(() -> hasIndex(taping), 15 * SECOND);
        taping.kill(0);
        taping.cluster.world().setNetwork((_, _, _, arrive) -> arrive.accept(MS / 10));
        assertThat(taping.announced()).isEmpty();

        taping.start(1);
        taping.run(SECOND);
        taping.start(0);

        taping.assertWhole();
    }

    @Test
    void anAssemblerThatIsLostBeforeItReportsLeavesNoSecondFile() throws IOException {
        Taping taping = new Taping(19, 2);
        Taping.Caster ann = taping.open();
        taping.run(2 * SECOND);
        Address assembler = taping.cluster
                .node(taping.newest().recorders().getFirst())
                .node()
                .addressOf(Role.RECORDER);
        taping.cluster.world().setNetwork((from, _, _, arrive) -> {
            if (!from.equals(assembler) || !hasIndex(taping)) {
                arrive.accept(MS / 10);
            }
        });
        taping.end(ann);

        taping.assertWhole();

        assertThat(taping.keysButForMarkers()).as("files in the store").hasSize(2);
    }

    private static boolean hasIndex(Taping taping) {
        return taping.storage.objects().keySet().stream().anyMatch(key -> key.endsWith(".json"));
    }

    enum Sequel {
        SILENCE,
        HAND_OFF,
        END
    }

    @ParameterizedTest
    @CsvSource({
        "RECORDER, SILENCE, STANDARD",
        "RECORDER, HAND_OFF, MAIN",
        "RECORDER, END, STANDARD",
        "BRIDGE, SILENCE, MAIN",
        "BRIDGE, HAND_OFF, STANDARD",
        "BRIDGE, END, MAIN"
    })
    void lastWordsThatAreLostInABlinkOfTheNetworkAreCounted(Role deaf, Sequel sequel, Tier tier) throws IOException {
        Taping taping = new Taping(20, 2);
        taping.cluster.ok(new Write.CreateRoom(ROOM, List.of(), RoomInfo.Handoff.BARRIER, "", tier, true, 0, 0));
        Taping.Caster last = taping.giveFloor(ROOM, "ann");
        taping.run(3 * SECOND);
        loseLastWords(taping, last, addressesOf(taping, deaf));
        if (sequel == Sequel.HAND_OFF) {
            last = taping.giveFloor(ROOM, "bob");
        }
        if (sequel == Sequel.END) {
            taping.cluster.ok(new Write.EndRoom(ROOM));
        } else {
            taping.run(4 * SECOND);
            taping.end(last);
        }

        RecordingInfo info = taping.await(State.FINISHED);

        assertThat(info.file().whole()).isFalse();
        assertThat(info.file().missingFrames())
                .isEqualTo(taping.sent.size() - taping.captures(info).size());
    }

    @Test
    void lastWordsThatOnlyADeadRecorderGotAreWaitedFor() throws IOException {
        Taping taping = new Taping(21, 2);
        Taping.Caster ann = taping.open();
        taping.run(3 * SECOND);
        loseLastWords(taping, ann, List.of(taping.recorders.getFirst().addressOf(Role.RECORDER)));
        taping.run(SECOND);
        taping.kill(1);
        taping.end(ann);
        taping.run(10 * SECOND);

        taping.start(1);

        taping.assertWhole();
    }

    @ParameterizedTest
    @EnumSource
    void lastWordsThatBothBrokersShedMakeTheFileNotWhole(Sequel sequel) throws IOException {
        Taping taping = new Taping(23, 2);
        Taping.Caster last = shedLastWords(taping, taping.cluster.nodes(Role.BROKER));
        if (sequel == Sequel.HAND_OFF) {
            last = taping.giveFloor(ROOM, "bob");
        }
        taping.run(sequel == Sequel.END ? 0 : 4 * SECOND);
        taping.end(last);

        RecordingInfo info = taping.await(State.FINISHED);

        assertThat(taping.captures(info)).hasSizeLessThan(taping.sent.size());
        assertThat(info.file().whole()).as("%s", info.file()).isFalse();
    }

    @Test
    void lastWordsThatOneLaneShedLeaveTheFileWhole() throws IOException {
        Taping taping = new Taping(23, 2);
        Taping.Caster ann = shedLastWords(
                taping,
                taping.cluster.nodes(Role.BROKER).stream()
                        .filter(broker -> broker.node().lane() == Lane.A)
                        .toList());
        taping.run(4 * SECOND);
        taping.end(ann);

        taping.assertWhole();
    }

    /** Strangers' datagrams keep the brokers 150 ms behind while Ann says her last words. */
    private static Taping.Caster shedLastWords(Taping taping, List<SimNode> brokers) {
        SimCluster cluster = taping.cluster;
        Taping.Caster ann = taping.open();
        taping.run(3 * SECOND);
        SimProcess stranger = cluster.client();
        brokers.forEach(broker -> broker.process().setDatagramCostsNs(1, MS / 10));
        for (int ms = 0; ms < 600; ms++) {
            for (int i = 0; i < (ms == 0 ? 1500 : 10); i++) {
                brokers.forEach(broker -> stranger.send(broker.node().addressOf(Role.BROKER), new byte[1], 1));
            }
            ann.talking = ms < 300;
            taping.run(MS);
        }
        taping.run(300 * MS);
        assertThat(brokers).anyMatch(broker -> broker.counter("dropped_total:broker_behind") > 0);
        return ann;
    }

    @Test
    void lastWordsThatReachBothBrokersTooLateAreCounted() throws IOException {
        Taping taping = new Taping(24, 2);
        Taping.Caster ann = taping.open();
        taping.run(3 * SECOND);
        taping.cluster
                .world()
                .setNetwork(
                        (from, _, _, arrive) -> arrive.accept(from.equals(ann.device.address()) ? 450 * MS : MS / 10));
        taping.run(150 * MS);
        ann.talking = false;
        taping.run(150 * MS);
        taping.cluster.world().setNetwork((_, _, _, arrive) -> arrive.accept(MS / 10));
        taping.run(4 * SECOND);
        taping.end(ann);

        RecordingInfo info = taping.await(State.FINISHED);

        assertThat(info.file().missingFrames())
                .isPositive()
                .isEqualTo(taping.sent.size() - taping.captures(info).size());
    }

    private static void loseLastWords(Taping taping, Taping.Caster caster, List<Address> deaf) {
        deafen(taping, deaf, 200 * MS);
        taping.run(150 * MS);
        caster.talking = false;
        taping.run(50 * MS);
    }

    private static List<Address> addressesOf(Taping taping, Role role) {
        return taping.cluster.nodes(role).stream()
                .map(each -> each.node().addressOf(role))
                .toList();
    }

    private static void deafen(Taping taping, List<Address> deaf, long forNs) {
        long untilNs = taping.cluster.world().nowNs() + forNs;
        taping.cluster.world().setNetwork((_, to, _, arrive) -> {
            if (!deaf.contains(to) || taping.cluster.world().nowNs() >= untilNs) {
                arrive.accept(MS / 10);
            }
        });
    }

    @Test
    void whatIsSaidAfterTheStopIsNotMissedByARecorderThatRestartsThen() throws IOException {
        Taping taping = new Taping(22, 2);
        Taping.Caster ann = taping.open();
        taping.run(2 * SECOND);
        ann.talking = false;
        taping.run(2 * SECOND);
        taping.storage.setDown(true);
        taping.cluster.ok(new Write.StopRecording(ROOM));
        List<Long> beforeStop = List.copyOf(taping.sent);
        taping.run(3 * SECOND);
        ann.talking = true;
        taping.kill(0);
        taping.run(SECOND);
        taping.start(0);
        taping.run(3 * SECOND);
        taping.storage.setDown(false);

        RecordingInfo info = taping.await(State.FINISHED);

        assertThat(taping.captures(info)).isEqualTo(beforeStop);
        assertThat(info.file().whole()).as("%s", info.file()).isTrue();
    }

    @Test
    void removingAnAwaitedRecorderMakesTheFileFinal() {
        Taping taping = new Taping(4, 2);
        endWithOnlyCopyOnDeadRecorder(taping);

        taping.cluster.ok(new Write.RemoveNode(taping.recorders.get(1).name()));

        assertThat(taping.await(State.FINISHED).file().whole()).isFalse();
    }

    private static RecordingInfo endWithOnlyCopyOnDeadRecorder(Taping taping) {
        loseOnlyCopyAndEnd(taping);
        return taping.await(State.PROVISIONAL);
    }

    private static void loseOnlyCopyAndEnd(Taping taping) {
        Taping.Caster ann = taping.open();
        taping.run(2 * SECOND);
        taping.kill(0);
        taping.run(2 * SECOND);
        taping.start(0);
        taping.run(2 * SECOND);
        taping.kill(1);
        taping.end(ann);
    }

    @Test
    void lastWordsThatNoRecorderGotMakeTheFileNotWholeThoughNoNumberIsSkipped() throws IOException {
        Taping taping = new Taping(5, 2);
        Taping.Caster ann = taping.open();
        taping.run(3 * SECOND);
        int got = taping.sent.size();
        taping.kill(0);
        taping.kill(1);
        taping.run(SECOND);
        ann.talking = false;
        taping.start(0);
        taping.start(1);
        taping.run(3 * SECOND);
        taping.end(ann);

        RecordingInfo info = taping.await(State.FINISHED);

        assertThat(taping.captures(info)).hasSizeBetween(got - 1, got);
        assertThat(info.file().whole()).isFalse();
        assertThat(info.file().missingFrames())
                .isEqualTo(taping.sent.size() - taping.captures(info).size());
    }

    /** They get the end of Ann's turn, or with a cue the rest of it. */
    @ParameterizedTest
    @ValueSource(longs = {0, 4000})
    void recordersThatStartAfterAHandOffNameTheSpeakerBeforeIt(long cueMs) throws IOException {
        Taping taping = new Taping(26, 2);
        taping.kill(0);
        taping.kill(1);
        taping.open();
        Taping.Caster bob = taping.new Caster(ROOM, "bob");
        taping.run(2 * SECOND);
        taping.cluster.world().after(300 * MS, () -> taping.recorders.forEach(taping.cluster.fleet()::start));
        taping.cluster.ok(new Write.GrantFloor(ROOM, "bob", Write.ANY_GRANT, cueMs));
        taping.run(6 * SECOND);
        taping.end(bob);

        assertThat(taping.indexOf(taping.await(State.FINISHED)).speech())
                .extracting(RecordingIndex.Turn::speaker)
                .containsExactly("ann", "bob");
    }

    @Test
    void firstWordsThatNoRecorderGotMakeTheFileNotWhole() {
        Taping taping = new Taping(6, 2);
        taping.recorders.forEach(taping.cluster.fleet()::pause);
        Taping.Caster ann = taping.open();
        taping.cluster.world().runUntil(() -> taping.sent.size() == 100, 3 * SECOND);
        taping.recorders.forEach(taping.cluster.fleet()::resume);
        taping.run(2 * SECOND);
        taping.end(ann);

        assertThat(taping.await(State.FINISHED).file().missingFrames()).isPositive();
    }

    @Test
    void thoseOfARecordingsFirstSecondAreSentAgain() throws IOException {
        Taping taping = new Taping(6, 2);
        taping.recorders.forEach(taping.cluster.fleet()::pause);
        Taping.Caster ann = taping.open();
        taping.cluster.world().runUntil(() -> taping.sent.size() == 5, SECOND);
        taping.recorders.forEach(taping.cluster.fleet()::resume);
        taping.run(2 * SECOND);
        taping.end(ann);

        taping.assertWhole();
    }

    @Test
    void aThirdRecorderStepsInSoThatBothFirstOnesMayDie() throws IOException {
        Taping taping = new Taping(7, 3);
        Taping.Caster ann = taping.open();
        taping.run(2 * SECOND);
        for (String first : taping.newest().recorders()) {
            taping.cluster.fleet().kill(taping.cluster.node(first).node());
            taping.run(40 * SECOND);
        }
        taping.end(ann);

        assertThat(taping.assertWhole().recorders()).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMemberThatIsCutFromARecorderDoesNotRemoveIt(boolean fromItsWholeCell) {
        Taping taping = new Taping(8, 2);
        taping.open();
        Node recorder = taping.recorders.getFirst();
        SimNode member = taping.cluster.nodes(Role.REGISTRY).getLast();
        Set<String> beyond = taping.cluster.layout().nodes().stream()
                .filter(node -> fromItsWholeCell ? node.cell().equals(recorder.cell()) : node.equals(recorder))
                .map(Node::name)
                .collect(Collectors.toSet());
        taping.cluster.fleet().impose(member.node(), new Conditions(0, 0, 0, false, false, false, beyond, 0, 0));
        taping.run(8 * SECOND);
        List<Object> answers = new ArrayList<>();

        member.process()
                .post(() ->
                        member.machine(Operations.class).call("", new Write.RemoveNode(recorder.name()), answers::add));
        taping.run(5 * SECOND);

        assertThat(answers).singleElement().asString().contains("UNAVAILABLE", "may be recording");
    }

    @Test
    void aRecorderThatIsRecordingIsNotRemovedAndOneThatIsDrainedGetsNoNewRoom() {
        Taping taping = new Taping(8, 3);
        taping.open();
        String leaver = taping.newest().recorders().getFirst();

        assertThat(taping.cluster.call(new Write.RemoveNode(leaver))).asString().contains("CONFLICT", "is recording");

        taping.cluster.ok(new Write.Drain(Write.Target.NODE, leaver, 0));
        taping.run(SECOND);
        assertThat(taping.newest().recorders()).hasSize(3);
        for (int i = 0; i < 5; i++) {
            taping.cluster.ok(new Write.CreateRoom("room-" + i).withRecording(true));
            assertThat(taping.newest().recorders()).doesNotContain(leaver);
        }
    }

    @Test
    void fullDisksLoseNothingWhileTheStoreWorks() throws IOException {
        Taping taping = withLittleMemory(9);
        Taping.Caster ann = taping.open();
        for (boolean full : List.of(false, true, false, true)) {
            taping.fillDisks(full);
            taping.run(20 * SECOND);
        }
        assertThat(taping.newest().trouble()).contains("its disk fails: No space left");
        taping.end(ann);

        taping.assertWhole();
    }

    @Test
    void blocksAfterThoseThatAFullDiskToreAreReadAfterARestart() throws IOException {
        Taping taping = new Taping(10, 2);
        taping.storage.setDown(true);
        taping.kill(1);
        Taping.Caster ann = taping.open();
        for (boolean full : List.of(false, true, false)) {
            taping.fillDisks(full);
            taping.run(4 * SECOND);
        }
        taping.end(ann);
        taping.run(2 * SECOND);
        taping.kill(0);
        taping.start(0);
        taping.storage.setDown(false);

        taping.assertWhole();
    }

    @Test
    void withFullDisksAndNoStoreMemoryIsBoundedAndTheLossIsCounted() throws IOException {
        Taping taping = withLittleMemory(11);
        Taping.Caster ann = taping.open();
        taping.fillDisks(true);
        taping.storage.setDown(true);
        taping.run(30 * SECOND);
        assertThat(taping.cluster.nodes(Role.RECORDER))
                .allMatch(recorder -> recorder.counter("spool_unwritten_bytes") < 51_000);
        taping.storage.setDown(false);
        taping.run(5 * SECOND);
        taping.end(ann);

        RecordingInfo info = taping.await(State.FINISHED);

        assertThat(info.file().whole()).isFalse();
        assertThat(info.file().missingFrames())
                .isPositive()
                .isEqualTo(taping.sent.size() - taping.captures(info).size());
    }

    /** Its recorders hold ten seconds of the room in memory. */
    private static Taping withLittleMemory(long seed) {
        Taping taping = new Taping(seed, 2);
        taping.storage.setMaxUnwrittenBytes(50_000);
        for (int i = 0; i < 2; i++) {
            taping.kill(i);
            taping.start(i);
        }
        taping.run(SECOND);
        return taping;
    }

    @Test
    void framesThatWaitedOutAPauseOfBothRecordersAreKept() throws IOException {
        Taping taping = new Taping(12, 2);
        Taping.Caster ann = taping.open();
        taping.run(2 * SECOND);
        taping.recorders.forEach(taping.cluster.fleet()::pause);
        taping.run(700 * MS);
        taping.recorders.forEach(taping.cluster.fleet()::resume);
        taping.run(2 * SECOND);
        taping.end(ann);

        taping.assertWhole();
    }

    @Test
    void aLongOutageOfTheStoreMakesNoLargerPieces() {
        Taping taping = new Taping(15, 2);
        taping.open();
        taping.storage.setDown(true);
        taping.run(100 * SECOND);
        taping.storage.setDown(false);
        taping.run(5 * SECOND);

        assertThat(taping.storage.objects().values()).hasSize(6).allMatch(piece -> piece.length < 170_000);
    }

    @Test
    void clocksThatAreSetBackBeforeTheStopCostNoFrame() throws IOException {
        Taping taping = new Taping(16, 2);
        Taping.Caster ann = taping.open();
        taping.run(35 * SECOND);
        ann.talking = false;
        taping.cluster
                .layout()
                .nodes()
                .forEach(node -> taping.cluster.node(node.name()).process().stepWallClock(-30_000));
        taping.run(3 * SECOND);
        taping.cluster.ok(new Write.StopRecording(ROOM));

        assertThat(taping.captures(taping.await(State.FINISHED))).isEqualTo(taping.sent);
    }

    @Test
    void whatIsSaidWhileARoomsEndWaitsForALeaderIsInTheFile() throws IOException {
        Taping taping = new Taping(17, 2);
        taping.open();
        taping.run(2 * SECOND);
        SimCluster cluster = taping.cluster;
        cluster.fleet()
                .pause(cluster.node(cluster.ok(new Read.GetCluster()).leader()).node());
        cluster.ok(new Write.EndRoom(ROOM));

        RecordingInfo info = taping.await(State.FINISHED);

        assertThat(taping.captures(info))
                .hasSize((int) cluster.nodes(Role.RECORDER).getFirst().counter("frames_received_total:a"));
        assertThat(info.file().durationMs()).isGreaterThan(info.stoppedAtMs() - info.startedAtMs() + 100);
    }

    @Test
    void whatIsLostWhileARoomsEndWaitsForALeaderIsCounted() {
        Taping taping = new Taping(17, 2);
        taping.open();
        taping.run(2 * SECOND);
        SimCluster cluster = taping.cluster;
        cluster.fleet()
                .pause(cluster.node(cluster.ok(new Read.GetCluster()).leader()).node());
        cluster.world().after(60 * MS, () -> deafen(taping, addressesOf(taping, Role.RECORDER), 40 * MS));
        cluster.ok(new Write.EndRoom(ROOM));

        assertThat(taping.await(State.FINISHED).file().missingFrames()).isEqualTo(2);
    }

    @Test
    void twoSourcesThatEachReachOneBrokerDoNotDoubleTheFile() {
        Taping taping = new Taping(18, 2);
        SimCluster cluster = taping.cluster;
        Taping.Caster first = taping.open();
        taping.run(2 * SECOND);
        List<Node> registry = cluster.layout().nodes(Role.REGISTRY, "");
        registry.forEach(cluster.fleet()::kill); // or it would tell each broker of the other's source
        Taping.Caster second = taping.new Caster(ROOM, "ann");
        Map<Address, Address> lost = Map.of(
                first.device.address(), cluster.node("broker-b1").node().addressOf(Role.BROKER),
                second.device.address(), cluster.node("broker-a1").node().addressOf(Role.BROKER));
        cluster.world().setNetwork((from, to, _, arrive) -> {
            if (!to.equals(lost.get(from))) {
                arrive.accept(MS / 10);
            }
        });
        taping.run(10 * SECOND);
        registry.forEach(cluster.fleet()::start);
        taping.run(3 * SECOND);
        cluster.ok(new Write.EndRoom(ROOM));

        RecordingInfo info = taping.await(State.FINISHED);

        assertThat(info.file().durationMs()).isCloseTo(info.stoppedAtMs() - info.startedAtMs(), within(500L));
    }

    @Test
    void aDamagedPieceIsMadeUpForByTheOtherRecorders() throws IOException {
        Taping taping = new Taping(13, 2);
        Taping.Caster ann = taping.open();
        taping.run(35 * SECOND);
        byte[] piece = taping.storage.objects().firstEntry().getValue();
        Arrays.fill(piece, 1000, 2000, (byte) 7);
        taping.end(ann);

        taping.assertWhole();
    }

    @Test
    void aRecordingThatARestoredRegistryHasLostStillGetsItsFile() throws IOException {
        Taping taping = new Taping(14, 2);
        loseRecordingInRestore(taping);

        assertThat(taping.captures(taping.await(State.FINISHED))).isEqualTo(taping.sent);
    }

    @Slow
    @Test
    void aRecorderThatIsBackAfterItsRecordingWasForgottenCausesNoSecondFile() throws IOException {
        Taping taping = new Taping(25, 2);
        Taping.Caster ann = taping.open();
        taping.run(3 * SECOND);
        taping.kill(1);
        taping.end(ann);
        taping.assertWhole();
        for (int i = 0; i < 10_000; i++) {
            taping.cluster.ok(new Write.CreateRoom("room-" + i).withRecording(true));
            taping.cluster.ok(new Write.EndRoom("room-" + i));
            taping.run(i % 500 == 499 ? 5 * SECOND : 0);
        }
        taping.run(10 * SECOND);
        assertThat(taping.cluster.ok(new Read.ListRecordings(ROOM, 0, 1)).recordings())
                .isEmpty();

        taping.start(1);
        taping.run(10 * SECOND);

        assertThat(taping.cluster.ok(new Read.ListRecordings(ROOM, 0, 1)).recordings())
                .isEmpty();
        assertThat(taping.storage.objects().keySet())
                .filteredOn(key -> key.startsWith(ROOM) || key.startsWith(".pieces"))
                .hasSize(2);

        // The list is full, and yet a recording that a restore has lost is not taken for a forgotten one.
        taping.sent.clear();
        loseRecordingInRestore(taping);
        assertThat(taping.captures(taping.await(State.FINISHED))).isNotEmpty().isEqualTo(taping.sent);
    }

    private static void loseRecordingInRestore(Taping taping) throws IOException {
        byte[] backup = taping.backUp();
        Taping.Caster ann = taping.open();
        taping.run(3 * SECOND);
        ann.talking = false;
        taping.restore(backup);
    }

    @Slow
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void underRandomFaultsAFileIsMadeAndIsCalledWholeOnlyIfItIs(long seed) throws IOException {
        Taping taping = withLittleMemory(seed);
        Random dice = taping.cluster.world().random();
        Taping.Caster ann = taping.open();
        List<Node> bridges =
                taping.cluster.nodes(Role.BRIDGE).stream().map(SimNode::node).toList();
        int endAt = dice.nextInt(3, 20);
        for (int step = 0; step < endAt + 10; step++) {
            taping.run(dice.nextLong(600 * MS, 3 * SECOND));
            switch (step == endAt ? -1 : dice.nextInt(9)) {
                case -1 -> taping.end(ann);
                case 0, 1 -> taping.kill(dice.nextInt(2));
                case 2 -> taping.storage.setDown(dice.nextBoolean());
                case 3 -> taping.fillDisks(dice.nextBoolean());
                case 4 -> ann.talking = step < endAt && !ann.talking;
                case 5 -> taping.cluster.fleet().kill(bridges.get(dice.nextInt(bridges.size())));
                default -> taping.cluster.layout().nodes().forEach(taping.cluster.fleet()::start);
            }
        }
        taping.cluster.layout().nodes().forEach(taping.cluster.fleet()::start);
        taping.storage.setDown(false);

        RecordingInfo info = taping.await(State.FINISHED);

        List<Long> kept = taping.captures(info);
        assertThat(kept).isSorted().doesNotHaveDuplicates().isSubsetOf(taping.sent);
        assertThat(info.file().whole() ? kept : taping.sent).isEqualTo(taping.sent);
    }
}
