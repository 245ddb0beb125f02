package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BrokerReplacementTest {
    private final Stage stage = new Stage(3, 2);

    @AfterEach
    void playedNoFencedFrame() {
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"killed", "paused", "deaf", "cut off"})
    void bringsBothLanesBackWithinFiveSecondsAndLosesNoFrame(String fault) {
        switch (fault) {
            case "killed" -> stage.kill("broker-a1");
            case "paused" -> stage.pause("broker-a1");
            case "deaf" -> stage.deafen("broker-a1");
            default -> stage.isolate("broker-a1");
        }
        stage.world.runFor(5 * SECOND);

        stage.kill("broker-b1");
        stage.world.runFor(SECOND);

        assertThat(stage.slot(Lane.A).broker()).isEqualTo("broker-a2");
        assertLostNoFrame();
    }

    @Test
    void silencesADrainedBrokerBeforeItsSuccessorStarts() {
        stage.delay("broker-b1", 30 * MS); // so that lane A's copies are the ones played
        stage.cluster.ok(new Write.Drain(Write.Target.NODE, "broker-a1", 1000));
        stage.world.runFor(3 * SECOND);

        assertThat(stage.slot(Lane.A).broker()).isEqualTo("broker-a2");
        assertThat(stage.played.getLast().frame().brokerEpoch())
                .isEqualTo(stage.slot(Lane.A).epoch());
        assertLostNoFrame();
    }

    @Test
    void staysUnder500MsWhenTheOtherLanesBridgeIsLostInAPlannedMove() {
        stage.harm((from, to, _) -> from.equals("broker-b2") || to.equals("broker-b2") ? 40 * MS : 0);
        stage.cluster.ok(new Write.Drain(Write.Target.NODE, "broker-b1", 60_000));
        assertThat(stage.world.runUntil(() -> stage.slot(Lane.B).broker().isEmpty(), 5 * SECOND))
                .isTrue();

        stage.kill("cell-1-bridge-a1");
        stage.world.runFor(2 * SECOND);

        assertThat(stage.longestGapNs("cell-1")).as("the gap in a move").isLessThan(500 * MS);
    }

    @Test
    void movesASlotOnceForABrokerThatFlaps() {
        flap("broker-a1", 1);
        stage.world.runFor(2 * SECOND);
        Slot moved = stage.slot(Lane.A);

        flap("broker-a1", 10);

        assertThat(moved.broker()).isEqualTo("broker-a2");
        assertThat(stage.slot(Lane.A)).isEqualTo(moved);
        assertLostNoFrame();
    }

    @Test
    void leavesASlotWithAFlappingBrokerThatHasNoSuccessor() {
        stage.kill("broker-a2");
        Slot before = stage.slot(Lane.A);

        flap("broker-a1", 10);

        assertThat(stage.slot(Lane.A)).isEqualTo(before);
        assertLostNoFrame();
    }

    @Test
    void keepsASlotVacantUntilABrokerOfItsLaneReturns() {
        stage.kill("broker-a1");
        stage.kill("broker-a2");
        stage.world.runFor(7 * SECOND);
        assertThat(stage.slot(Lane.A).broker()).isEmpty();
        assertThat(stage.grant("bob")).isLessThan(500 * MS);

        stage.start("broker-a1");
        stage.world.runFor(SECOND);

        assertThat(stage.slot(Lane.A).broker()).isEqualTo("broker-a1");
    }

    @Test
    void deposesNobodyWhenItIsTheRegistryThatIsCutOff() {
        List<Slot> before = List.of(stage.slot(Lane.A), stage.slot(Lane.B));

        stage.isolate("registry-1", "registry-2", "registry-3", "registry-4", "registry-5", "broker-a2", "broker-b2");
        stage.world.runFor(10 * SECOND);
        stage.heal();
        stage.world.runFor(3 * SECOND);

        assertThat(List.of(stage.slot(Lane.A), stage.slot(Lane.B))).isEqualTo(before);
        assertLostNoFrame();
    }

    @Test
    void deposesNobodyWhoseBarrierCouldNotPass() {
        Slot before = stage.slot(Lane.A);
        stage.harm(Stage.Harm.between("registry", "cell"));
        stage.world.runFor(2 * SECOND);

        stage.pause("broker-a1");
        stage.world.runFor(3 * SECOND);

        assertThat(stage.slot(Lane.A)).isEqualTo(before);
    }

    /** No room needs this broker, so only the barrier's prospects keep it in its slot. */
    @Test
    void deposesNoIdleBrokerWhoseBarrierCouldNotPass() {
        Stage pool = new Stage(4, 3);
        List<Slot> before = List.copyOf(pool.catalog().slots());
        pool.harm(Stage.Harm.between("registry", "cell"));
        pool.world.runFor(2 * SECOND);

        pool.pause("broker-a2");
        pool.world.runFor(3 * SECOND);

        assertThat(pool.catalog().slots()).containsExactlyElementsOf(before);
    }

    @Test
    void deposesNobodyForSilenceWhileTheRegistryWasPaused() {
        List<Slot> before = List.of(stage.slot(Lane.A), stage.slot(Lane.B));

        stage.delay("broker-b1", 99 * MS); // so that only its answer waits in the leader's socket
        stage.world.runFor(SECOND);
        SimNode leader = stage.cluster.node(stage.leader());
        List<String> members = stage.cluster.nodes(Role.REGISTRY).stream()
                .map(each -> each.node().name())
                .toList();

        members.forEach(stage::pause);
        leader.process()
                .post(() -> leader.machine(Registry.class).call("", new Write.GrantFloor(Stage.ROOM, "bob"), _ -> {}));
        stage.world.runFor(800 * MS);
        members.forEach(stage::resume);
        stage.world.runFor(3 * SECOND);

        assertThat(List.of(stage.slot(Lane.A), stage.slot(Lane.B))).isEqualTo(before);
    }

    /** No room's other lane has a say in these slots. */
    @Test
    void deposesNoIdleBrokerForThePauseEither() {
        Stage pool = new Stage(4, 3);
        List<Slot> before = List.copyOf(pool.catalog().slots());
        pool.delay("broker-b2", 99 * MS);
        pool.world.runFor(SECOND);
        List<String> members = pool.cluster.nodes(Role.REGISTRY).stream()
                .map(each -> each.node().name())
                .toList();

        for (int pauses = 0; pauses < 5; pauses++) {
            members.forEach(pool::pause);
            pool.world.runFor(6 * SECOND);
            members.forEach(pool::resume);
            pool.world.runFor(3 * SECOND + 17 * MS);
        }

        assertThat(pool.catalog().slots()).containsExactlyElementsOf(before);
    }

    @Test
    void deposesNobodyForAHandOffThatThePauseInterrupted() {
        List<Slot> before = List.of(stage.slot(Lane.A), stage.slot(Lane.B));
        stage.delay("broker-b1", 99 * MS);
        stage.world.runFor(SECOND);
        List<String> members = stage.cluster.nodes(Role.REGISTRY).stream()
                .map(each -> each.node().name())
                .toList();

        stage.begin(new Write.GrantFloor(Stage.ROOM, "bob"));
        stage.world.runFor(20 * MS);
        members.forEach(stage::pause);
        stage.world.runFor(800 * MS);
        members.forEach(stage::resume);
        stage.world.runFor(3 * SECOND);

        assertThat(List.of(stage.slot(Lane.A), stage.slot(Lane.B))).isEqualTo(before);
    }

    @Test
    void restoresAudioFromTheSparesWhenBothLanesDie() {
        stage.kill("broker-a1");
        stage.kill("broker-b1");
        stage.world.runFor(SECOND);

        assertThat(stage.await(_ -> true)).isLessThan(8 * SECOND);
    }

    @Test
    void countsItsSlotsAsUnansweredWhenEveryBrokerDies() {
        List<SimNode> members = stage.cluster.nodes(Role.REGISTRY);
        assertThat(members).allMatch(member -> member.counter("slots_unanswered") == 0);

        stage.cluster
                .nodes(Role.BROKER)
                .forEach(broker -> stage.kill(broker.node().name()));
        stage.world.runFor(10 * SECOND);

        assertThat(members).allMatch(member -> member.counter("slots_unanswered") == 2);
    }

    @Test
    void sharesALanesSlotsOutAgainOnceABrokerHasBeenBackForAWhile() {
        Stage pool = new Stage(4, 3);
        pool.kill("broker-a1");
        pool.kill("broker-a3");
        pool.world.runFor(4 * SECOND);
        pool.start("broker-a1");

        pool.world.runFor(25 * SECOND);
        assertThat(pool.slot(Lane.A).broker()).isEqualTo("broker-a2");
        pool.world.runFor(7 * SECOND);
        assertThat(pool.slot(Lane.A).broker()).isEqualTo("broker-a1");
        assertThat(pool.longestGapNs("cell-1")).isLessThan(100 * MS);
    }

    @Test
    void forwardsNothingFromASlotThatItHasLost() {
        stage.deafen("ann"); // so that she goes on sending to it

        stage.cluster.ok(new Write.Drain(Write.Target.NODE, "broker-a1", 1000));
        assertThat(stage.world.runUntil(() -> !stage.slot(Lane.A).deposed().isEmpty(), 100 * MS))
                .isTrue();
        stage.world.runFor(Timing.MAX_AGE_NS + 5 * MS); // by when the frames from before that have expired

        assertThat(stage.admittedInASecond("broker-a1")).isZero();
    }

    @Test
    void givesADeposedBrokersLastFramesNoLifeBeyondItsEarlierOnes() {
        long epoch = stage.slot(Lane.A).epoch();
        stage.deafen("ann"); // so that she goes on sending to it
        stage.cluster.ok(new Write.Drain(Write.Target.NODE, "broker-a1", 1000));
        assertThat(stage.world.runUntil(() -> !stage.slot(Lane.A).deposed().isEmpty(), 100 * MS))
                .isTrue();
        long deposedNs = stage.world.nowNs();

        stage.kill("broker-b1"); // so that its copies are the ones played
        stage.world.runFor(SECOND);

        assertThat(stage.played)
                .filteredOn(
                        each -> each.frame().lane() == Lane.A && each.frame().brokerEpoch() == epoch)
                .extracting(each -> each.atNs() - deposedNs)
                .anyMatch(afterNs -> afterNs > 200 * MS)
                .allMatch(afterNs -> afterNs < Timing.MAX_AGE_NS);
    }

    private void flap(String broker, int times) {
        for (int i = 0; i < times; i++) {
            stage.pause(broker);
            stage.world.runFor(1500 * MS);
            stage.resume(broker);
            stage.world.runFor(SECOND);
        }
    }

    private void assertLostNoFrame() {
        List<Stage.Played> heard = stage.heardBy("cell-1");
        assertThat(heard).hasSize((int)
                (heard.getLast().frame().sequence() - heard.getFirst().frame().sequence() + 1));
        assertThat(stage.longestGapNs("cell-1")).isLessThan(100 * MS);
    }
}
