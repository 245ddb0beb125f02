package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.sim.SimProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker is paused while it is cut off with the holder and one cell, and the others hand the floor over. */
class HiddenPauseTest {
    private static final long PAUSE_NS = 4 * SECOND;

    private final Stage stage = new Stage(3, 1);
    private final SimProcess broker = stage.cluster.node("broker-a1").process();

    @Test
    void aPauseThatItsClocksShowLetsNoFencedFrameThrough() {
        broker.pause();
        stage.world.after(PAUSE_NS, broker::resume);

        assertFencedThroughAHandOff();
    }

    @Test
    void aPauseThatIsHiddenFromItsClocksLetsNoFencedFrameThrough() {
        broker.sleep(PAUSE_NS);
        broker.stepWallClock(-PAUSE_NS / MS);

        assertFencedThroughAHandOff();
    }

    /** The broker renews its lease after the pause, but has promised its deadline before. The holder and one cell hear only that broker. */
    @ParameterizedTest
    @ValueSource(ints = {0, 40, 80, 120, 160})
    void aHiddenPauseInAHandOffsCountdownLetsNoFencedFrameThrough(int phaseMs) {
        stage.kill("cell-1-bridge-b1");
        stage.harm((from, to, _) -> from.equals("broker-b1") && to.equals("ann") ? Stage.Harm.LOST : 0);
        stage.world.runFor(phaseMs * MS);
        stage.world.after(60 * MS, () -> {
            stage.killRegistry(); // or it would tell the broker when the hand-off is over
            broker.sleep(200 * MS);
            broker.stepWallClock(-200);
        });
        stage.cluster.call("to-bob", new Write.GrantFloor(Stage.ROOM, "bob"), _ -> {});
        stage.world.runFor(2 * SECOND);

        assertThat(stage.turns("cell-1")).containsExactly("ann", "bob");
        assertThat(stage.fencedFrames()).isEmpty();
    }

    private void assertFencedThroughAHandOff() {
        stage.isolate("cell-1", "broker-a1", "ann");
        stage.grant("bob");
        stage.world.runFor(PAUSE_NS + 2 * SECOND);

        assertThat(stage.turns("cell-2")).containsExactly("ann", "bob");
        assertThat(stage.fencedFrames())
                .as("frames played after the successor's first")
                .isEmpty();
    }
}
