package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.ClusterInfo.CellInfo;
import com.stagecast.relay.control.ops.ClusterInfo.Health;
import com.stagecast.relay.control.ops.ClusterInfo.NodeInfo;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Upgrade;
import com.stagecast.relay.control.ops.Upgrade.Step;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.fleet.Joiners;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.level.Fit;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.drill.fault.Fault.Kind;
import com.stagecast.relay.drill.fault.Injection;
import com.stagecast.relay.drill.rig.Readiness;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.system.cells.Show.Fan;
import com.stagecast.relay.testing.Slow;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Builds of other levels are rolled in and out, and the level is raised, while a show runs. */
class LevelsTest {
    private static final Levels OLD = new Levels(1, 1);
    private static final Levels NEW = new Levels(1, 2);
    private static final Levels NEWER = new Levels(2, 3);
    private static final String ONE = "cell-1";
    private static final String TWO = "cell-2";
    private static final Scale SCALE = Scale.of(3, 3, 200);

    private Show show = new Show(SCALE, 1, OLD);

    @Test
    void aRaiseIsRefusedWithTheNamesOfAllWhoAreTooOldOrUnheard() {
        assertThat(upgrade().next()).isEqualTo(Step.NONE);
        Node old = show.nodes(Role.BRIDGE, TWO).getFirst();
        Node down = show.nodes(Role.VOICE, ONE).getFirst();
        Node joined = Joiner.join(show, 1, TWO, 10).getFirst();
        restart(
                show.rig.nodes().stream()
                        .filter(node -> !node.equals(old) && !node.equals(joined))
                        .toList(),
                NEW);

        assertThat(upgrade().next()).isEqualTo(Step.UPGRADE);
        assertThat(upgrade().waitingFor()).containsExactly(old.name(), joined.name());
        Node neverHeard = show.cluster.layout().addVoiceServer(ONE);
        show.cluster.ok(new Write.PutNode(neverHeard));
        show.cluster.fleet().kill(down);

        assertThat(refusalOf("", 2))
                .contains("too old for it: " + old.name() + ", " + joined.name() + ".")
                .contains("start or remove them: " + down.name() + ", " + neverHeard.name() + ".");
        assertThat(upgrade().next()).isEqualTo(Step.START);
        assertThat(refusalOf(ONE, 2)).doesNotContain(old.name());
        assertThat(refusalOf(TWO, 2)).doesNotContain(down.name());
        assertThat(refusalOf("cell-9", 2)).contains("cell-9");
        show.cluster.ok(new Write.PutCell("empty", 0));
        assertThat(refusalOf("empty", 99)).contains("has no nodes");
        assertThat(status().cells()).allMatch(cell -> cell.level() == 1);
    }

    /** Its last ping is not yet old enough for it to count as down. */
    @ParameterizedTest
    @EnumSource(names = {"VOICE", "BRIDGE", "BROKER", "REGISTRY", "DIRECTORY"})
    void aHostThatWasStoppedJustBeforeTheCallHoldsTheRaiseUp(Role role) {
        restart(show.rig.nodes(), NEW);
        Node stopped = show.cluster.nodes(role).getLast().node();
        show.cluster.fleet().kill(stopped);

        assertThat(refusalOf("", 2)).contains(stopped.name());
    }

    @Test
    void aCellWhoseDirectoryIsSilentHoldsTheRaiseUp() {
        restart(show.rig.nodes(), NEW);
        show.nodes(Role.DIRECTORY, TWO).forEach(show.cluster.fleet()::kill);

        assertThat(refusalOf("", 2))
                .contains(show.nodes(Role.VOICE, TWO).getFirst().name());
        show.cluster.ok(new Write.RaiseLevel(ONE, 2));
    }

    @Test
    void oneCellIsRaisedBeyondWhatTheRestHave() {
        List<Fan> fans = show.seat(10, TWO);
        restart(show.nodes(ONE), NEW);
        show.cluster.ok(new Write.RaiseLevel(ONE, 2));
        show.runFor(2 * SECOND);

        assertThat(status().cells()).extracting(CellInfo::level).containsExactly(2, 1, 1);
        assertThat(status().nodes()).allMatch(node -> node.fit() == Fit.FITS && node.health() == Health.UP);
        assertThat(show.rig.nodes())
                .allSatisfy(node -> assertLevels(node, 1, node.cell().equals(ONE) ? 2 : 1));
        assertThat(refusalOf(ONE, 1)).contains("level 2 is in force");
        assertUndisturbed(fans);
    }

    @ParameterizedTest
    @EnumSource(names = {"VOICE", "BRIDGE", "BROKER", "REGISTRY", "DIRECTORY"})
    void aNodeThatIsTooOldOrTooNewSaysSoAndIsDownUntilItIsReplaced(Role role) {
        restart(show.rig.nodes(), NEW);
        Node wrong = show.cluster.nodes(role).getFirst().node();
        roll(wrong, NEWER);
        assertStandsAside(wrong, Fit.TOO_NEW);
        roll(wrong, NEW);
        show.cluster.ok(new Write.RaiseLevel("", 2));
        show.runFor(SECOND);
        roll(wrong, OLD);
        assertStandsAside(wrong, Fit.TOO_OLD);
        roll(wrong, NEWER);

        assertThat(status().nodes()).allMatch(node -> node.fit() == Fit.FITS && node.health() == Health.UP);
        assertLevels(wrong, 2, 2);
    }

    @Test
    void aNodeThatIsTooNewWorksOnceTheLevelIsRaised() {
        restart(show.rig.nodes(), NEW);
        List<Node> early = List.of(
                show.cluster.nodes(Role.REGISTRY).getFirst().node(),
                show.nodes(Role.VOICE, ONE).getFirst());
        early.forEach(node -> roll(node, NEWER));

        assertThat(refusalOf(ONE, 2)).contains("too new: " + early.getLast().name());
        show.cluster.ok(new Write.RaiseLevel("", 2));
        show.runFor(3 * SECOND);

        assertThat(Readiness.awaited(status())).isEmpty();
        early.forEach(node -> assertLevels(node, 2, 2));
    }

    @Test
    void everyNodeOfACellThatWentBackTooLateSaysSo() {
        List<Fan> fans = show.seat(10, TWO);
        restart(show.nodes(ONE), NEW);
        show.cluster.ok(new Write.RaiseLevel(ONE, 2));
        show.runFor(SECOND);
        restart(show.nodes(ONE), OLD);

        assertThat(show.nodes(ONE)).allMatch(node -> gauge(node, "standing_aside") == 1);
        show.cluster.ok(new Write.CreateRoom("another"));
        assertThat(show.seat(10, ONE)).noneMatch(fan -> fan.seat().cell().equals(ONE));
        assertUndisturbed(fans);
    }

    @Test
    void aServerOfTheWrongBuildCannotJoin() {
        restart(show.nodes(ONE), NEW);
        show.cluster.ok(new Write.RaiseLevel(ONE, 2));
        Node server = Joiner.describe(show.cluster.freshAddress(), ONE, 10);

        assertThat(Joiner.enrol(show, List.of(server), Joiners.Phase.STARTING, null)
                        .toString())
                .contains("this server is too old: level 2 is in force");
        assertThat(status().nodes()).noneMatch(node -> node.name().equals(server.name()));
    }

    @ParameterizedTest
    @CsvSource({"none, 2", "cell-2-voice-1, 1", "cell-2-directory-1, 1"})
    void aNewClusterStartsAtTheHighestLevelThatAllItsNodesHave(String old, int level) {
        SimCluster cluster = new SimCluster(SCALE, 1);
        cluster.layout()
                .nodes()
                .forEach(node -> cluster.node(node.name()).setLevels(node.name().equals(old) ? OLD : NEW));
        cluster.layout().nodes().forEach(cluster.fleet()::start);
        cluster.world().runFor(SECOND);
        cluster.ok(new Write.FoundCluster());
        cluster.world().runFor(4 * SECOND);

        ClusterInfo status = cluster.ok(new Read.GetCluster());
        assertThat(status.upgrade().level()).isEqualTo(level);
        assertThat(Readiness.awaited(status)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 2, true, 2", "1, 2, false, 1", "2, 3, false, 2"})
    void aRestoreKeepsALevelThatItCanKnowOf(int lowest, int highest, boolean hasReplaced, int level)
            throws IOException {
        byte[] backup = bytesOf(show.cluster.nodes(Role.REGISTRY).getFirst().records());
        restart(show.rig.nodes(), NEW);
        show.cluster.ok(new Write.RaiseLevel("", 2));
        show.runFor(SECOND);
        List<SimNode> members = show.cluster.nodes(Role.REGISTRY);
        byte[] replaced = hasReplaced ? bytesOf(members.getFirst().records()) : backup;
        members.forEach(member -> member.setLevels(new Levels(lowest, highest)));

        NodeContext context = members.getFirst().context(show.cluster.client());
        RegistryState state = new RegistryState(context, new Mesh(context, Role.REGISTRY), RegistryState.Observer.NONE);
        List<byte[]> salvaged = state.salvage(blank -> load(blank, replaced), List.of());
        load(state, backup);
        state.onRecovered(show.cluster.wallMs());
        salvaged.forEach(state::apply);
        members.forEach(member -> show.cluster.fleet().kill(member.node()));
        show.cluster.replaceRegistryRecords(bytesOf(state));
        members.forEach(member -> show.cluster.fleet().start(member.node()));
        show.runFor(8 * SECOND);

        assertThat(upgrade().level()).isEqualTo(level);
        assertThat(status().cells()).as("their directories have kept it").allMatch(cell -> cell.level() == 2);
        assertThat(status().nodes()).allMatch(node -> node.fit() == Fit.FITS);
        assertThat(upgrade().next()).isEqualTo(level == 1 ? Step.RAISE : highest == 3 ? Step.UPGRADE : Step.NONE);
    }

    /** A host goes back at some moment around the raise, while another node has a fault. One of the two carries audio. */
    @Slow
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void aRollbackThatRacesTheRaiseLosesNothing(long seed) {
        race(seed, (back, other) -> isMember(back) != isMember(other));
    }

    @Slow
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void norDoesOneBesideAFaultOfAnyOtherRole(long seed) {
        race(seed, (back, other) -> !back.roles().equals(other.roles()));
    }

    private void race(long seed, BiPredicate<Node, Node> canPair) {
        show = new Show(SCALE, seed, OLD);
        SplittableRandom random = new SplittableRandom(seed);
        List<Node> nodes = show.rig.nodes();
        restart(nodes, NEW);
        List<Fan> fans = show.seat(30, "");
        Node back = nodes.get(random.nextInt(nodes.size()));
        List<Node> others =
                nodes.stream().filter(node -> canPair.test(back, node)).toList();
        Kind kind = List.of(Kind.CRASH, Kind.PAUSE, Kind.LOSSY, Kind.DISK_LOSS).get(random.nextInt(4));
        List<String> made = new ArrayList<>();
        List<Answer<Write.Change>> answers = new ArrayList<>();

        show.cluster.call("raise", new Write.RaiseLevel("", 2), answers::add);
        show.runFor(random.nextLong(400 * MS, 1100 * MS));
        show.cluster.fleet().kill(back);
        start(back, OLD);
        show.runFor(random.nextLong(300 * MS));
        Node victim = others.get(random.nextInt(others.size()));
        Injection fault = show.inject(kind, List.of(victim));
        for (int i = 0; i < 30; i++) {
            String room = "room-" + i;
            show.cluster.call(room, new Write.CreateRoom(room), answer -> {
                if (answer instanceof Answer.Ok<?>) {
                    made.add(room);
                }
            });
            show.runFor(100 * MS);
        }
        fault.undo().run();
        show.runFor(5 * SECOND);

        boolean isRaised = upgrade().level() == 2;
        assertThat(answers).singleElement().satisfies(answer -> {
            if (!(answer instanceof Answer.Failed<?> failed && failed.problem().isRetryable())) {
                assertThat(isRaised).isEqualTo(answer instanceof Answer.Ok<?>);
            }
        });
        assertThat(infoOf(back).fit()).isEqualTo(isRaised ? Fit.TOO_OLD : Fit.FITS);
        roll(back, NEW);
        show.cluster.ok(new Write.RaiseLevel("", 2));
        show.runFor(2 * SECOND);

        assertThat(nodes).allSatisfy(node -> assertLevels(node, 2, 2));
        assertThat(show.cluster.ok(new Read.ListRooms("", 100)).rooms())
                .extracting(RoomInfo::name)
                .containsAll(made);
        assertThat(made).isNotEmpty();
        assertThat(fans).allMatch(Fan::hears);
        boolean cutsBothLanes = isInALane(back) && isInALane(victim) && back.lane() != victim.lane();
        assertThat(fans).allMatch(fan -> cutsBothLanes || fan.machine.stats().longestGapNs() < 500 * MS);
    }

    @Slow
    @Test
    void aClusterRollsForwardBackAndForwardAndIsThenRaised() {
        List<Fan> fans = show.seat(30, "");
        for (Levels build : List.of(NEW, OLD, NEW)) {
            show.rig.nodes().forEach(node -> roll(node, build));
            assertThat(upgrade().next()).isEqualTo(build.equals(NEW) ? Step.RAISE : Step.NONE);
            assertThat(show.rig.nodes()).allSatisfy(node -> assertLevels(node, 1, 1));
        }
        show.cluster.ok(new Write.RaiseLevel("", 2));
        show.runFor(SECOND);

        assertThat(upgrade().next()).isEqualTo(Step.NONE);
        assertThat(show.rig.nodes()).allSatisfy(node -> assertLevels(node, 2, 2));
        assertThat(fans).allMatch(fan -> fan.hears() && fan.machine.stats().longestGapNs() < 500 * MS);
    }

    private void assertStandsAside(Node node, Fit fit) {
        assertThat(gauge(node, "standing_aside")).isOne();
        assertThat(infoOf(node).fit()).isEqualTo(fit);
        assertThat(infoOf(node).health()).isEqualTo(Health.DOWN);
        assertThat(upgrade().next()).isEqualTo(Step.REPLACE);
        assertThat(upgrade().waitingFor()).containsExactly(node.name());
        assertThat(status().slots()).noneMatch(slot -> slot.broker().equals(node.name()));
        assertThat(status().leader()).isNotEqualTo(node.name());
        show.cluster.ok(new Write.CreateRoom("while-" + fit));
        assertUndisturbed(show.seat(10, ONE));
    }

    private void assertLevels(Node node, int ofCluster, int ofCell) {
        assertThat(List.of(gauge(node, "cluster_level"), gauge(node, "cell_level"), gauge(node, "standing_aside")))
                .as(node.name())
                .containsExactly((long) ofCluster, (long) ofCell, 0L);
        if (isMember(node)) {
            assertThat(show.cluster.node(node.name()).records().level())
                    .as(node.name())
                    .isEqualTo(ofCell);
        }
    }

    private static void assertUndisturbed(List<Fan> fans) {
        assertThat(fans).allMatch(fan -> fan.hears() && fan.machine.stats().lost() == 0);
    }

    private static boolean isInALane(Node node) {
        return node.has(Role.BROKER) || node.has(Role.BRIDGE);
    }

    private static boolean isMember(Node node) {
        return node.has(Role.DIRECTORY) || node.has(Role.REGISTRY);
    }

    private void roll(Node node, Levels build) {
        restart(List.of(node), build);
    }

    private void restart(List<Node> nodes, Levels build) {
        nodes.forEach(show.cluster.fleet()::kill);
        nodes.forEach(node -> start(node, build));
        show.runFor(3 * SECOND);
    }

    private void start(Node node, Levels build) {
        show.cluster.node(node.name()).setLevels(build);
        show.cluster.fleet().start(node);
    }

    private long gauge(Node node, String name) {
        return show.cluster.node(node.name()).process().counters().get(name).value();
    }

    private String refusalOf(String cell, int level) {
        Answer<Write.Change> answer;
        do {
            answer = show.cluster.call(new Write.RaiseLevel(cell, level));
        } while (answer instanceof Answer.Failed<?> failed && failed.problem().isRetryable());
        assertThat(answer).isInstanceOf(Answer.Failed.class);
        return ((Answer.Failed<?>) answer).message();
    }

    private ClusterInfo status() {
        return show.cluster.ok(new Read.GetCluster());
    }

    private Upgrade upgrade() {
        return status().upgrade();
    }

    private NodeInfo infoOf(Node node) {
        return status().nodes().stream()
                .filter(each -> each.name().equals(node.name()))
                .findFirst()
                .orElseThrow();
    }

    private static void load(ReplicatedState state, byte[] snapshot) {
        assertThatNoException().isThrownBy(() -> state.restore(new ByteArrayInputStream(snapshot)));
    }

    private static byte[] bytesOf(ReplicatedState state) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        state.snapshot().writeTo(out);
        return out.toByteArray();
    }
}
