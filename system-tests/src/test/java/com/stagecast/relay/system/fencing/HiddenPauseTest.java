package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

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

    /** The broker renews its lease after the pause, but has promised its deadline before. One cell hears only that broker. */
    @ParameterizedTest
    @ValueSource(ints = {20, 60, 100, 140})
    void aHiddenPauseInAHandOffsCountdownLetsNoFencedFrameThrough(int afterMs) {
        stage.cluster.fleet().kill(stage.cluster.node("cell-1-bridge-b1").node());
        stage.world.after(afterMs * MS, () -> {
            broker.sleep(200 * MS);
            broker.stepWallClock(-200);
        });
        stage.grant("bob");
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
