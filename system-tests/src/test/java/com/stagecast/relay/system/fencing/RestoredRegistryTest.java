package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.fencing.Stage.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.FirstCatalog;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.Slow;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every disk of the registry is lost while Ann talks, and a backup is restored. The floor then goes to Dan. */
class RestoredRegistryTest {
    private Stage stage;
    private long grantedNs = Long.MAX_VALUE;
    private int writes;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("restore.seeds", 16));
    }

    /** Ann is cut off with some of the brokers and cells, which may go on carrying her for as long as the cut lasts. */
    @Slow
    @ParameterizedTest
    @MethodSource("seeds")
    void neverPlaysTwoHoldersWhateverIsCutOff(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        List<String> cells = IntStream.range(0, random.nextInt(1, 5))
                .mapToObj(Layout::cellName)
                .toList();
        stage = new Stage(cells.size(), seed);
        byte[] backup = random.nextBoolean() ? backUp() : backupWithoutRooms();
        if (random.nextBoolean()) {
            moveASlot();
        }
        List<String> brokers = namesOf(Role.BROKER);
        List<String> cutOff = brokers.stream().filter(_ -> random.nextBoolean()).toList();
        stage.isolate(Stream.of(
                        Stream.of("ann", Stage.FAR),
                        cutOff.stream(),
                        cells.stream().filter(_ -> random.nextInt(4) > 0))
                .flatMap(names -> names)
                .toArray(String[]::new));

        for (int restores = random.nextInt(1, 3); restores > 0; restores--) {
            restore(backup);
            stage.world.runFor(random.nextLong(3 * SECOND));
        }
        if (random.nextBoolean()) {
            // The registry now reaches every directory, while the bridges still hear only the brokers that are cut off.
            stage.heal();
            stage.harm((from, to, _) -> isWithAnn(from, cutOff) == isWithAnn(to, cutOff) ? 0 : Stage.Harm.LOST);
        }
        giveDanTheFloor(cells);
        for (int restarts = 0; restarts < 3; restarts++) {
            stage.world.runFor(random.nextLong(3 * SECOND));
            List<Node> nodes = stage.cluster.layout().nodes();
            stage.restart(nodes.get(random.nextInt(nodes.size())).name());
        }
        if (random.nextBoolean() && cutOff.size() < brokers.size()) {
            cutOff.forEach(stage::kill);
            cutOff.forEach(broker -> insist(new Write.FenceBroker(broker), () -> {}));
            stage.world.runFor(3 * SECOND);
        }
        stage.heal();
        stage.harm(Stage.Harm.NONE);

        assertThat(stage.await(played -> played.speaker().equals("dan"))).isLessThan(15 * SECOND);
        stage.world.runFor(2 * SECOND);
        assertThat(stage.fencedFrames()).isEmpty();
        assertThat(grantedNs).isLessThan(stage.world.nowNs());
        assertThat(stage.played)
                .filteredOn(played -> played.atNs() > grantedNs)
                .allMatch(played -> played.speaker().equals("dan"));
    }

    @Test
    void enlistsTheVotersAfreshSoThatAudioOutlivesTheRegistryAgain() throws IOException {
        stage = new Stage(3, 1);
        restore(backUp());
        stage.grant("bob");
        stage.world.runFor(3 * SECOND);
        assertThat(stage.catalog().voters(Lane.A)).hasSize(3);

        stage.killRegistry();
        long sinceNs = stage.world.nowNs();
        stage.world.runFor(5 * SECOND);

        assertThat(stage.longestGapNs(Layout.cellName(0), sinceNs)).isLessThan(100 * MS);
    }

    @Test
    @KnownIssue("the cell's listeners after the restore")
    void listenersStaySeatedThoughTheBackupHasADrainThatWasCalledOff() throws IOException {
        stage = new Stage(2, 1);
        String cell = Layout.cellName(0);
        stage.cluster.ok(new Write.Drain(Write.Target.CELL, cell, 3000, true));
        byte[] backup = backUp();
        stage.cluster.ok(new Write.CancelDrain(Write.Target.CELL, cell));
        stage.world.runFor(3 * SECOND);
        stage.listen("newcomer", cell);
        stage.world.runFor(2 * SECOND);
        List<Read.CellCount> before = stage.cluster.ok(new Read.GetCounts(ROOM)).cells();
        assertThat(before).anyMatch(count -> count.cell().equals(cell) && count.listeners() > 0);

        restore(backup);
        stage.world.runFor(5 * SECOND);

        assertThat(stage.cluster.ok(new Read.GetCounts(ROOM)).cells())
                .as("the cell's listeners after the restore")
                .isEqualTo(before);
    }

    /** The cells have heard of no restore, so they still vote for the catalog that the replaced registry serves. */
    @Test
    void aBrokerThatRestartsBesideTheReplacedRegistryCarriesNobodyForIt() throws IOException {
        stage = new Stage(2, 1);
        byte[] replaced = backUp();
        stage.harm((from, to, _) -> from.startsWith("cell") == to.startsWith("cell") ? 0 : Stage.Harm.LOST);
        restore(replaced);
        stage.world.runFor(3 * SECOND);
        assertThat(stage.slot(Lane.A).broker()).isNotEmpty();

        namesOf(Role.BROKER).forEach(stage::kill);
        startRegistryFrom(replaced);
        namesOf(Role.BROKER).forEach(stage::start);
        stage.harm(Stage.Harm.NONE);
        stage.speak("ann"); // from a device that has not seen her floor taken

        assertThat(stage.await(_ -> true)).isEqualTo(Long.MAX_VALUE);
        assertThat(stage.cluster.call(new Write.CreateRoom("lost"))).isInstanceOf(Answer.Failed.class);
    }

    @Test
    void grantsInALoneCellWithADeadBridgeThoughASlotHadMoved() throws IOException {
        stage = new Stage(1, 1);
        byte[] backup = backUp();
        moveASlot();
        stage.kill("cell-1-bridge-a1");

        restore(backup);
        giveDanTheFloor(List.of("cell-1"));

        assertThat(stage.await(played -> played.speaker().equals("dan"))).isLessThan(15 * SECOND);
        stage.world.runFor(SECOND);
        assertThat(grantedNs).isLessThan(stage.world.nowNs());
    }

    private boolean isWithAnn(String name, List<String> brokers) {
        return name.startsWith("broker") ? brokers.contains(name) : !name.matches("registry.*|.*directory.*|dan");
    }

    private void moveASlot() {
        String first = stage.slot(Lane.A).broker();
        stage.kill(first);
        stage.world.runFor(4 * SECOND);
        stage.start(first);
        stage.world.runFor(SECOND);
        assertThat(stage.slot(Lane.A).broker()).isNotIn(first, "");
    }

    private void giveDanTheFloor(List<String> cells) {
        insist(new Write.CreateRoom(ROOM), () -> {
            stage.speak("dan");
            insist(new Write.GrantFloor(ROOM, "dan"), () -> {
                grantedNs = stage.world.nowNs();
                joinEveryTwoSeconds(cells, 0);
            });
        });
    }

    /** One who joins a cell that has yet to hear of the restore gets the lost room, and ends with it. */
    private void joinEveryTwoSeconds(List<String> cells, int number) {
        stage.listen("fan-" + number, cells.get(number % cells.size()));
        stage.world.after(2 * SECOND, () -> joinEveryTwoSeconds(cells, number + 1));
    }

    private void insist(Write<?> write, Runnable done) {
        insist("insisted-" + writes++, write, done);
    }

    /** The only refusal that it accepts is of a room that the backup has already. */
    private void insist(String requestId, Write<?> write, Runnable done) {
        stage.cluster.call(requestId, write, answer -> {
            if (!(answer instanceof Answer.Failed<?> failed) || failed.problem() == Problem.ALREADY_EXISTS) {
                done.run();
            } else if (failed.problem().isRetryable()) {
                stage.world.after(100 * MS, () -> insist(requestId, write, done));
            } else {
                throw new AssertionError(write + " was refused: " + failed);
            }
        });
    }

    private byte[] backUp() throws IOException {
        return bytesOf(stage.cluster.node(stage.leader()).records());
    }

    private byte[] backupWithoutRooms() throws IOException {
        RegistryState state = blankState();
        state.apply(Command.toLogEntry(
                FirstCatalog.commands(stage.cluster.layout().nodes(), stage.cluster.wallMs(), Levels.FIRST)));
        return bytesOf(state);
    }

    /** In the order in which a member drafts a restore. */
    private void restore(byte[] backup) throws IOException {
        RegistryState state = blankState();
        stage.cluster.nodes(Role.BROKER).forEach(SimNode::keepVersionOnDisk);
        List<byte[]> commands = state.salvage(_ -> {}, List.of());
        state.restore(new ByteArrayInputStream(backup));
        state.onRecovered(stage.cluster.wallMs());
        commands.forEach(state::apply);
        startRegistryFrom(bytesOf(state));
    }

    private void startRegistryFrom(byte[] snapshot) {
        stage.killRegistry();
        stage.cluster.replaceRegistryRecords(snapshot);
        namesOf(Role.REGISTRY).forEach(stage::start);
    }

    private RegistryState blankState() {
        NodeContext context = stage.cluster.nodes(Role.REGISTRY).getFirst().context(stage.cluster.client());
        return new RegistryState(context, new Mesh(context, Role.REGISTRY), RegistryState.Observer.NONE);
    }

    private List<String> namesOf(Role role) {
        return stage.cluster.nodes(role).stream()
                .map(node -> node.node().name())
                .toList();
    }

    private static byte[] bytesOf(ReplicatedState state) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        state.snapshot().writeTo(out);
        return out.toByteArray();
    }
}
