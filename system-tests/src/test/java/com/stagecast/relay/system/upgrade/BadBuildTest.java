package com.stagecast.relay.system.upgrade;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.judge.Voices;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.drill.rig.Readiness;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.GuestBuild;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimStorage;
import com.stagecast.relay.drill.rig.sim.seam.Build;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import com.stagecast.relay.system.hostile.Mutator;
import com.stagecast.relay.system.upgrade.BadBuild.Flaw;
import com.stagecast.relay.testing.Slow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A bad build is rolled into one of four cells, stays for a while, and is rolled out again. Meanwhile the floor of a recorded room keeps
 * changing hands. {@code -Dfuzz.times=N} tries N seeds.
 */
@Slow
class BadBuildTest {
    private static final String BAD_CELL = "cell-1";
    private static final List<String> GOOD_CELLS = List.of("cell-2", "cell-3", "cell-4");
    private static final String ROOM = "final";
    private static final List<String> SPEAKERS = List.of("ann", "bob");
    private static final int FRAME_US = 20_000;
    private static final byte OPUS_OF_20_MS = (byte) 0xf8;

    private final SimStorage storage = new SimStorage();
    private final List<Fan> fans = new ArrayList<>();
    private SimCluster cluster;
    private World world;
    private Voices judge;
    private int turns;

    static Stream<Arguments> flaws() {
        return IntStream.rangeClosed(1, Mutator.rounds(1))
                .boxed()
                .flatMap(seed -> Stream.of(Flaw.values()).map(flaw -> Arguments.of(flaw, seed)));
    }

    @ParameterizedTest
    @MethodSource("flaws")
    void theOtherCellsKeepEveryPromise(Flaw flaw, long seed) {
        openShow(seed);
        List<Fan> bystanders =
                fans.stream().filter(fan -> !fan.cell().equals(BAD_CELL)).toList();
        assertThat(bystanders.stream().map(Fan::cell)).containsAll(GOOD_CELLS);
        assertThat(bystanders).hasSizeLessThan(fans.size());
        bystanders.forEach(Fan::beJudged);
        ClusterInfo before = cluster.ok(new Read.GetCluster());
        BadBuild bad = new BadBuild(flaw);

        roll(bad);
        for (int i = 0; i < 6; i++) {
            if (flaw == Flaw.CRASHES) {
                restart(badNodes(), bad);
            }
            goOn();
            joins("side-" + i, GOOD_CELLS);
            assertThat(cluster.ok(new Read.GetCluster()).cells())
                    .filteredOn(cell -> GOOD_CELLS.contains(cell.name()))
                    .allMatch(cell -> cell.health() == ClusterInfo.Health.UP);
        }
        roll(new GuestBuild());
        for (int i = 0; i < 4; i++) {
            goOn();
        }

        assertThat(bad.lies() > 1000).isEqualTo(flaw != Flaw.CRASHES && flaw != Flaw.HANGS);
        assertThat(judge.takeViolations()).isEmpty();
        assertThat(bystanders).allSatisfy(fan -> {
            assertThat(fan.longestSilenceNs).isLessThan(500 * MS);
            assertThat(fan.seats).isOne();
        });
        ClusterInfo after = cluster.ok(new Read.GetCluster());
        assertThat(brokersOf(after)).startsWith(brokersOf(before).toArray(String[]::new));
        assertThat(Readiness.awaited(after)).isEmpty();
        assertThat(fans).allMatch(fan -> world.nowNs() - fan.heardNs < 500 * MS, "hear again");
        assertTheRecordingIsWhole();
        joins("encore", List.of(BAD_CELL));
    }

    private void openShow(long seed) {
        cluster = SimCluster.start(Scale.of(1 + GOOD_CELLS.size(), 2, 50), seed);
        world = cluster.world();
        judge = new Voices(world::nowNs);
        addRecorder("cell-2");
        addRecorder("cell-3");
        world.runFor(2 * SECOND);
        cluster.ok(new Write.CreateRoom(ROOM).withRecording(true));
        SPEAKERS.forEach(this::speak);
        while (fans.size() < 12) {
            fans.add(new Fan(
                    ROOM, cluster.relay(), ListenerOptions.DEFAULT.preferring(Layout.cellName(fans.size() % 4))));
        }
        goOn();
        addRecorder(BAD_CELL);
        goOn();
        look();
    }

    private void addRecorder(String cell) {
        Node recorder = cluster.layout().addRecorder(cell);
        cluster.node(recorder.name()).setStorage(storage);
        cluster.ok(new Write.PutNode(recorder));
        cluster.fleet().start(recorder);
    }

    /** Each talks on whether or not it has the floor. */
    private void speak(String name) {
        SimProcess studio = cluster.client();
        String token = cluster.token(name, ROOM, Claims.Access.SPEAKER);
        talk(
                name,
                studio,
                studio.run(new SpeakerMachine(
                        studio, cluster.relay(), token, SpeakerOptions.DEFAULT, new SpeakerEvents() {})));
        judge.onTalking(name, true);
    }

    private void talk(String name, SimProcess studio, SpeakerMachine speaker) {
        byte[] packet = ByteBuffer.allocate(40)
                .put(OPUS_OF_20_MS)
                .put((byte) SPEAKERS.indexOf(name))
                .putLong(world.nowNs())
                .array();
        studio.post(() -> speaker.send(packet, FRAME_US, studio.nowNs()));
        world.after(FRAME_US * 1000L, () -> talk(name, studio, speaker));
    }

    private void look() {
        judge.look();
        world.after(FRAME_US * 1000L, this::look);
    }

    private void roll(Build build) {
        for (String host : badNodes().stream().map(Node::machine).distinct().toList()) {
            restart(
                    badNodes().stream()
                            .filter(node -> node.machine().equals(host))
                            .toList(),
                    build);
            goOn();
        }
    }

    private List<Node> badNodes() {
        return cluster.layout().nodes().stream()
                .filter(node -> node.cell().equals(BAD_CELL))
                .toList();
    }

    private void restart(List<Node> nodes, Build build) {
        nodes.forEach(cluster.fleet()::kill);
        world.runFor(200 * MS);
        for (Node node : nodes) {
            cluster.node(node.name()).setBuild(build);
            cluster.fleet().start(node);
        }
    }

    /** Hands the floor over, which must take one call. */
    private void goOn() {
        String next = SPEAKERS.get(turns++ % SPEAKERS.size());
        long askedNs = world.nowNs();
        judge.onCall(List.of(), next, true);
        assertThat(cluster.call(new Write.GrantFloor(ROOM, next))).isInstanceOf(Answer.Ok.class);
        assertThat(world.nowNs() - askedNs).as("a hand-off's time").isLessThan(SECOND);
        judge.onAnswer(List.of(), next);
        world.runFor(2 * SECOND);
        assertThat(cluster.ok(new Read.ListRecordings("", 0, 10)).recordings()).hasSize(1);
        assertThat(cluster.ok(new Read.GetRoom(ROOM)).floor().speaker()).isEqualTo(next);
    }

    private void joins(String room, List<String> cells) {
        cluster.ok(new Write.CreateRoom(room));
        cluster.ok(new Write.AssignCells(room, cells));
        Fan fan = new Fan(
                room,
                new Relay(
                        cells.stream()
                                .flatMap(cell -> cluster.layout().nodes(Role.VOICE, cell).stream())
                                .map(node -> node.addressOf(Role.VOICE))
                                .toList(),
                        cluster.relay().trust()),
                ListenerOptions.DEFAULT);
        assertThat(world.runUntil(() -> fan.seats > 0, SECOND))
                .as("seated in %s", room)
                .isTrue();
    }

    private void assertTheRecordingIsWhole() {
        cluster.ok(new Write.StopRecording(ROOM));
        RecordingInfo recording;
        long untilNs = world.nowNs() + 20 * SECOND;
        do {
            world.runFor(SECOND);
            recording =
                    cluster.ok(new Read.ListRecordings(ROOM, 0, 1)).recordings().getFirst();
        } while (recording.state() != RecordingInfo.State.FINISHED && world.nowNs() < untilNs);
        assertThat(recording.state()).isEqualTo(RecordingInfo.State.FINISHED);
        assertThat(recording.file().whole()).as("whole").isTrue();
    }

    private static List<String> brokersOf(ClusterInfo cluster) {
        return cluster.slots().stream().map(ClusterInfo.SlotInfo::broker).toList();
    }

    private final class Fan implements ListenerEvents {
        private final ListenerMachine machine;
        private Voices.Ear ear;
        private long heardNs;
        private long longestSilenceNs;
        private int seats;

        Fan(String room, Relay relay, ListenerOptions options) {
            SimProcess phone = cluster.client();
            String token = cluster.token("fan-" + fans.size(), room, Claims.Access.LISTENER);
            machine = phone.run(new ListenerMachine(phone, relay, token, options, this));
        }

        String cell() {
            return machine.seating().cell();
        }

        void beJudged() {
            ear = judge.newEar();
        }

        @Override
        public void onSeated(Seating seating) {
            seats++;
        }

        @Override
        public void onFrame(Frame frame) {
            if (ear != null) {
                ByteBuffer packet = ByteBuffer.wrap(frame.payload());
                ear.onLoneFrame(SPEAKERS.get(packet.get(1)), packet.getLong(2));
                longestSilenceNs = Math.max(longestSilenceNs, world.nowNs() - heardNs);
            }
            heardNs = world.nowNs();
        }
    }
}
