package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.ClusterInfo.NodeInfo;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.media.stream.Homecoming;
import com.stagecast.relay.system.fencing.Stage.Harm;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deploy restarts one lane's node, waits until it is ready, and restarts the other's. */
class RestartInTurnTest {
    @ParameterizedTest
    @ValueSource(strings = {"broker-", "cell-1-bridge-"})
    @Slow
    void losesNoFrame(String role) {
        for (long downNs = 0; downNs < 500 * MS; downNs += 150 * MS) {
            Stage stage = new Stage(3, downNs);

            for (String node : List.of(role + "a1", role + "b1")) {
                stage.kill(node);
                stage.world.runFor(downNs);
                stage.start(node);
                stage.world.runUntil(() -> stage.cluster.node(node).counter(Homecoming.GAUGE) > 0, 5 * SECOND);
                assertThat(stage.cluster.node(node).counter(Homecoming.GAUGE)).isOne();
            }

            assertThat(stage.longestGapNs("cell-1")).isLessThan(100 * MS);
        }
    }

    @Test
    void aBridgeThatMissesItsBrokerIsShownInTroubleWhileThatLasts() {
        Stage stage = new Stage(3, 1);
        assertThat(troubles(stage)).isEmpty();

        stage.harm((from, to, _) -> from.startsWith("broker-a") && to.equals("cell-1-bridge-a1") ? Harm.LOST : 0);
        stage.world.runFor(5 * SECOND);
        assertThat(troubles(stage)).contains("cell-1-bridge-a1 gets no audio from broker-a1");
        assertThat(troubles(stage)).allMatch(trouble -> trouble.startsWith("cell-1-"));

        stage.harm(Harm.NONE);
        stage.world.runFor(5 * SECOND);
        assertThat(troubles(stage)).isEmpty();
    }

    @Test
    void soIsAVoiceServerThatOneLaneDoesNotReach() {
        Stage stage = new Stage(3, 1);

        stage.harm(Harm.between("cell-1-bridge-a", "cell-1-voice"));
        stage.world.runFor(5 * SECOND);
        assertThat(troubles(stage)).hasSize(2).allMatch(trouble -> trouble.matches("cell-1-voice.* lane A"));

        stage.harm(Harm.NONE);
        stage.world.runFor(5 * SECOND);
        assertThat(troubles(stage)).isEmpty();
    }

    private static List<String> troubles(Stage stage) {
        return stage.cluster.ok(new Read.GetCluster()).nodes().stream()
                .map(NodeInfo::trouble)
                .filter(trouble -> !trouble.isEmpty())
                .toList();
    }

    @Test
    void bridgesSubscribeAgainAsSoonAsTheirBrokerKnowsTheRooms() {
        for (long waitNs = SECOND; waitNs < 2 * SECOND; waitNs += 250 * MS) {
            Stage stage = new Stage(3, waitNs);
            stage.kill("broker-a2"); // so that the slot stays
            stage.harm((from, to, _) -> to.equals("broker-a1") && from.matches("(registry|broker).*") ? Harm.LOST : 0);
            stage.restart("broker-a1");
            stage.world.runFor(waitNs);

            stage.harm(Harm.NONE);
            stage.world.runUntil(
                    () -> stage.cluster.node("broker-a1").counter(CatalogFeed.CAUGHT_UP_GAUGE) > 0, 3 * SECOND);
            stage.world.runFor(400 * MS);

            assertThat(stage.cluster.node("broker-a1").counter("rooms")).isOne();
        }
    }
}
