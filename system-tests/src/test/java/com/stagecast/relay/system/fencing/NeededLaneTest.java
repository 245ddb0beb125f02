package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.system.fencing.Stage.Harm;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker that may be carrying a room keeps its slot until the room's other lane is known to do the same. */
class NeededLaneTest {
    private static final List<String> ROOMS_BROKERS = List.of("broker-a1", "broker-b1");

    @Test
    void deposesNeitherOfARoomsBrokersWhenOnlyTheRegistryMissesThem() {
        Stage stage = new Stage(4, 1); // with two slots in each lane
        List<Slot> before = slots(stage);

        stage.harm((from, to, _) -> (from.startsWith("registry") && ROOMS_BROKERS.contains(to))
                        || (to.startsWith("registry") && ROOMS_BROKERS.contains(from))
                ? Harm.LOST
                : 0);
        stage.world.runFor(8 * SECOND);

        assertThat(slots(stage)).isEqualTo(before);
        assertThat(stage.longestGapNs("cell-1")).isLessThan(100 * MS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"broker-.1", "broker-a1"})
    void deposesNoFarBrokerWhenACutOffRegistryComesBack(String far) {
        Stage stage = new Stage(4, 1);
        List<Slot> before = slots(stage);
        Harm distance = (from, to, _) -> from.matches(far) != to.matches(far) ? 70 * MS : 0;

        stage.harm((from, to, bytes) -> from.startsWith("registry") != to.startsWith("registry")
                ? Harm.LOST
                : distance.delayNs(from, to, bytes));
        stage.world.runFor(10 * SECOND);
        stage.harm(distance);
        stage.world.runFor(5 * SECOND);

        assertThat(slots(stage)).isEqualTo(before);
    }

    @Test
    void takesNoBrokerForIdleBeforeTheBridgesHaveReportedAgain() {
        for (long cutNs = 6 * SECOND; cutNs < 6200 * MS; cutNs += 40 * MS) {
            Stage stage =
                    new Stage(Scale.of(1, 3, 100), 1, RoomInfo.Handoff.BARRIER); // its seconds report by themselves
            List<Slot> before = slots(stage);
            stage.harm((from, to, _) -> from.startsWith("registry") != to.startsWith("registry") ? Harm.LOST : 0);
            stage.world.runFor(cutNs);

            stage.harm((from, to, _) -> (from.equals("broker-a1") && to.startsWith("registry"))
                            || (from.equals("cell-1-bridge-a1") && to.contains("directory"))
                    ? Harm.LOST
                    : 0);
            stage.world.runFor(300 * MS);
            stage.harm(Harm.NONE);
            stage.world.runFor(3 * SECOND);

            assertThat(slots(stage)).isEqualTo(before);
        }
    }

    @Test
    void takesNoSilentBrokerForIdleWhileNothingIsHeardOfAnyBridge() {
        Stage stage = new Stage(Scale.of(1, 3, 100), 1, RoomInfo.Handoff.BARRIER); // its seconds report by themselves
        List<Slot> before = slots(stage);
        Set<String> unheard = new HashSet<>(List.of("broker-a1", "broker-a2", "broker-b1", "broker-b2"));
        stage.harm((from, to, _) -> (unheard.contains(from) && to.startsWith("registry"))
                        || (from.startsWith("cell-1-bridge") && (to.contains("directory") || to.equals("broker-b1")))
                ? Harm.LOST
                : 0);
        stage.world.runFor(6 * SECOND);

        unheard.remove("broker-b1");
        stage.world.runFor(500 * MS);

        assertThat(slots(stage)).isEqualTo(before);
    }

    @Test
    void movesNoSlotWhileItsLaneIsSomeCellsOnlyOne() {
        Stage stage = new Stage(3, 1);
        stage.kill("cell-1-bridge-b1");
        stage.world.runFor(SECOND);

        stage.cluster.ok(new Write.Drain(Write.Target.NODE, "broker-a1", 1000));
        stage.world.runFor(5 * SECOND);
        assertThat(stage.slot(Lane.A).broker()).isEqualTo("broker-a1");

        stage.start("cell-1-bridge-b1");
        stage.world.runFor(6 * SECOND);
        assertThat(stage.slot(Lane.A).broker()).isEqualTo("broker-a2");
        assertThat(stage.longestGapNs("cell-1")).isLessThan(100 * MS);
    }

    @Test
    void movesNoSlotWhileACellThatRunsDoesNotReport() {
        Stage stage = new Stage(3, 1);
        stage.harm((from, to, _) ->
                from.startsWith("cell-1-directory") || (from.startsWith("broker-b") && to.equals("cell-1-bridge-b1"))
                        ? Harm.LOST
                        : 0);
        stage.world.runFor(2 * SECOND);
        stage.cluster.ok(new Write.Drain(Write.Target.NODE, "broker-a1", 1000));
        stage.world.runFor(5 * SECOND);
        assertThat(stage.longestGapNs("cell-1")).isLessThan(100 * MS);
        assertThat(stage.slot(Lane.A).broker()).isEqualTo("broker-a1");

        stage.cluster.ok(new Write.Drain(Write.Target.CELL, "cell-1", 1000, true));
        stage.world.runFor(3 * SECOND);

        assertThat(stage.slot(Lane.A).broker()).isEqualTo("broker-a2");
    }

    @Test
    void replacesADeadBrokerThatWasSomeCellsOnlyOne() {
        Stage stage = new Stage(3, 1);
        stage.kill("cell-1-bridge-b1");
        stage.kill("broker-a1");
        stage.world.runFor(SECOND);

        assertThat(stage.await(each -> each.listener().equals("cell-1"))).isLessThan(2 * SECOND);
    }

    @Test
    void movesASlotWhileAWholeCellIsDead() {
        Stage stage = new Stage(3, 1);
        stage.isolate("cell-2");

        stage.cluster.ok(new Write.Drain(Write.Target.NODE, "broker-a1", 1000));
        stage.world.runFor(5 * SECOND);

        assertThat(stage.slot(Lane.A).broker()).isEqualTo("broker-a2");
    }

    @Test
    void movesTheSecondOfARoomsSlotsOnlyOnceTheFirstCarriesAgain() {
        Stage stage = new Stage(3, 1);
        stage.harm((from, to, _) -> from.equals("ann") || to.equals("ann") ? 90 * MS : 0);
        stage.world.runFor(2 * SECOND);
        long sinceNs = stage.world.nowNs();

        ROOMS_BROKERS.forEach(broker -> stage.cluster.ok(new Write.Drain(Write.Target.NODE, broker, 0)));
        stage.world.runFor(8 * SECOND);

        assertThat(slots(stage)).extracting(Slot::broker).containsExactly("broker-a2", "broker-b2");
        assertThat(stage.longestGapNs("cell-1", sinceNs)).isLessThan(100 * MS);
    }

    @Test
    void keepsTheOnlyBrokerThatTheHolderReachesUntilItsDrainsDeadline() {
        Stage stage = new Stage(3, 1);
        stage.harm(Harm.between("ann", "broker-b"));
        stage.world.runFor(3 * SECOND);

        stage.cluster.ok(new Write.Drain(Write.Target.NODE, "broker-a1", 5000));
        stage.world.runFor(4 * SECOND);
        assertThat(stage.longestGapNs("cell-1")).isLessThan(100 * MS);

        stage.world.runFor(2 * SECOND);
        assertThat(stage.slot(Lane.A).broker()).isEqualTo("broker-a2");
    }

    @Test
    void replacesABrokerThatAnswersTheRegistryAndReachesNoCell() {
        Stage stage = new Stage(3, 1);

        stage.harm(Harm.between("broker-a1", "cell"));
        stage.world.runFor(5 * SECOND);
        stage.kill("broker-b1");
        stage.world.runFor(SECOND);

        assertThat(stage.longestGapNs("cell-1")).isLessThan(100 * MS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSpeakerLeavesDeposedBrokersThatStillAnswerIt(boolean oneIsDead) {
        Stage stage = new Stage(3, 1);
        stage.harm((from, to, _) ->
                ROOMS_BROKERS.contains(from) != ROOMS_BROKERS.contains(to) && !from.equals("ann") && !to.equals("ann")
                        ? Harm.LOST
                        : 0);
        if (oneIsDead) {
            stage.kill("broker-b1");
        }
        stage.world.runUntil(() -> stage.slot(Lane.A).broker().equals("broker-a2"), 10 * SECOND);

        assertThat(stage.await(_ -> true)).isLessThan(1500 * MS);
    }

    private static List<Slot> slots(Stage stage) {
        return List.of(stage.slot(Lane.A), stage.slot(Lane.B));
    }
}
