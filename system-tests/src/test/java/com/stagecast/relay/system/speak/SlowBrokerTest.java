package com.stagecast.relay.system.speak;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.Stall;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A broker that answers the registry, but has time for only a third of its audio. */
@Slow
class SlowBrokerTest {
    private static final int ROOMS = 60;
    private static final int FRAMES_A_SECOND = 50 * ROOMS;

    private final Stage stage = new Stage(1);
    private final Node first = stage.broker(Lane.A);
    private final Node twin = stage.broker(Lane.B);
    private final SimNode spare = stage.cluster.node("broker-a2");

    @BeforeEach
    void openRooms() {
        for (int i = 0; i < ROOMS; i++) {
            String room = "small" + i;
            stage.cluster.ok(new Write.CreateRoom(room));
            stage.cluster.ok(new Write.GrantFloor(room, "host"));
            stage.listen("guest", room, _ -> {});
            var _ = stage.new Caster(stage.cluster.token("host", room, Claims.Access.SPEAKER), SpeakerOptions.DEFAULT);
        }
        stage.ann(SpeakerOptions.DEFAULT);
        stage.run(3 * SECOND);
    }

    @Test
    void itsLaneIsBackAsSoonAsADeadOnesIs() {
        stage.cluster.fleet().kill(first);
        long afterDeathNs = timeUntilItCarries(spare);
        stage.cluster.fleet().start(first);
        stage.run(4 * SECOND);

        slowDown(spare.node());
        long afterSlowingNs = timeUntilItCarries(stage.cluster.node(first.name()));

        assertThat(afterSlowingNs).isLessThanOrEqualTo(afterDeathNs);
        assertThat(deposals()).isOne();
        assertThat(stage.longestGapMs()).isLessThanOrEqualTo(100);
    }

    @Test
    void nobodyIsReplacedWhenBothLanesAreSlow() {
        slowDown(first);
        slowDown(twin);
        stage.run(6 * SECOND);

        assertThat(stage.cluster.node(first.name()).counter("dropped_total:broker_behind"))
                .isGreaterThan(3 * FRAMES_A_SECOND);
        assertThat(List.of(stage.broker(Lane.A), stage.broker(Lane.B))).containsExactly(first, twin);
    }

    @Test
    void aSpareThatProvesNoBetterKeepsTheSlot() {
        slowDown(first);
        slowDown(spare.node());
        stage.run(12 * SECOND);

        assertThat(deposals()).isOne();
        assertThat(stage.broker(Lane.A)).isEqualTo(spare.node());
    }

    @Test
    void itIsNotReplacedByASpareWhoseMachineMostlyStandsStill() {
        long nowNs = stage.now();
        spare.process()
                .setStalls(LongStream.range(0, 400).mapToObj(i -> new Stall(0, 17 * MS).laterBy(nowNs + i * 23 * MS)));
        stage.run(2 * SECOND);

        slowDown(first);
        stage.run(5 * SECOND);

        assertThat(deposals()).isZero();
        assertThat(stage.broker(Lane.A)).isEqualTo(first);
    }

    @Test
    void aBrokerThatShedsOneBacklogKeepsItsSlot() {
        SimProcess broker = stage.cluster.node(first.name()).process();
        broker.setDatagramCostNs(10_000);

        broker.pause();
        stage.run(450 * MS);
        broker.resume();
        stage.run(3 * SECOND);

        assertThat(stage.cluster.node(first.name()).counter("dropped_total:broker_behind"))
                .isPositive();
        assertThat(stage.broker(Lane.A)).isEqualTo(first);
    }

    private void slowDown(Node broker) {
        SimProcess process = stage.cluster.node(broker.name()).process();
        process.setDatagramCostNs(10_000);
        process.setCostNs("frames_admitted_total", 3 * SECOND / FRAMES_A_SECOND);
    }

    private long timeUntilItCarries(SimNode broker) {
        long fromNs = stage.now();
        long before = broker.counter("frames_admitted_total");
        stage.cluster.world().runUntil(() -> broker.counter("frames_admitted_total") > before + 5 * ROOMS, 10 * SECOND);
        return stage.now() - fromNs;
    }

    private long deposals() {
        return stage.cluster.nodes(Role.REGISTRY).stream()
                .mapToLong(member -> member.counter("deposals_total:shedding"))
                .sum();
    }
}
