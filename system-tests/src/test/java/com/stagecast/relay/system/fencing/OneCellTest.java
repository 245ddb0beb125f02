package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.fencing.Stage.FAR;
import static com.stagecast.relay.system.fencing.Stage.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Hand-offs where each lane has a single voter, and so none to spare. */
class OneCellTest {
    private static final String BRIDGE = "cell-1-bridge-a1";

    private final Stage stage = new Stage(1, 1);

    @AfterEach
    void playedNoFencedFrame() {
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @Test
    void handsOffWhileABridgeIsDown() {
        stage.kill(BRIDGE);
        stage.world.runFor(2 * SECOND);

        assertThat(stage.grant("bob")).isLessThan(500 * MS);
        stage.world.runFor(SECOND);
        assertThat(stage.turns(FAR)).containsExactly("ann", "bob");
    }

    @Test
    void givesABrokerThatForgotTheFenceNoLeaseFromTheBridgeThatMissedIt() {
        stage.isolate(BRIDGE, "broker-b2", "ann");
        stage.grant("bob");
        stage.isolate(BRIDGE, "broker-b2", "ann", "broker-a1");
        stage.restart("broker-a1");
        stage.world.runFor(5 * SECOND);

        assertThat(stage.admittedInASecond("broker-a1")).isZero();
        assertThat(stage.cluster.node("broker-a1").counter("dropped_total:no_lease"))
                .isPositive();
    }

    @Test
    void staysPendingWhileALaneMayBeCarryingOnAlone() {
        stage.isolate(BRIDGE, "broker-a1", "ann", "cell-1-voice-1", "cell-1-voice-2", "cell-1", FAR);
        var answers = stage.begin(new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(4 * SECOND);

        assertThat(answers).isEmpty();
        assertThat(stage.longestGapNs("cell-1")).isLessThan(500 * MS);
    }
}
