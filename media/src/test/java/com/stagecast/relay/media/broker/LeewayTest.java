package com.stagecast.relay.media.broker;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeewayTest {
    private static final long CAPTURE_NS = 10_000 * MS;
    private static final long ARRIVAL_NS = CAPTURE_NS + 300 * MS;

    private final FrameBuffer frame =
            new FrameBuffer().set(new Frame(1, 1, true, 0, 20_000, CAPTURE_NS, Lane.A, 1, new byte[1]));

    @Test
    void aBridgeCreditsNoMoreThanTheBrokerCountsOn() {
        Leeway.give(frame, 100 * MS, CAPTURE_NS);
        assertThat(frame.silentAtNs()).isEqualTo(CAPTURE_NS + 500 * MS);

        frame.credit(150 * MS, ARRIVAL_NS);

        assertThat(frame.expiresNs()).isEqualTo(CAPTURE_NS + 500 * MS);
        assertThat(frame.lifeUs()).isEqualTo(Frame.FULL_LIFE_US);
    }

    @Test
    void aVoiceServerCreditsOnlyWhatTheBridgeHasLeft() {
        Leeway.give(frame, 100 * MS, CAPTURE_NS);
        frame.credit(30 * MS, ARRIVAL_NS);

        frame.credit(90 * MS, ARRIVAL_NS);

        assertThat(frame.expiresNs()).isEqualTo(CAPTURE_NS + 500 * MS);
    }

    @Test
    void noFrameIsDatedAfterTheEndOfItsLease() {
        Leeway.give(frame, 100 * MS, CAPTURE_NS - 970 * MS);

        frame.credit(100 * MS, ARRIVAL_NS);

        assertThat(frame.captureNs()).isEqualTo(CAPTURE_NS + 30 * MS);
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 399, 400, 450, 499})
    void aDeadlineHoldsAndLeavesTheAgeAsItWas(int deadlineMs) {
        Leeway.give(frame, 100 * MS, CAPTURE_NS);
        frame.expireBy(CAPTURE_NS + deadlineMs * MS);

        frame.credit(100 * MS, ARRIVAL_NS);

        assertThat(frame.captureNs()).isEqualTo(CAPTURE_NS + 100 * MS);
        assertThat(frame.expiresNs() - CAPTURE_NS).isBetween((deadlineMs - 1) * MS, deadlineMs * MS);
    }
}
