package com.stagecast.relay.system.recording;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.recording.Taping.ROOM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.RecordingInfo.State;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file runs from its start to its stop, with each frame at its time, whatever the clocks do. */
class RecordedTimeTest {
    private final Taping taping = new Taping(1, 2);

    @ParameterizedTest
    @CsvSource({"-2000, false", "10000, false", "-3600000, false", "-2000, true", "10000, true", "-3600000, true"})
    void aStepOfTheClocksMovesNothing(long stepMs, boolean recordersRestart) throws IOException {
        long startNs = taping.cluster.world().nowNs();
        Taping.Caster ann = taping.open();
        taping.run(3 * SECOND);
        ann.talking = false;
        taping.cluster
                .layout()
                .nodes()
                .forEach(node -> taping.cluster.node(node.name()).process().stepWallClock(stepMs));
        taping.run(3 * SECOND);
        ann.talking = true;
        for (int i = 0; i < 2; i++) {
            if (recordersRestart) {
                taping.kill(i);
                taping.start(i);
            }
            taping.run(4 * SECOND);
        }

        assertThatItStopsInTime(startNs);
    }

    @ParameterizedTest
    @CsvSource({"BRIDGE, 1000", "BRIDGE, 2200", "BRIDGE, 4000", "BROKER, 1800", "RECORDER, 4000"})
    void speechAfterAnOutageOfBothLanesIsInItsPlace(Role paused, long forMs) throws IOException {
        Taping small = new Taping(1, 2, Scale.of(2, 3, 100));
        Taping.Caster ann = small.open();
        small.run(2 * SECOND);
        small.cluster.nodes(paused).forEach(each -> small.cluster.fleet().pause(each.node()));
        small.run(forMs * SECOND / 1000);
        small.cluster.nodes(paused).forEach(each -> small.cluster.fleet().resume(each.node()));
        small.run(3 * SECOND);
        small.end(ann);

        List<Taping.Placed> frames = small.framesOf(small.await(RecordingInfo.State.FINISHED));

        assertThat(frames.stream()
                        .map(frame -> (frame.startUs() - frames.getFirst().startUs()) / 1000
                                - (frame.capturedNs() - frames.getFirst().capturedNs()) / 1_000_000)
                        .distinct())
                .allMatch(offMs -> Math.abs(offMs) < 30);
    }

    @Test
    void aCastersLinkThatGetsQuickerCutsNoHoleInItsSpeech() throws IOException {
        Taping small = new Taping(1, 2);
        Taping.Caster ann = small.open();
        long slowUntilNs = small.cluster.world().nowNs() + 4 * SECOND;
        small.cluster.world().setNetwork((from, to, _, arrive) -> {
            boolean isSlow = List.of(from, to).contains(ann.device.address());
            arrive.accept(
                    isSlow
                            ? Math.clamp(
                                    (slowUntilNs - small.cluster.world().nowNs()) / 4, SECOND / 100, SECOND * 13 / 100)
                            : 100_000);
        });
        small.run(6 * SECOND);
        small.end(ann);

        List<Taping.Placed> frames = small.framesOf(small.await(RecordingInfo.State.FINISHED));

        assertThat(frames.getLast().startUs() - frames.get(frames.size() - 200).startUs())
                .isEqualTo(199 * 20_000);
    }

    /** As an edge sends it: the five frames after the pause are dated by their timestamps, which leave it out. */
    @Test
    void anEncodersShortPauseIsWhereItWasMade() throws IOException {
        Taping small = new Taping(1, 2);
        Taping.Caster edge = small.open();
        edge.talking = false;
        small.run(SECOND);
        for (int i = 0; i < 100; i++) {
            int count = i;
            long lateNs = (i >= 50 && i < 55) ? SECOND / 4 : 0;
            byte[] packet = Arrays.copyOf(new byte[] {0x78}, 80);
            small.run(SECOND / 50 + (i == 50 ? SECOND / 4 : 0));
            edge.device.post(() ->
                    edge.machine.send(100 + count, 20_000L * count, packet, 20_000, edge.device.nowNs() - lateNs));
        }
        small.end(edge);

        List<Taping.Placed> frames = small.framesOf(small.await(RecordingInfo.State.FINISHED));

        assertThat(frames.get(50).startUs() - frames.get(49).startUs()).isBetween(260_000L, 280_000L);
        assertThat(frames.get(99).startUs() - frames.get(50).startUs()).isEqualTo(49 * 20_000);
    }

    @Test
    void aBacklogThatABackupHasAlreadySaidIsLeftOut() throws IOException {
        List<Long> kept = recordAStalledCasterBesideItsBackup(0);

        assertThat(kept).isSorted();
        assertThat(kept.getLast() - kept.get(kept.size() - 101)).isCloseTo(2 * SECOND, within(20 * MS));
    }

    /** Its frames go on looking old, as they do if a slow link has misdated them. */
    @Test
    void butNotWordsThatMayOnlyLookLikeOne() throws IOException {
        List<Long> kept = recordAStalledCasterBesideItsBackup(150 * MS);

        assertThat(IntStream.range(kept.size() - 100, kept.size()).mapToLong(i -> kept.get(i) - kept.get(i - 1)))
                .allMatch(stepNs -> stepNs < 40 * MS);
    }

    /** The caster wakes with a backlog, or with none and dates that are this much too early. */
    private List<Long> recordAStalledCasterBesideItsBackup(long misdatedNs) throws IOException {
        Taping.Caster ann = taping.open();
        taping.run(SECOND + 7 * MS);
        Taping.Caster backup = taping.new Caster(ROOM, "ann", new SpeakerOptions(0, true));
        taping.run(2 * SECOND);
        ann.talking = false;
        ann.device.pause();
        taping.run(3 * SECOND / 2);
        ann.misdatedNs = misdatedNs;
        ann.talking = true;
        ann.device.resume();
        taping.run(MS);
        for (long ageMs = misdatedNs == 0 ? 300 : 0; ageMs > 0; ageMs -= 20) {
            ann.say(ageMs * MS);
        }
        taping.run(SECOND);
        ann.talking = false;
        taping.end(backup);
        return taping.captures(taping.await(State.FINISHED));
    }

    /** So it is for a recorder that has just started on busy cores. */
    @Test
    void recordersThatAreToldTheTimeLateAsTheyBeginMoveNothing() throws IOException {
        long startNs = startWhileTheRecordersAreToldTheTimeLate();
        taping.giveFloor(ROOM, "ann");
        taping.run(4 * SECOND);

        assertThatItStopsInTime(startNs);
    }

    @Test
    void norDoTheyShortenARecordingInWhichNobodySpeaks() throws IOException {
        long startNs = startWhileTheRecordersAreToldTheTimeLate();
        taping.run(4 * SECOND);
        long stopNs = taping.cluster.world().nowNs();
        taping.cluster.ok(new Write.StopRecording(ROOM));

        RecordingInfo info = taping.await(State.FINISHED);

        assertThat(info.file().durationMs()).isCloseTo((stopNs - startNs) / MS, within(25L));
        assertThat(info.file().whole()).as("%s", taping.indexOf(info)).isTrue();
    }

    @Test
    void norDoTheyRecordPastTheStopIfTheyAreToldItLateThen() throws IOException {
        long startNs = taping.cluster.world().nowNs();
        taping.open();
        taping.run(5 * SECOND);
        tellTheRecordersTheTimeLate();

        assertThatItStopsInTime(startNs);
    }

    @Test
    void norDoTheyMoveSpeechIfTheyAreToldItLateForLonger() throws IOException {
        tellTheRecordersTheTimeLate();
        long startNs = taping.cluster.world().nowNs();
        taping.cluster.ok(new Write.CreateRoom(ROOM).withRecording(true));
        taping.run(5 * SECOND);
        taping.cluster.world().setNetwork((_, _, _, arrive) -> arrive.accept(MS / 10));
        taping.run(2 * SECOND);
        taping.giveFloor(ROOM, "ann");
        taping.run(4 * SECOND);

        assertThatItStopsInTime(startNs);
    }

    private void tellTheRecordersTheTimeLate() {
        List<Address> recorders = taping.recorders.stream()
                .map(each -> each.addressOf(Role.RECORDER))
                .toList();
        taping.cluster
                .world()
                .setNetwork((_, to, _, arrive) -> arrive.accept(recorders.contains(to) ? 100 * MS : MS / 10));
        taping.run(2 * SECOND);
    }

    private long startWhileTheRecordersAreToldTheTimeLate() {
        tellTheRecordersTheTimeLate();
        long startNs = taping.cluster.world().nowNs();
        taping.cluster.ok(new Write.CreateRoom(ROOM).withRecording(true));
        taping.run(SECOND / 2);
        taping.cluster.world().setNetwork((_, _, _, arrive) -> arrive.accept(MS / 10));
        taping.run(SECOND);
        return startNs;
    }

    @Test
    void aStepBackWhileNoRecorderRunsCostsNoFrame() throws IOException {
        Taping.Caster ann = taping.open();
        taping.run(10 * SECOND);

        assertThatAStepBackCostsNoFrame(ann, 15_000, List.of());
    }

    @Test
    void norWhileTheRegistryIsBusy() throws IOException {
        Taping.Caster ann = taping.open();
        for (int i = 0; i < 2000; i++) {
            taping.cluster.call("busy-" + i, new Write.CreateRoom("room-" + i), _ -> {});
            taping.run(5 * MS);
        }

        assertThatAStepBackCostsNoFrame(ann, 15_000, List.of());
    }

    @Test
    void norIfTheRegistryWasCutOffUntilThen() throws IOException {
        Taping.Caster ann = taping.open();
        List<Node> registry = taping.cluster.layout().nodes(Role.REGISTRY, "");
        taping.run(4 * SECOND);
        cutOff(registry);
        taping.run(6 * SECOND);

        assertThatAStepBackCostsNoFrame(ann, 12_000, registry);
    }

    private void assertThatAStepBackCostsNoFrame(Taping.Caster ann, long backMs, List<Node> cutOff) throws IOException {
        ann.talking = false;
        taping.run(SECOND);
        taping.recorders.forEach(taping.cluster.fleet()::kill);
        heal(cutOff);
        taping.cluster.layout().nodes().stream()
                .filter(node -> !node.has(Role.RECORDER))
                .forEach(node -> taping.cluster.node(node.name()).process().stepWallClock(-backMs));
        taping.run(3 * SECOND);
        taping.recorders.forEach(taping.cluster.fleet()::start);
        taping.run(3 * SECOND);
        taping.cluster.ok(new Write.StopRecording(ROOM));

        assertThat(taping.captures(taping.await(State.FINISHED)))
                .as("frames in the file")
                .isEqualTo(taping.sent);
    }

    @Test
    void recordersThatHearOfTheStopLateAndAreKilledAtOnceKeepNothingFromAfterIt() throws IOException {
        taping.open();
        taping.run(4 * SECOND);
        cutOff(taping.recorders);
        taping.run(SECOND);
        long stopNs = taping.cluster.world().nowNs();
        taping.cluster.ok(new Write.StopRecording(ROOM));
        taping.run(8 * SECOND);
        heal(taping.recorders);
        taping.run(1300 * MS);
        taping.recorders.forEach(taping.cluster.fleet()::kill);
        taping.recorders.forEach(taping.cluster.fleet()::start);

        assertThat(taping.captures(taping.await(State.FINISHED)).getLast()).isBetween(stopNs - 1100 * MS, stopNs);
    }

    /** What waits for it in its socket makes a recorder that wakes look in touch. */
    @ParameterizedTest
    @ValueSource(longs = {20, 300, 1300})
    void norDoThoseThatWerePausedAcrossIt(long awakeMs) throws IOException {
        taping.open();
        taping.run(4 * SECOND);
        taping.recorders.forEach(taping.cluster.fleet()::pause);
        taping.run(SECOND);
        long stopNs = taping.cluster.world().nowNs();
        taping.cluster.ok(new Write.StopRecording(ROOM));
        taping.run(8 * SECOND);
        taping.recorders.forEach(taping.cluster.fleet()::resume);
        taping.run(awakeMs * MS);
        taping.recorders.forEach(taping.cluster.fleet()::kill);
        taping.recorders.forEach(taping.cluster.fleet()::start);

        assertThat(taping.captures(taping.await(State.FINISHED)).getLast()).isBetween(stopNs - 1100 * MS, stopNs);
    }

    @Test
    void aStopThatCannotReachTheBrokersIsNotAnsweredAndARepeatOfItIs() throws IOException {
        taping.open();
        taping.run(4 * SECOND);
        List<Node> registry = taping.cluster.layout().nodes(Role.REGISTRY, "");
        List<Object> answers = new ArrayList<>();
        taping.cluster.call("stop", new Write.StopRecording(ROOM), answers::add);
        cutOff(registry);
        taping.run(9 * SECOND);
        assertThat(answers).noneMatch(Answer.Ok.class::isInstance);

        heal(registry);
        long healedNs = taping.cluster.world().nowNs();
        taping.cluster.ok(new Write.StopRecording(ROOM));
        long answeredNs = taping.cluster.world().nowNs();

        assertThat(taping.captures(taping.await(State.FINISHED)).getLast()).isBetween(healedNs - 25 * MS, answeredNs);
    }

    private void cutOff(List<Node> some) {
        Set<String> others = taping.cluster.layout().nodes().stream()
                .filter(node -> !some.contains(node))
                .map(Node::name)
                .collect(Collectors.toSet());
        some.forEach(node ->
                taping.cluster.fleet().impose(node, new Conditions(0, 0, 0, false, false, false, others, 0, 0)));
    }

    private void heal(List<Node> some) {
        some.forEach(node -> taping.cluster.fleet().impose(node, Conditions.NONE));
    }

    @ParameterizedTest
    @CsvSource({"0, 13", "1, 13", "0, 8", "1, 8"})
    void aRecorderWhoseMachineIsSuspendedForTenSecondsMovesNothing(int sleeper, int stopAfterS) throws IOException {
        long startNs = taping.cluster.world().nowNs();
        taping.open();
        taping.run(15 * SECOND);
        Node node = taping.recorders.get(sleeper);
        long wakesAtNs = taping.cluster.world().nowNs() + 10 * SECOND;
        taping.cluster.world().setNetwork((_, to, _, arrive) -> {
            if (!to.equals(node.addressOf(Role.RECORDER))
                    || taping.cluster.world().nowNs() >= wakesAtNs) {
                arrive.accept(MS / 10);
            }
        });
        taping.cluster.node(node.name()).process().sleep(10 * SECOND);
        taping.run(stopAfterS * SECOND);

        assertThatItStopsInTime(startNs);
    }

    @Test
    void aRecorderBehindASlowLossyLinkMovesNothing() throws IOException {
        long startNs = taping.cluster.world().nowNs();
        taping.open();
        taping.run(25 * SECOND);
        for (Node slow : taping.recorders) {
            taping.cluster.world().setNetwork((_, to, _, arrive) -> {
                if (!to.equals(slow.addressOf(Role.RECORDER))) {
                    arrive.accept(MS / 10);
                } else if (taping.cluster.world().random().nextInt(10) > 0) {
                    arrive.accept(550 * MS);
                }
            });
            taping.run(12 * SECOND);
            taping.cluster.world().setNetwork((_, _, _, arrive) -> arrive.accept(MS / 10));
            taping.run(5 * SECOND);
        }

        assertThatItStopsInTime(startNs);
    }

    @Test
    void aBrokerThatIsCutOffAtTheStopLeavesTheFileWholeWithNothingFromAfterTheAnswer() throws IOException {
        Address ann = taping.open().device.address();
        taping.run(3 * SECOND);
        Address apart = taping.cluster.node("broker-a1").node().addressOf(Role.BROKER);
        long calledNs = taping.cluster.world().nowNs();
        taping.cluster.world().setNetwork((from, to, _, arrive) -> {
            boolean isCut =
                    List.of(from, to).contains(apart) && !List.of(from, to).contains(ann);
            if (!isCut || taping.cluster.world().nowNs() >= calledNs + 400 * MS) {
                arrive.accept(MS / 10);
            }
        });

        taping.cluster.ok(new Write.StopRecording(ROOM));
        long answeredNs = taping.cluster.world().nowNs();

        RecordingInfo info = taping.await(State.FINISHED);
        assertThat(taping.captures(info).getLast()).isBetween(calledNs + 380 * MS, answeredNs);
        assertThat(info.file().whole()).as("%s", taping.indexOf(info)).isTrue();
    }

    @Test
    void whatASlowLaneBringsFromBeforeTheStartIsLeftOut() throws IOException {
        taping.open();
        taping.run(2 * SECOND);
        List<Address> slow = taping.cluster.nodes(Role.BRIDGE).stream()
                .filter(each -> each.node().lane() == Lane.A)
                .map(each -> each.node().addressOf(Role.BRIDGE))
                .toList();
        List<Address> recorders = taping.recorders.stream()
                .map(each -> each.addressOf(Role.RECORDER))
                .toList();
        taping.cluster
                .world()
                .setNetwork((from, to, _, arrive) ->
                        arrive.accept(slow.contains(from) && recorders.contains(to) ? 900 * MS : MS / 10));
        taping.run(2 * SECOND);
        taping.cluster.ok(new Write.StopRecording(ROOM));
        taping.run(SECOND);
        long startNs = taping.cluster.world().nowNs();
        taping.cluster.ok(new Write.StartRecording(ROOM));
        taping.run(3 * SECOND);
        taping.cluster.ok(new Write.StopRecording(ROOM));

        assertThat(taping.captures(taping.await(State.FINISHED)).getFirst()).isCloseTo(startNs, within(25 * MS));
    }

    private void assertThatItStopsInTime(long startNs) throws IOException {
        long stopNs = taping.cluster.world().nowNs();
        taping.cluster.ok(new Write.StopRecording(ROOM));

        RecordingInfo info = taping.await(State.FINISHED);

        assertThat(taping.captures(info).getLast()).as("the last frame").isCloseTo(stopNs, within(25 * MS));
        assertThat(taping.framesOf(info).stream()
                        .mapToLong(frame -> Math.abs(startNs + 1000 * frame.startUs() - frame.capturedNs()))
                        .max()
                        .orElseThrow())
                .as("the furthest that a frame is from its place")
                .isLessThan(25 * MS);
        assertThat(info.file().durationMs()).isCloseTo((stopNs - startNs) / MS, within(25L));
        assertThat(info.file().whole()).as("%s", taping.indexOf(info)).isTrue();
    }
}
