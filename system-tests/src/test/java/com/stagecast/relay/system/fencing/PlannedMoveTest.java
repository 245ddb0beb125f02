package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.MixKind;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A room has only one lane to rely on while a slot moves, and that lane may be lost just then. */
class PlannedMoveTest {
    @ParameterizedTest
    @Slow
    @CsvSource({
        "cell-1-bridge-a1, 0, 200",
        "cell-1-bridge-a1, 80, 200",
        "cell-1-bridge-a1, 150, 40",
        "broker-a1, 0, 200",
        "broker-a1, 80, 200",
        "broker-a1, 150, 40"
    })
    void staysUnder500MsWheneverTheOtherLaneIsLost(String lost, int laneRoundTripMs, int phoneRoundTripMs) {
        for (long atNs = 0; atNs < 500 * MS; atNs += 55 * MS) {
            Stage stage = beginMove(laneRoundTripMs, phoneRoundTripMs, atNs);
            stage.world.runFor(atNs);
            stage.kill(lost);
            stage.world.runFor(2 * SECOND);

            String when = "lost %d ms into the move".formatted(atNs / MS);
            assertThat(stage.longestGapNs("cell-1")).as(when).isLessThan(500 * MS);
            assertThat(stage.longestGapNs("phone")).as(when).isLessThan(500 * MS);
            assertThat(stage.fencedFrames()).as(when).isEmpty();
        }
    }

    /** The deposed broker's frames expire on their long way, and the barrier takes its round trips on top. */
    @Test
    @KnownIssue("a far listener, behind a far lane")
    void staysUnder500MsForAFarListenerWhenAFarLaneMovesAndTheNearOneIsLost() {
        for (long atNs = 0; atNs < 200 * MS; atNs += 55 * MS) {
            Stage stage = beginMove(150, 200, atNs);
            stage.world.runFor(atNs);
            stage.kill("cell-1-bridge-a1");
            stage.world.runFor(2 * SECOND);

            assertThat(stage.longestGapNs("phone"))
                    .as("a far listener, behind a far lane")
                    .isLessThan(500 * MS);
        }
    }

    /** The first copy of a frame wins, and the deposed broker's last ones do not live long enough to reach a far listener. */
    @Test
    void costsAFarListenerNoFrameWhenTheFasterLaneMoves() {
        Stage stage = new Stage(3, 1);
        stage.delay("broker-b1", 30 * MS);
        stage.world.runFor(SECOND);
        stage.cluster.ok(new Write.Drain(Write.Target.NODE, "broker-a1", 60_000));
        stage.world.runFor(3 * SECOND);

        assertThat(stage.slot(Lane.A).broker()).isEqualTo("broker-a2");
        List<Stage.Played> heard = stage.heardBy(Stage.FAR);
        assertThat(heard.getLast().frame().sequence() - heard.getFirst().frame().sequence() + 1)
                .isEqualTo(heard.size());
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @Test
    void waitsForAVoiceThatReachesNoOtherBroker() {
        Stage stage = new Stage(3, 1);
        stage.cluster.ok(new Write.SetStage(Stage.ROOM, List.of(new StageVoice("ann"), new StageVoice("bob"))));
        stage.harm(Stage.Harm.between("bob", "broker-b"));
        stage.world.runFor(6 * SECOND);

        stage.cluster.ok(new Write.Drain(Write.Target.NODE, "broker-a1", 60_000));
        stage.world.runFor(2 * SECOND);

        assertThat(stage.slot(Lane.A).broker()).isEqualTo("broker-a1");
    }

    @Test
    void bringsNoMoreStagesToAMainSlotThanItMayMix() {
        SimCluster cluster = SimCluster.start(Scale.of(4, 2, 100), 1);
        List<Node> spares =
                cluster.layout().nodes().stream().filter(Node::spare).toList();
        spares.forEach(cluster.fleet()::kill);
        for (int room = 0; room < MixKind.MOST_RESERVED_PER_SLOT + 2; room++) {
            cluster.ok(new Write.CreateRoom("room-" + room, Tier.MAIN));
            cluster.ok(new Write.SetStage("room-" + room, List.of(new StageVoice("ann"))));
        }
        List.of("small", "smaller").forEach(room -> cluster.ok(new Write.CreateRoom(room)));

        spares.forEach(cluster.fleet()::start);
        cluster.world().runFor(30 * SECOND);

        List<ClusterInfo.SlotInfo> slots = cluster.ok(new Read.GetCluster()).slots();
        assertThat(slots)
                .filteredOn(slot -> slot.tier() == Tier.MAIN)
                .extracting(ClusterInfo.SlotInfo::rooms)
                .containsExactly(MixKind.MOST_RESERVED_PER_SLOT, MixKind.MOST_RESERVED_PER_SLOT);
        cluster.world().runFor(6 * SECOND);
        assertThat(cluster.ok(new Read.GetCluster()).slots()).isEqualTo(slots);
    }

    /** Lane B's brokers are in another region than the speaker, the registry's leader and the listeners. */
    private static Stage beginMove(int laneRoundTripMs, int phoneRoundTripMs, long seed) {
        Scale scale = new Scale(3, 2, 100, List.of("home", "abroad"), 0, 0, 0, Servers.DEFAULT);
        Stage stage = new Stage(scale, seed, RoomInfo.Handoff.BARRIER);
        stage.harm((from, to, _) -> {
            if (from.equals("phone") || to.equals("phone")) {
                return phoneRoundTripMs * MS / 2;
            }
            return from.startsWith("broker-b") != to.startsWith("broker-b") ? laneRoundTripMs * MS / 2 : 0;
        });
        stage.listen("phone", "cell-1");
        stage.world.runFor(3 * SECOND);
        stage.cluster.ok(new Write.Drain(Write.Target.NODE, "broker-b1", 60_000));
        assertThat(stage.world.runUntil(() -> stage.slot(Lane.B).broker().isEmpty(), 5 * SECOND))
                .isTrue();
        return stage;
    }
}
