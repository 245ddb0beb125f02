package com.stagecast.relay.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.ClusterInfo.CellInfo;
import com.stagecast.relay.control.ops.ClusterInfo.Health;
import com.stagecast.relay.control.ops.ClusterInfo.NodeInfo;
import com.stagecast.relay.control.ops.Upgrade;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.core.directory.CanaryState;
import com.stagecast.relay.core.directory.Vitals;
import com.stagecast.relay.core.level.Fit;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RolloutTest {
    private static final String JOINED = Joined.nameOf(new byte[32]);
    private static final List<String> ORDER =
            List.of("w1", "w2", "a2", "a1", "b1", "r2", "r1", "e1", "e2", "joined servers of east");

    private final Cluster cluster = new Cluster();

    @Test
    void oneCellGoesFirstAndThenEachLaneTheRegistryAndTheRestWithOneNodeAwayAtATime() throws Exception {
        forward();

        assertThat(cluster.restarted).isEqualTo(ORDER);
        assertThat(cluster.mostAway).isOne();
    }

    @Test
    void aCellThatHasTheBuildAlreadyCountsAsTheFirst() throws Exception {
        cluster.node("e1").build = "new";

        forward();

        assertThat(cluster.restarted)
                .containsExactly("e2", "joined servers of east", "a2", "a1", "b1", "r2", "r1", "w1", "w2");
    }

    @Test
    void nothingIsRestartedInAClusterThatIsNotWell() {
        cluster.node("a2").upAtNs = Long.MAX_VALUE;

        assertThatThrownBy(this::forward).hasMessage("the cluster is not safe to upgrade: a2 is not up");
        assertThat(cluster.restarted).isEmpty();
    }

    @Test
    void aBuildThatDoesNotStartCostsOneNodeAndCanBeTakenBack() throws Exception {
        cluster.afterRestart = node -> node.upAtNs = node.name.equals("w2") ? Long.MAX_VALUE : node.upAtNs;

        assertThatThrownBy(this::forward).hasMessageEndingWith("restarting w2: w2 is not up");

        cluster.afterRestart = _ -> {};
        back();
        assertThat(cluster.restarted).containsExactly("w1", "w2", "w2", "w1");
        assertThat(cluster.nodes.values()).allMatch(node -> node.build.equals("old"));
    }

    @Test
    void aCellThatGoesDeafStopsTheUpgradeButNotTheWayBack() throws Exception {
        cluster.afterRestart =
                _ -> cluster.canary = cluster.node("w1").build.equals("new") && cluster.restarted.size() > 1
                        ? CanaryState.DEAF
                        : CanaryState.HEARING;

        assertThatThrownBy(this::forward).hasMessageEndingWith("west: its canary is deaf");

        back();
        assertThat(cluster.restarted).containsExactly("w1", "w2", "w2", "w1");
    }

    @Test
    void aStageAfterWhichListenersAreGoneIsTheLast() {
        cluster.afterRestart = node -> cluster.listeners = node.name.equals("a2") ? 30 : cluster.listeners;

        assertThatThrownBy(this::forward)
                .hasMessageStartingWith("the cluster is worse after the brokers of lane A")
                .hasMessageContaining("had 100 listeners, and has 60");
        assertThat(cluster.restarted).last().isEqualTo("a1");
    }

    @Test
    void soIsOneAfterWhichListenersReportGaps() {
        cluster.afterRestart = _ -> cluster.poorSinceNs = Math.min(cluster.poorSinceNs, cluster.nowNs);

        assertThatThrownBy(this::forward)
                .hasMessageStartingWith("the cluster is worse after west")
                .hasMessageContaining("100% of its listeners' reports");
    }

    @Test
    void aHostThatStillHasTheOldBuildIsNamed() {
        cluster.afterRestart = node -> node.build = "old";

        assertThatThrownBy(this::forward).hasMessageEndingWith("w1 runs old, and not new");
    }

    @Test
    void anEncodersSecondNodeWaitsUntilItsFirstWayIsBack() throws Exception {
        List<Long> restartsNs = new ArrayList<>();
        cluster.afterRestart = node -> {
            restartsNs.add(cluster.nowNs);
            if (node.name.equals("w1")) {
                cluster.node("w2").unprotectedUntilNs = cluster.nowNs + 40 * Timing.SECOND;
            }
        };

        forward();

        assertThat(restartsNs.get(1) - restartsNs.get(0)).isGreaterThanOrEqualTo(40 * Timing.SECOND);
    }

    @Test
    void anEncoderWithOneWayStopsItBeforeItBegins() {
        cluster.node("e2").unprotectedUntilNs = Long.MAX_VALUE;

        assertThatThrownBy(this::forward).hasMessageContaining("on air through e2 with no second way");
        assertThat(cluster.restarted).isEmpty();
    }

    @Test
    void itWaitsOutAnApiThatIsAway() throws Exception {
        cluster.afterRestart = _ -> cluster.answersAtNs = cluster.nowNs + 10 * Timing.SECOND;

        forward();

        assertThat(cluster.restarted).isEqualTo(ORDER);
    }

    @Test
    void theWayBackLeavesServersAloneWhoseBuildIsUnknownOnlyBecauseTheirDirectoryIsDown() throws Exception {
        cluster.add("d1", Role.DIRECTORY, "west").upAtNs = Long.MAX_VALUE;
        cluster.node("w1").build = "new";

        back();

        assertThat(cluster.restarted).containsExactly("d1", "w1");
        assertThat(cluster.mostAway).isOne();
    }

    @Test
    void aCellOfWhichNothingIsHeardIsRestartedAllAtOnce() throws Exception {
        cluster.add("d1", Role.DIRECTORY, "west");
        Stream.of("d1", "w1", "w2").forEach(name -> cluster.node(name).upAtNs = Long.MAX_VALUE);

        back();

        assertThat(cluster.restarted).containsExactlyInAnyOrder("d1", "w1", "w2");
        assertThat(cluster.nowNs).isLessThan(10 * Timing.SECOND);
    }

    @Test
    void joinedServersThatNeverStartedAreTakenBackToo() throws Exception {
        cluster.nodes.remove(JOINED);
        cluster.node("e1").build = "new";
        cluster.node("w1").build = "new";
        cluster.canReplaceJoined = true;

        back();

        assertThat(cluster.restarted).containsExactly("joined servers of east", "e1", "w1");
    }

    @Test
    void aHostThatCannotBeReachedDoesNotKeepOtherNodesDown() {
        Stream.of("a1", "a2", "b1").forEach(name -> cluster.node(name).upAtNs = Long.MAX_VALUE);
        cluster.unreachable = "a1";

        assertThatThrownBy(this::back).hasMessageEndingWith("drain it to leave it out: a1 is not up");
        assertThat(cluster.restarted).containsExactlyInAnyOrder("a2", "b1");
    }

    @Test
    void noMemberOfAGroupOfThreeIsRestartedWhileADrainedOneIsDown() throws Exception {
        Node away = cluster.add("r3", Role.REGISTRY, "");
        away.upAtNs = Long.MAX_VALUE;
        away.drainByMs = Long.MAX_VALUE;

        assertThatThrownBy(this::forward)
                .hasMessage("it is not safe to stop r2: its group would stop until r3 is back");

        cluster.add("r4", Role.REGISTRY, "");
        cluster.add("r5", Role.REGISTRY, "");
        forward();
        assertThat(cluster.restarted).contains("r1", "r2", "r4", "r5").doesNotContain("r3");
    }

    @Test
    void aRaisedCellStaysWhileTheRestGoesBack() {
        cluster.nodes.values().forEach(node -> node.build = "new");
        cluster.westLevel = 2;
        ClusterInfo now = cluster.look();
        List<UpgradeOrder.Stage> all = UpgradeOrder.of(now, "old");
        Levels old = new Levels(1, 1);

        assertThat(UpgradeOrder.thatFit(all, now, old, true)).isEqualTo(all.subList(1, all.size()));
        assertThatThrownBy(() -> UpgradeOrder.thatFit(all, now, old, false))
                .hasMessageContaining("a node of west is too old");
        assertThatThrownBy(() -> UpgradeOrder.thatFit(all.subList(0, 1), now, old, true))
                .hasMessageContaining("a node of west is too old");
    }

    private void forward() throws Exception {
        cluster.installed = "new";
        new Rollout(cluster, cluster, "new", new Patience()).forward(UpgradeOrder.of(cluster.look(), "new"));
    }

    private void back() throws Exception {
        cluster.installed = "old";
        new Rollout(cluster, cluster, "old", new Patience()).back(UpgradeOrder.of(cluster.look(), "old"));
    }

    private static final class Node {
        final String name;
        final Role role;
        final String cell;
        String build = "old";
        long upAtNs;
        long unprotectedUntilNs;
        long drainByMs;

        Node(String name, Role role, String cell) {
            this.name = name;
            this.role = role;
            this.cell = cell;
        }
    }

    /** Its nodes take 3 s to start, in virtual time. */
    private static final class Cluster implements ClusterWatch.Source, Rollout.Hosts {
        final Map<String, Node> nodes = new LinkedHashMap<>();
        final List<String> restarted = new ArrayList<>();
        Consumer<Node> afterRestart = _ -> {};
        String installed = "";
        CanaryState canary = CanaryState.HEARING;
        String unreachable = "";
        boolean canReplaceJoined;
        int westLevel = 1;
        int listeners = 50;
        long poorSinceNs = Long.MAX_VALUE;
        long answersAtNs;
        long mostAway;
        long nowNs;

        Cluster() {
            Stream.of(
                            new Node("r1", Role.REGISTRY, ""),
                            new Node("r2", Role.REGISTRY, ""),
                            new Node("b1", Role.BROKER, ""),
                            new Node("a1", Role.BROKER, ""),
                            new Node("a2", Role.BROKER, ""),
                            new Node(JOINED, Role.VOICE, "east"),
                            new Node("e1", Role.VOICE, "east"),
                            new Node("e2", Role.VOICE, "east"),
                            new Node("w1", Role.VOICE, "west"),
                            new Node("w2", Role.VOICE, "west"))
                    .forEach(node -> nodes.put(node.name, node));
        }

        Node add(String name, Role role, String cell) {
            nodes.put(name, new Node(name, role, cell));
            return node(name);
        }

        Node node(String name) {
            return Objects.requireNonNull(nodes.get(name));
        }

        @Override
        public void restart(NodeInfo info) {
            if (info.name().equals(unreachable)) {
                throw new Failure("no route to the host");
            }
            Node node = node(info.name());
            restarted.add(node.name);
            node.build = installed;
            node.upAtNs = nowNs + 3 * Timing.SECOND;
            mostAway = Math.max(
                    mostAway,
                    nodes.values().stream().filter(each -> each.upAtNs > nowNs).count());
            afterRestart.accept(node);
        }

        @Override
        public boolean canReplaceJoinedServers() {
            return canReplaceJoined;
        }

        @Override
        public void replaceJoinedServers(String cell) {
            if (cell.equals("west")) {
                throw new Failure("no such release");
            }
            restarted.add("joined servers of " + cell);
            add(JOINED, Role.VOICE, cell).build = installed;
        }

        @Override
        public ClusterInfo look() {
            if (nowNs < answersAtNs) {
                throw new Failure("no member answered");
            }
            return new ClusterInfo(
                    1,
                    "r1",
                    1,
                    0,
                    0,
                    new Upgrade(1, 1, Upgrade.Step.NONE, List.of(), ""),
                    List.of(
                            new CellInfo(
                                    "west",
                                    answers("west") ? Health.UP : Health.DOWN,
                                    canary,
                                    westLevel,
                                    100,
                                    0,
                                    listeners,
                                    200,
                                    List.of()),
                            new CellInfo("east", Health.UP, CanaryState.HEARING, 1, 100, 0, listeners, 200, List.of())),
                    List.of(),
                    nodes.values().stream().map(this::describe).toList());
        }

        private boolean answers(String cell) {
            return nodes.values().stream()
                    .noneMatch(node -> node.role == Role.DIRECTORY && node.cell.equals(cell) && node.upAtNs > nowNs);
        }

        private NodeInfo describe(Node node) {
            boolean isUp = node.upAtNs <= nowNs;
            long poorReports = Math.max(0, nowNs - poorSinceNs) / Timing.SECOND;
            return new NodeInfo(
                    node.name,
                    isUp ? Health.UP : node.role == Role.VOICE && !answers(node.cell) ? Health.UNKNOWN : Health.DOWN,
                    isUp && answers(node.cell) ? node.build : "",
                    1,
                    1,
                    isUp ? Fit.FITS : Fit.UNKNOWN,
                    List.of(node.role),
                    node.cell,
                    node.name.startsWith("b") ? Lane.B : Lane.A,
                    node.name.equals("a2"),
                    "",
                    node.name,
                    "",
                    100,
                    0,
                    new Vitals(true, 0, 0, 0, 0, 0, nowNs / Timing.SECOND, poorReports, 0, CanaryState.NONE),
                    node.drainByMs,
                    nowNs < node.unprotectedUntilNs ? 1 : 0,
                    false,
                    "");
        }

        @Override
        public long nowNs() {
            return nowNs;
        }

        @Override
        public void pause(Duration time) {
            nowNs += time.toNanos();
        }

        @Override
        public void note(String message) {}
    }
}
