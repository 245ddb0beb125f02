package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.fault.Fault.Kind;
import com.stagecast.relay.drill.fault.Injection;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.sim.World;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Partial partitions: a leader keeps its followers, and loses those whom it leads for. */
class CutOffLeaderTest {
    private static final String ONE = Layout.cellName(0);

    private Show show;

    @ParameterizedTest
    @EnumSource(names = {"CUT_FROM_CELLS", "CUT_FROM_BROKERS"})
    void theFloorPassesWhileTheRegistrysLeaderIsCutOff(Kind kind) {
        start(1);
        Node cut = leader(Role.REGISTRY);
        show.inject(kind, List.of(cut));
        show.runFor(3 * SECOND / 2);

        assertThat(leader(Role.REGISTRY)).isNotEqualTo(cut);
        long askedNs = show.cluster.world().nowNs();
        assertThat(show.cluster.call(new Write.GrantFloor(Show.ROOM, "next"))).isInstanceOf(Answer.Ok.class);
        assertThat(show.cluster.world().nowNs() - askedNs).isLessThan(SECOND);
        assertThat(changesOfLeader(Role.REGISTRY, 15)).isZero();
    }

    @Test
    void aSaturatedLeaderKeepsTheLeadThroughAShortSilenceButNotALongOne() {
        start(1);
        Node busy = leader(Role.REGISTRY);
        show.cluster.node(busy.name()).process().setLoad(1);
        show.inject(Kind.CUT_FROM_CELLS, List.of(busy));

        assertThat(changesOfLeader(Role.REGISTRY, 3)).isZero();
        assertThat(changesOfLeader(Role.REGISTRY, 2)).isOne();
    }

    @Test
    void aHandOffThatBeginsWithTheCutStillEnds() {
        start(2);
        show.inject(Kind.CUT_FROM_CELLS, List.of(leader(Role.REGISTRY)));

        assertThat(show.cluster.call(new Write.GrantFloor(Show.ROOM, "next"))).isInstanceOf(Answer.Ok.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"CUT_FROM_VOICE_SERVERS", "CUT_FROM_REGISTRY"})
    void aCellStaysListedAndOpenWhileItsLeaderIsCutOff(Kind kind) {
        start(3);
        List<Show.Fan> fans = new ArrayList<>(show.seat(30, ONE));
        show.inject(kind, show.leaders(ONE));
        show.runFor(5 * SECOND);
        fans.removeLast().leave();
        fans.addAll(show.seat(10, ONE));

        assertThat(Show.tally(fans, Seating::cell)).containsOnlyKeys(ONE);
        show.assertListsExactly(fans);
        assertThat(counts().silentCells()).isEmpty();
        assertThat(show.total(Role.DIRECTORY, "directory_leases_expired_total")).isZero();
    }

    @Test
    void aLeaderThatHearsItsServersButCannotReachThemHandsOver() {
        start(4);
        Node cut = leader(Role.DIRECTORY);
        Address mute = cut.addressOf(Role.DIRECTORY);
        List<Address> servers =
                voiceServers().stream().map(node -> node.addressOf(Role.VOICE)).toList();
        show.cluster.world().setNetwork((from, to, _, arriveAfterNs) -> {
            if (!from.equals(mute) || !servers.contains(to)) {
                arriveAfterNs.accept(MS / 10);
            }
        });
        show.runFor(2 * SECOND);

        assertThat(leader(Role.DIRECTORY)).isNotEqualTo(cut);
    }

    @Test
    void aLeaderThatIsCutOffYieldsEvenToMembersThatKeepStalling() {
        start(9);
        Node cut = leader(Role.DIRECTORY);
        List<Address> members = show.nodes(Role.DIRECTORY, ONE).stream()
                .map(node -> node.addressOf(Role.DIRECTORY))
                .toList();
        World world = show.cluster.world();
        world.setNetwork((_, to, _, arriveAfterNs) -> {
            long untilWakingNs = Math.max(0, 450 * MS - world.nowNs() % SECOND);
            arriveAfterNs.accept(MS / 10 + (members.contains(to) ? untilWakingNs : 0));
        });
        assertThat(changesOfLeader(Role.DIRECTORY, 6)).isZero();

        show.inject(Kind.CUT_FROM_VOICE_SERVERS, List.of(cut));
        assertThat(changesOfLeader(Role.DIRECTORY, 4)).isOne();
        assertThat(show.total(Role.DIRECTORY, "directory_leases_expired_total")).isZero();
    }

    @Test
    void withNoMemberBetterPlacedTheLeadStaysAndTheListOwnsUp() {
        start(5);
        List<Show.Fan> fans = show.seat(30, ONE);
        List<Node> members = show.nodes(Role.DIRECTORY, ONE);
        for (int i = 0; i < members.size(); i++) {
            cut(members.get(i), Set.of(voiceServers().get(i).name()));
        }

        assertThat(changesOfLeader(Role.DIRECTORY, 20)).isZero();
        assertThat(fans).allMatch(Show.Fan::hears);
        show.assertListsExactly(fans);
        assertThat(counts().silentCells()).containsExactly(ONE);
        assertThat(show.total(Role.DIRECTORY, "leader_cut_off")).isOne();

        members.forEach(member -> cut(member, Set.of()));
        show.runFor(2 * SECOND);
        assertThat(counts().silentCells()).isEmpty();
    }

    @Test
    void aDirectoryThatReachesNoServerAtAllOwnsUp() {
        start(6);
        List<Show.Fan> fans = show.seat(30, ONE);
        show.inject(Kind.CUT_FROM_VOICE_SERVERS, show.nodes(Role.DIRECTORY, ONE));

        assertThat(changesOfLeader(Role.DIRECTORY, 6)).isZero();
        assertThat(fans).allMatch(Show.Fan::hears);
        assertThat(counts().silentCells()).containsExactly(ONE);
    }

    @Test
    void aCellOwnsUpToAServerThatOnlyItsPeersReach() {
        start(10);
        List<Show.Fan> fans = show.seat(30, ONE);
        Node server = show.cluster
                .node(Show.tally(fans, Seating::server).keySet().iterator().next())
                .node();
        cut(server, show.nodes(Role.DIRECTORY, ONE).stream().map(Node::name).collect(Collectors.toSet()));

        for (int second = 0; second < 10; second++) {
            show.runFor(SECOND);
            Read.Counts counts = counts();
            assertThat(counts.listeners() == fans.size() || counts.silentCells().contains(ONE))
                    .as("%s", counts)
                    .isTrue();
        }
        assertThat(fans).allMatch(Show.Fan::hears);

        cut(server, Set.of());
        show.runFor(3 * SECOND);
        show.assertListsExactly(fans);
        assertThat(counts().silentCells()).isEmpty();
    }

    @Test
    void aRegistryThatIsCutOffAsAWholeKeepsItsLeader() {
        start(7);
        show.inject(Kind.CUT_FROM_CELLS, show.nodes(Role.REGISTRY, ""));

        assertThat(changesOfLeader(Role.REGISTRY, 15)).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"CRASH", "PAUSE", "LOSSY", "CRASH_LOOP", "DELAY"})
    @Slow
    void aPeersOwnTroubleMovesNoLead(Kind kind) {
        start(8);
        Node registry = leader(Role.REGISTRY);
        Injection trouble = show.inject(
                kind,
                List.of(voiceServers().getFirst(), show.nodes(Role.BROKER, "").getFirst()));
        int changes = changesOfLeader(Role.DIRECTORY, 20);
        trouble.undo().run();

        assertThat(changes + changesOfLeader(Role.DIRECTORY, 6)).isZero();
        assertThat(leader(Role.REGISTRY)).isEqualTo(registry);
        assertThat(counts().silentCells()).isEmpty();
    }

    private void start(long seed) {
        show = new Show(Scale.of(3, 3, 100), seed);
        show.runFor(6 * SECOND);
    }

    private void cut(Node node, Set<String> from) {
        show.cluster.fleet().impose(node, new Conditions(0, 0, 0, false, false, false, from, 0, 0));
    }

    private List<Node> voiceServers() {
        return show.nodes(Role.VOICE, ONE);
    }

    @Test
    void oneCellThatShunsWhoeverLeadsDoesNotKeepMovingTheRegistrysLead() {
        start(1);
        List<Address> cell = show.cluster.nodes(Role.DIRECTORY).stream()
                .filter(member -> member.node().cell().equals(ONE))
                .map(member -> member.node().addressOf(Role.DIRECTORY))
                .toList();
        int changes = 0;
        for (int round = 0; round < 4; round++) {
            Node before = leader(Role.REGISTRY);
            Address shunned = before.addressOf(Role.REGISTRY);
            show.cluster.world().setNetwork((from, to, _, arriveAfterNs) -> {
                if (!to.equals(shunned) || !cell.contains(from)) {
                    arriveAfterNs.accept(MS / 10);
                }
            });
            show.runFor(5 * SECOND);
            changes += before.equals(leader(Role.REGISTRY)) ? 0 : 1;
        }

        assertThat(changes).as("hand-overs for one cell's sake").isLessThanOrEqualTo(1);
    }

    @Test
    void aLeaderThatWasChosenForOneCellStillYieldsWhenItLosesThemAll() {
        start(1);
        cut(
                leader(Role.REGISTRY),
                show.nodes(Role.DIRECTORY, ONE).stream().map(Node::name).collect(Collectors.toSet()));
        assertThat(changesOfLeader(Role.REGISTRY, 5)).isOne();

        show.inject(Kind.CUT_FROM_CELLS, List.of(leader(Role.REGISTRY)));

        assertThat(changesOfLeader(Role.REGISTRY, 3)).isOne();
    }

    private Read.Counts counts() {
        return show.cluster.ok(new Read.GetCounts(Show.ROOM));
    }

    private Node leader(Role role) {
        return role == Role.DIRECTORY
                ? show.leaders(ONE).getFirst()
                : show.cluster.nodes(role).stream()
                        .filter(member -> member.machine(Registry.class).isLeader())
                        .findFirst()
                        .orElseThrow()
                        .node();
    }

    private int changesOfLeader(Role role, int seconds) {
        int changes = 0;
        for (int step = 0; step < 10 * seconds; step++) {
            Node before = leader(role);
            show.runFor(100 * MS);
            changes += before.equals(leader(role)) ? 0 : 1;
        }
        return changes;
    }
}
