package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.KnownIssue;
import org.junit.jupiter.api.Test;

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
    @KnownIssue("frames played after the successor's first")
    void norDoesOneThatIsHiddenFromBoth() {
        broker.sleep(PAUSE_NS);
        broker.stepWallClock(-PAUSE_NS / MS);

        assertFencedThroughAHandOff();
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
