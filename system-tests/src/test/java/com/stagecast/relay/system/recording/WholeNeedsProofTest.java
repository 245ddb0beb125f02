package com.stagecast.relay.system.recording;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.recording.Taping.ROOM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.RecordingInfo.State;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file is called whole only if listeners can have heard nothing that it lacks. */
class WholeNeedsProofTest {
    private final Taping taping = new Taping(1, 2, Scale.of(3, 2, 100));

    @ParameterizedTest
    @ValueSource(longs = {600, 10_000})
    void aTurnThatOnlyTheLaneWhichTheRecordersLackHasCarriedIsCounted(long turnMs) throws IOException {
        RecordingInfo info = recordATurnWithoutLaneA(turnMs, true);

        assertThat(taping.captures(info)).hasSizeLessThan(taping.sent.size());
        assertThat(info.file().whole()).isFalse();
        assertThat(info.file().missingFrames())
                .isEqualTo(taping.sent.size() - taping.captures(info).size());
    }

    @Test
    void oneLaneIsEnoughWhileItsBrokerHearsEachHolder() throws IOException {
        recordATurnWithoutLaneA(3000, false);

        taping.assertWhole();
    }

    private RecordingInfo recordATurnWithoutLaneA(long turnMs, boolean reachesOnlyA) {
        Taping.Caster ann = taping.open();
        Taping.Caster bo = taping.new Caster(ROOM, "bo");
        Address brokerB = taping.cluster.node("broker-b1").node().addressOf(Role.BROKER);
        cut((from, to) -> (isRecorder(to) && addressesOf(Role.BRIDGE, Lane.A).contains(from))
                || (reachesOnlyA && from.equals(bo.device.address()) && to.equals(brokerB)));
        taping.run(4 * SECOND);
        ann.talking = false;
        taping.cluster.ok(new Write.GrantFloor(ROOM, "bo"));
        taping.run(turnMs * MS);
        bo.talking = false;
        taping.cluster.ok(new Write.GrantFloor(ROOM, "ann"));
        ann.talking = true;
        taping.run(3 * SECOND);
        taping.end(ann);
        return taping.await(State.FINISHED);
    }

    @ParameterizedTest
    @ValueSource(longs = {100, 1500})
    void lastWordsThatOnlyACutOffBrokerHasCarriedAreCounted(long grantAfterMs) throws IOException {
        Taping.Caster ann = taping.open();
        Taping.Caster bo = taping.new Caster(ROOM, "bo");
        taping.run(4 * SECOND);
        int saidBefore = taping.sent.size();
        List<Address> apart = List.of(
                ann.device.address(), taping.cluster.node("broker-a1").node().addressOf(Role.BROKER));
        cut((from, to) -> apart.contains(from) != apart.contains(to));
        taping.run(grantAfterMs * MS);
        taping.cluster.ok(new Write.GrantFloor(ROOM, "bo"));
        taping.run(5 * SECOND);
        cut((_, _) -> false);
        taping.run(5 * SECOND);
        taping.end(bo);

        assertThat(taping.await(State.FINISHED).file().missingFrames())
                .isGreaterThanOrEqualTo(taping.cluster.node("broker-a1").counter("frames_admitted_total") - saidBefore)
                .isGreaterThan(25);
    }

    enum TakeStart {
        REACHES_BOTH_BROKERS,
        REACHES_ONE,
        WAS_FIRST_SENT_WITH_AN_OLD_DATE
    }

    /** An RTP encoder does that after a pause. */
    @ParameterizedTest
    @EnumSource
    void lastWordsAreCountedThoughTheNextTakeGoesOnWithTheNextNumber(TakeStart start) throws IOException {
        Taping.Caster ann = taping.open();
        Address brokerB = taping.cluster.node("broker-b1").node().addressOf(Role.BROKER);
        taping.run(4 * SECOND);
        cut((_, to) -> isRecorder(to));
        taping.run(SECOND);
        ann.talking = false;
        taping.run(SECOND);
        cut((_, _) -> false);
        taping.run(2 * SECOND);
        cut((from, to) -> start == TakeStart.REACHES_ONE && from.equals(ann.device.address()) && to.equals(brokerB));
        if (start == TakeStart.WAS_FIRST_SENT_WITH_AN_OLD_DATE) {
            byte[] opus = {(byte) 0xf8, 1, 2, 3};
            List<Frame> stale = new ArrayList<>();
            ann.device.post(() -> stale.add(ann.machine.send(opus, 20_000, ann.device.nowNs() - 3 * SECOND)));
            taping.run(300 * MS);
            ann.device.post(() -> {
                Frame same = stale.getFirst();
                ann.machine.startTake();
                ann.machine.send(
                        same.sequence() - ann.machine.base(), same.mediaUs(), opus, 20_000, ann.device.nowNs());
            });
        } else {
            ann.device.post(ann.machine::startTake);
        }
        ann.talking = true;
        taping.run(600 * MS);
        cut((_, _) -> false);
        taping.run(2 * SECOND);
        taping.end(ann);

        RecordingInfo info = taping.await(State.FINISHED);

        assertThat(info.file().missingFrames())
                .isEqualTo(taping.sent.size() - taping.captures(info).size())
                .isGreaterThan(25);
    }

    /** The first device is aired in one lane until it learns of the second, which listeners hear at once. */
    @ParameterizedTest
    @ValueSource(longs = {0, 7, 50, 90})
    void aSecondDevicesFirstWordsAreKeptThoughTheFirstTalksOn(long laterMs) throws IOException {
        Taping.Caster ann = taping.open();
        Set<Long> heard = listen();
        taping.run(4 * SECOND + laterMs * MS + MS);
        Taping.Caster again = taping.new Caster(ROOM, "ann");
        Address brokerB = taping.cluster.node("broker-b1").node().addressOf(Role.BROKER);
        cut((from, to) -> from.equals(again.device.address()) && to.equals(brokerB));
        taping.run(4 * SECOND);
        ann.talking = false;
        taping.end(again);

        assertThat(taping.captures(taping.await(State.FINISHED))).containsAll(heard);
    }

    enum Bridge {
        ANSWERS,
        RESTARTS,
        STAYS_DOWN
    }

    /** Only the third cell's bridge knows. If it cannot count the frames, their time is unwatched. */
    @ParameterizedTest
    @EnumSource
    void wordsThatOneCellHeardFromACutOffBrokerAreReported(Bridge fate) throws IOException {
        SimCluster cluster = taping.cluster;
        Taping.Caster ann = taping.open();
        Set<Long> heard = listen();
        taping.run(3 * SECOND);
        ann.talking = false;
        taping.run(2 * SECOND);
        Node broker = cluster.node("broker-a1").node();
        Node bridge = cluster.node("cell-3-bridge-a1").node();
        List<Address> apart = List.of(ann.device.address(), broker.addressOf(Role.BROKER));
        Address between = bridge.addressOf(Role.BRIDGE);
        cut((from, to) -> apart.contains(from) != apart.contains(to) && !from.equals(between) && !to.equals(between));
        ann.talking = true;
        taping.run(500 * MS);
        ann.device.kill();
        cluster.fleet().kill(broker);
        if (fate != Bridge.ANSWERS) {
            cluster.fleet().kill(bridge);
        }
        if (fate == Bridge.RESTARTS) {
            cluster.fleet().start(bridge);
        }
        taping.run(6 * SECOND);
        cluster.ok(new Write.EndRoom(ROOM));

        RecordingInfo info = taping.await(State.FINISHED);

        taping.captures(info).forEach(heard::remove);
        assertThat(heard).as("what the file lacks").hasSizeGreaterThan(20);
        if (fate == Bridge.ANSWERS) {
            assertThat(info.file().missingFrames()).isEqualTo(heard.size());
        } else {
            assertThat(info.file().unwatchedMs()).isGreaterThan(400);
        }
    }

    /** Seats a listener in the third cell, and gathers the capture times of what it hears. */
    private Set<Long> listen() {
        Set<Long> heard = new HashSet<>();
        ListenerEvents events = new ListenerEvents() {
            @Override
            public void onFrame(Frame frame) {
                heard.add(ByteBuffer.wrap(frame.payload()).getLong(1));
            }
        };
        SimProcess phone = taping.cluster.client();
        String token = taping.cluster.token("fan", ROOM, Claims.Access.LISTENER);
        phone.run(new ListenerMachine(
                phone, taping.cluster.relay(), token, new ListenerOptions("cell-3", new byte[0]), events));
        return heard;
    }

    @Test
    void lastWordsThatOnlyTheLaneWhichTheRecordersLackHasCarriedAreCounted() throws IOException {
        Taping.Caster ann = taping.open();
        Address brokerB = taping.cluster.node("broker-b1").node().addressOf(Role.BROKER);
        List<Address> bridges = addressesOf(Role.BRIDGE, Lane.A);
        BiPredicate<Address, Address> laneA = (from, to) -> isRecorder(to) && bridges.contains(from);
        cut(laneA);
        taping.run(3 * SECOND);
        cut(laneA.or((from, to) -> from.equals(ann.device.address()) && to.equals(brokerB)));
        taping.run(100 * MS);
        ann.talking = false;
        taping.run(60 * MS);
        cut(laneA);
        taping.run(3 * SECOND);
        taping.end(ann);

        RecordingInfo info = taping.await(State.FINISHED);

        assertThat(info.file().missingFrames())
                .isPositive()
                .isEqualTo(taping.sent.size() - taping.captures(info).size());
    }

    /** Ann hears of neither change, so a broker that is cut off from all but her airs her until its lease ends. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatACutOffBrokerAirsAfterATurnHasEndedIsInTheFile(boolean roomEnds) throws IOException {
        Address ann = taping.open().device.address();
        taping.run(3 * SECOND);
        SimNode broker = taping.cluster.node("broker-a1");
        Address apart = broker.node().addressOf(Role.BROKER);
        cut((from, to) -> to.equals(ann) || from.equals(apart) || (to.equals(apart) && !from.equals(ann)));
        if (!roomEnds) {
            taping.cluster.ok(new Write.RevokeFloor(ROOM));
            taping.run(3 * SECOND);
        }
        taping.cluster.ok(new Write.EndRoom(ROOM));

        RecordingInfo info = taping.await(State.FINISHED);

        int aired = (int) broker.counter("frames_admitted_total");
        assertThat(taping.captures(info))
                .containsSequence(taping.sent.subList(0, aired))
                .hasSizeLessThan(aired + 15);
        assertThat(info.file().missingFrames()).isZero();
    }

    @Test
    void whatBothBrokersRefuseAfterARevocationIsNotInTheFile() throws IOException {
        Address ann = taping.open().device.address();
        taping.run(3 * SECOND);
        cut((_, to) -> to.equals(ann));
        int said = taping.sent.size();
        taping.cluster.ok(new Write.RevokeFloor(ROOM));
        taping.run(3 * SECOND);
        taping.cluster.ok(new Write.EndRoom(ROOM));

        assertThat(taping.captures(taping.await(State.FINISHED))).hasSizeBetween(said, said + 1);
    }

    @Test
    void aSecondSourceThatReachedOneBrokerAndDiedKeepsTheFirstOutOnlyBriefly() throws IOException {
        taping.cluster.ok(new Write.CreateRoom(ROOM).withRecording(true));
        taping.cluster.ok(new Write.GrantFloor(ROOM, "ann"));
        Taping.Caster first = taping.new Caster(ROOM, "ann", new SpeakerOptions(1, true));
        taping.run(2 * SECOND);
        List<Node> registry = taping.cluster.layout().nodes(Role.REGISTRY, "");
        registry.forEach(taping.cluster.fleet()::kill); // or it would tell each broker of the other's source
        Taping.Caster second = taping.new Caster(ROOM, "ann", new SpeakerOptions(2, true));
        Address brokerA = taping.cluster.node("broker-a1").node().addressOf(Role.BROKER);
        Address brokerB = taping.cluster.node("broker-b1").node().addressOf(Role.BROKER);
        Map<Address, Address> lost = Map.of(first.device.address(), brokerB, second.device.address(), brokerA);
        cut((from, to) -> to.equals(lost.get(from)));
        taping.run(5 * SECOND);
        second.talking = false;
        second.device.kill();
        taping.run(SECOND / 2);
        taping.sent.clear();
        taping.run(3 * SECOND);
        first.talking = false;
        registry.forEach(taping.cluster.fleet()::start);
        taping.run(3 * SECOND);
        taping.end(first);

        RecordingInfo info = taping.await(State.FINISHED);

        assertThat(taping.sent).isNotEmpty().isSubsetOf(taping.captures(info));
        assertThat(info.file().whole()).isFalse();
    }

    @Test
    void framesThatAnEdgeDropsAsTooOldAreCounted() {
        Taping.Caster ann = taping.open();
        taping.run(2 * SECOND);
        ann.isStalled = true;
        taping.run(800 * MS);
        ann.isStalled = false;
        taping.run(SECOND);
        taping.end(ann);

        assertThat(taping.await(State.FINISHED).file().missingFrames()).isEqualTo(40);
    }

    @Test
    void whatIsLostAroundAHandOffThatNoRecorderSawIsEstimatedByItsTime() throws IOException {
        taping.open();
        Taping.Caster bo = taping.new Caster(ROOM, "bo");
        taping.run(3 * SECOND);
        taping.recorders.forEach(taping.cluster.fleet()::kill);
        taping.run(SECOND);
        taping.cluster.ok(new Write.GrantFloor(ROOM, "bo"));
        taping.run(3 * SECOND);
        taping.recorders.forEach(taping.cluster.fleet()::start);
        taping.run(3 * SECOND);
        taping.end(bo);

        RecordingInfo info = taping.await(State.FINISHED);

        assertThat(info.file().missingFrames())
                .isCloseTo(taping.sent.size() - taping.captures(info).size(), within(25L));
    }

    @Test
    void theTimeThatTheHolderWasAwayIsNotCountedWithItsLostFirstWords() throws IOException {
        Taping.Caster back = leaveAndComeBack();
        cut((from, _) -> from.equals(back.device.address()));
        taping.run(600 * MS);
        cut((_, _) -> false);

        assertThatTheLossIsCounted(back);
    }

    @Test
    void aReturningHoldersFirstWordsAreCountedIfItDropsThemItself() throws IOException {
        Taping.Caster back = leaveAndComeBack();
        back.isStalled = true;
        taping.run(600 * MS);
        back.isStalled = false;

        assertThatTheLossIsCounted(back);
    }

    private Taping.Caster leaveAndComeBack() {
        Taping.Caster ann = taping.open();
        taping.run(2 * SECOND);
        ann.talking = false;
        taping.run(SECOND);
        ann.device.kill();
        taping.run(25 * SECOND);
        Taping.Caster back = taping.new Caster(ROOM, "ann");
        back.talking = false;
        taping.run(2 * SECOND);
        back.talking = true;
        return back;
    }

    private void assertThatTheLossIsCounted(Taping.Caster caster) throws IOException {
        taping.run(2 * SECOND);
        taping.end(caster);
        RecordingInfo info = taping.await(State.FINISHED);

        assertThat(info.file().whole()).isFalse();
        assertThat(info.file().missingFrames())
                .as("missing frames")
                .isEqualTo(taping.sent.size() - taping.captures(info).size());
    }

    private void cut(BiPredicate<Address, Address> isLost) {
        taping.cluster.world().setNetwork((from, to, _, arrive) -> {
            if (!isLost.test(from, to)) {
                arrive.accept(MS / 10);
            }
        });
    }

    private boolean isRecorder(Address address) {
        return taping.recorders.stream()
                .anyMatch(node -> node.addressOf(Role.RECORDER).equals(address));
    }

    private List<Address> addressesOf(Role role, Lane lane) {
        return taping.cluster.nodes(role).stream()
                .filter(each -> each.node().lane() == lane)
                .map(each -> each.node().addressOf(role))
                .toList();
    }
}
