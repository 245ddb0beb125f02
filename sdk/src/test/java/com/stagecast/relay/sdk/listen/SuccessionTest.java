package com.stagecast.relay.sdk.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import org.junit.jupiter.api.Test;

class SuccessionTest {
    private final Succession succession = new Succession();

    @Test
    void playsNothingOfASpeakerOrABrokerThatItsPredecessorSawFenced() {
        Succession predecessor = new Succession();
        predecessor.admit(frame(7, 99, Lane.B, 5, 0));
        predecessor.admit(frame(7, 100, Lane.A, 3, 0));
        succession.inherit(predecessor.fences());

        assertThat(succession.admit(frame(6, 500, Lane.A, 3, 0))).isFalse();
        assertThat(succession.admit(frame(7, 100, Lane.A, 3, 0))).isFalse();
        assertThat(succession.admit(frame(7, 101, Lane.A, 2, 0))).isFalse();
        assertThat(succession.admit(frame(7, 102, Lane.B, 4, 0))).isFalse();
        assertThat(succession.admit(frame(7, 103, Lane.A, 3, 0))).isTrue();
    }

    @Test
    void playsNothingThatCanHaveBeenCapturedBeforeItBegan() {
        succession.begin(Timing.SECOND);

        assertThat(succession.admit(frame(1, 1, Lane.A, 1, Timing.SECOND + Timing.WALL_SKEW_NS - 1)))
                .isFalse();
        assertThat(succession.admit(frame(1, 2, Lane.A, 1, Timing.SECOND + Timing.WALL_SKEW_NS)))
                .isTrue();
    }

    private static Frame frame(long grant, long sequence, Lane lane, long epoch, long captureNs) {
        return new Frame(grant, sequence, false, 0, 20_000, captureNs, Frame.FULL_LIFE_US, lane, epoch, new byte[1]);
    }
}
