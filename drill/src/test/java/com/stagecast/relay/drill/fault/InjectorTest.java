package com.stagecast.relay.drill.fault;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Fault.Kind;
import com.stagecast.relay.drill.fault.Fault.Pick;
import com.stagecast.relay.drill.fault.Fault.Target;
import com.stagecast.relay.drill.rig.Readiness;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.drill.rig.sim.SimRig;
import com.stagecast.relay.media.broker.Broker;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class InjectorTest implements Audience {
    private final SimRig rig = new SimRig(Scale.of(3, 3, 100), 5);
    private final SimCluster cluster = rig.cluster();

    @Override
    public String room(String group) {
        return "match";
    }

    @Override
    public Map<String, Integer> listenersByServer(String group) {
        return Map.of("cell-1-voice-1", 50, "cell-2-voice-1", 30, "cell-2-voice-3", 40);
    }

    @BeforeEach
    void openRoom() {
        cluster.ok(new Write.CreateRoom("match"));
        run(SECOND / 2);
    }

    @Test
    void picksTheBusiestServerAndTheBusiestCell() {
        assertThat(names(inject(Kind.CLOCK_STEP, Target.VOICE, Pick.BUSIEST))).containsExactly("cell-1-voice-1");
        assertThat(inject(Kind.CLOCK_STEP, Target.BRIDGE, Pick.CARRYING).victims())
                .singleElement()
                .matches(node -> node.has(Role.BRIDGE) && node.cell().equals("cell-2"));
        assertThat(inject(Kind.CRASH, Target.CELL, Pick.CARRYING).failedCells()).containsExactly("cell-2");
    }

    @Test
    void picksABrokerOfTheRoomAndThenTheOtherOne() {
        Catalog catalog =
                cluster.nodes(Role.BROKER).getFirst().machine(Broker.class).catalog();
        Node first = inject(Kind.PAUSE, Target.BROKER, Pick.CARRYING).victims().getFirst();
        Node second = inject(Kind.PAUSE, Target.BROKER, Pick.CARRYING).victims().getFirst();

        assertThat(first.lane()).isNotEqualTo(second.lane());
        assertThat(List.of(first, second))
                .allMatch(node ->
                        node.equals(catalog.broker(Objects.requireNonNull(catalog.room("match")), node.lane())));
    }

    @Test
    void aPausedLeaderWakesBelievingThatItLeadsAndCommitsNothing() {
        Injection pause = inject(Kind.PAUSE, Target.REGISTRY, Pick.LEADER);
        run(2 * SECOND);
        cluster.ok(new Write.CreateRoom("meanwhile"));
        SimNode old = cluster.node(names(pause).getFirst());

        assertThat(old.machine(Registry.class).isLeader()).isTrue();
        assertThat(old.machine(Registry.class).catalog().room("meanwhile")).isNull();
        pause.undo().run();
        run(SECOND);
        assertThat(old.machine(Registry.class).isLeader()).isFalse();
        assertThat(old.machine(Registry.class).catalog().room("meanwhile")).isNotNull();
    }

    @Test
    void picksTheRegionOfTheRegistrysLeaderAndNoSecondThatWouldTakeItsMajority() {
        Scale scale = new Scale(3, 3, 100, List.of("eu", "us", "asia"), 0, 0, 0, Servers.DEFAULT);
        try (SimRig far = new SimRig(scale, 5)) {
            Node leader = far.cluster().nodes(Role.REGISTRY).stream()
                    .filter(node -> node.machine(Registry.class).isLeader())
                    .findAny()
                    .orElseThrow()
                    .node();
            Fault loss = new Fault(Kind.CRASH, Target.REGION, Pick.LEADER, "", 0, 0, 0, SECOND);

            assertThat(far.inject(loss, this).victims())
                    .contains(leader)
                    .allMatch(node -> node.region().equals(leader.region()));
            assertThat(far.inject(loss, this).victims()).isEmpty();
        }
    }

    @Test
    void onlyAllTakesAGroupBelowItsMajority() {
        Injection minority = inject(Kind.CRASH, Target.REGISTRY, Pick.LARGEST_MINORITY);
        assertThat(minority.victims()).hasSize(2);
        assertThat(minority.tookMajority()).isFalse();
        assertThat(inject(Kind.CRASH, Target.REGISTRY, Pick.RANDOM).victims()).isEmpty();
        assertThat(rig.troubles()).singleElement().asString().contains("no node fitted");
        cluster.ok(new Write.CreateRoom("with three"));

        assertThat(inject(Kind.CRASH, Target.REGISTRY, Pick.ALL).tookMajority()).isTrue();
        assertThat(cluster.call(new Write.CreateRoom("with none"))).isInstanceOf(Answer.Failed.class);
    }

    @Test
    void aCutCellKeepsItsOwnLinksAndLosesTheRest() {
        SimNode bridge = cluster.node("cell-2-bridge-a1");
        long before = bridge.counter("links_up");
        Injection cut = inject(Kind.CUT_FROM_OTHER_CELLS, Target.CELL, Pick.CARRYING);
        run(2 * SECOND);
        assertThat(bridge.counter("links_up")).isBetween(1L, before - 1);

        cut.undo().run();
        run(3 * SECOND);
        assertThat(bridge.counter("links_up")).isEqualTo(before);
    }

    @Test
    @Slow
    void aFloodingCellSpendsItsAllowanceAtTheBrokers() {
        inject(Kind.FLOOD, Target.CELL, Pick.RANDOM);
        run(2 * SECOND);

        assertThat(cluster.nodes(Role.BROKER)).anyMatch(node -> node.counter("dropped_total:over_allowance") > 0);
        assertThat(cluster.nodes(Role.REGISTRY)).allMatch(node -> node.counter("dropped_total:malformed") > 0);
    }

    @Test
    @Slow
    void aFloodingCellsForgeriesArriveAndAreRefused() {
        inject(Kind.FLOOD, Target.CELL, Pick.RANDOM);
        run(5 * SECOND);

        assertThat(cluster.nodes(Role.BROKER)).anyMatch(node -> node.counter("dropped_total:forged_entry") > 0);
        assertThat(cluster.nodes(Role.BROKER))
                .map(node -> node.machine(Broker.class).catalog().room("match"))
                .allMatch(room -> room.floor().speaker().isEmpty());
        assertThat(cluster.ok(new Read.GetRoom("match")).floor().speaker()).isEmpty();
    }

    @Test
    void aFloodsNoiseIsNotTakenForAudioToADeadServer() {
        inject(Kind.DESTROY, Target.VOICE, Pick.BUSIEST);
        run(11 * SECOND);
        inject(Kind.FLOOD, Target.BROKER, Pick.RANDOM);
        run(SECOND);

        assertThat(rig.staleSendNs()).isLessThan(SECOND);
    }

    @Test
    void norAreThePagesOfTheCatalog() {
        inject(Kind.DESTROY, Target.VOICE, Pick.BUSIEST);
        run(SECOND / 10);
        cluster.ok(new Write.CreateRoom("r".repeat(60)));
        run(2 * SECOND);

        assertThat(rig.staleSendNs()).isZero();
    }

    @Test
    void undoingOneFaultLeavesAnotherOnTheSameNode() {
        Injection step = inject(Kind.CLOCK_STEP, Target.VOICE, Pick.BUSIEST);
        assertThat(inject(Kind.CRASH, Target.VOICE, Pick.BUSIEST).victims()).isEqualTo(step.victims());
        step.undo().run();

        assertThat(cluster.node(names(step).getFirst()).isAlive()).isFalse();
    }

    @ParameterizedTest
    @EnumSource(value = Kind.class, mode = EnumSource.Mode.EXCLUDE, names = "DESTROY")
    @Slow
    void everyFaultIsUndone(Kind kind) {
        Injection injection =
                rig.inject(new Fault(kind, Target.MACHINE, Pick.MOST_ROLES, "", 0.5, SECOND / 3, 0.5, SECOND), this);
        assertThat(injection.victims()).hasSizeGreaterThanOrEqualTo(3);
        run(SECOND);
        injection.undo().run();
        run(2 * SECOND);

        assertThat(injection.victims())
                .allMatch(node -> cluster.node(node.name()).isRunning());
        assertThat(cluster.ok(new Read.GetRoom("match")))
                .extracting(RoomInfo::name)
                .isEqualTo("match");
        assertThat(Readiness.awaited(cluster.ok(new Read.GetCluster()))).isEmpty();
    }

    private Injection inject(Kind kind, Target target, Pick pick) {
        return rig.inject(new Fault(kind, target, pick, "match", 0, 0, 0, SECOND), this);
    }

    private void run(long durationNs) {
        rig.runUntil(rig.nowNs() + durationNs);
    }

    private static List<String> names(Injection injection) {
        return injection.victims().stream().map(Node::name).toList();
    }
}
