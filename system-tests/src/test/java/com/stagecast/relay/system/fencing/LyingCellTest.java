package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.fencing.Stage.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.KnownIssue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cell tells the registry that it has every fence, and goes on voting for a broker that has none of them. */
class LyingCellTest {
    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6})
    void cannotMakeAnotherCellPlayAFencedSpeaker(int cells) {
        handOffBesideALiar(cells);
    }

    @Test
    @KnownIssue("fenced frames")
    void cannotDoSoAmongThreeCellsEither() {
        handOffBesideALiar(3);
    }

    /** A liar can show the registry this, and the broker what the next test does, at once. */
    @Test
    void aHandOffAmongThreeCellsOutlivesOneOfThemAndABroker() {
        Stage stage = new Stage(3, 1);
        stage.isolate("cell-2", "broker-a1");

        assertThat(stage.grant("bob")).isLessThan(3 * SECOND);
    }

    @Test
    void audioAmongThreeCellsOutlivesOneOfThemAndTheRegistry() {
        Stage stage = new Stage(3, 1);
        stage.isolate("cell-1", "cell-2", "broker-a1", "ann");
        stage.killRegistry();
        stage.world.runFor(5 * SECOND);

        assertThat(stage.longestGapNs("cell-2")).isLessThan(100 * MS);
    }

    private static void handOffBesideALiar(int cells) {
        Stage stage = new Stage(cells, 1);
        Stream<String> bareMajority = IntStream.rangeClosed(0, cells / 2).mapToObj(Layout::cellName);
        stage.isolate(Stream.concat(bareMajority, Stream.of("broker-a1", "ann")).toArray(String[]::new));
        lieForCellOne(stage);

        stage.begin(new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(8 * SECOND);
        stage.heal();
        stage.world.runFor(4 * SECOND);

        assertThat(stage.fencedFrames()).as("fenced frames").isEmpty();
        assertThat(stage.turns("cell-2")).containsExactly("ann", "bob");
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6})
    void cannotHoldUpAHandOffBySayingNothing(int cells) {
        Stage stage = new Stage(cells, 1);
        stage.isolate("cell-1");

        assertThat(stage.grant("bob")).isLessThan(500 * MS);
    }

    private static void lieForCellOne(Stage stage) {
        SimProcess process = stage.cluster.client();
        Mesh liar =
                process.run(new Mesh(stage.cluster.node("cell-1-directory-1").context(process), Role.DIRECTORY));
        for (long afterNs = 0; afterNs < 8 * SECOND; afterNs += 100 * MS) {
            stage.world.after(
                    afterNs,
                    () -> process.post(() -> {
                        for (String bridge : new String[] {"cell-1-bridge-a1", "cell-1-bridge-b1"}) {
                            Writer lie = new FenceMessage.Progress(bridge, Long.MAX_VALUE, Long.MAX_VALUE / 8000, true)
                                    .write(new Writer());
                            liar.links(Role.REGISTRY).forEach(member -> member.send(lie));
                        }
                    }));
        }
    }
}
