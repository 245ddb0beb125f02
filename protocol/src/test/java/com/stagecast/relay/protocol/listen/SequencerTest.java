package com.stagecast.relay.protocol.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import org.junit.jupiter.api.Test;

class SequencerTest {
    private final Sequencer sequencer = new Sequencer();

    @Test
    void letsNothingThroughThatIsNotPastTheMark() {
        assertThat(passes(5, 10, Lane.A, 1)).isTrue();

        assertThat(passes(5, 10, Lane.B, 1)).isFalse();
        assertThat(passes(5, 9, Lane.A, 1)).isFalse();
        assertThat(passes(4, 11, Lane.A, 1)).isFalse();
        assertThat(passes(6, 0, Lane.A, 1)).isTrue();
    }

    @Test
    void dropsABrokersFramesAfterItsSuccessorsInThatLaneAlone() {
        assertThat(passes(5, 10, Lane.A, 7)).isTrue();

        assertThat(passes(5, 11, Lane.A, 1)).isFalse();
        assertThat(passes(5, 11, Lane.B, 1)).isTrue();
    }

    private boolean passes(long grant, long sequence, Lane lane, long brokerEpoch) {
        sequencer.offer(new Frame(grant, sequence, false, 0, 20_000, 0, lane, brokerEpoch, new byte[0]), Mark.NONE, 0);
        return sequencer.poll(0) != null;
    }
}
