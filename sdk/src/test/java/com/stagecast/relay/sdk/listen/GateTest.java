package com.stagecast.relay.sdk.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import org.junit.jupiter.api.Test;

class GateTest {
    @Test
    void handsOverNoFrameThatCouldBe400MsOldByThenWhateverLifeItWasGiven() {
        Frame frame = new Frame(1, 1, false, 0, 20_000, 0, 1_000_000, Lane.A, 1, new byte[1]);

        assertThat(Gate.isInTime(frame, 379 * Timing.MS)).isTrue();
        assertThat(Gate.isInTime(frame, 381 * Timing.MS)).isFalse();
    }
}
