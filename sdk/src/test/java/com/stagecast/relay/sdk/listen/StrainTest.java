package com.stagecast.relay.sdk.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.listen.AudioHead;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.wire.Timing;
import org.junit.jupiter.api.Test;

class StrainTest {
    private static final AudioHead HEAD =
            new AudioHead(true, SpeakerState.CONNECTED, false, false, false, false, 35, 0, Mark.NONE);

    private final Reception heard = new Reception();

    @Test
    void aDatagramThatWasOnlyOvertakenIsNoLoss() {
        hear(1000, 1010, 0);
        hear(1401, 1411, 14);
        assertThat(heard.strainMs()).isEqualTo(70);

        hear(1400, 1412, 0);
        assertThat(heard.strainMs()).isZero();
    }

    @Test
    void lossCountsAsAShortQueueAndAddsNothingToALongerOne() {
        hear(1000, 1010, 0);
        hear(1020, 1080, 0);
        assertThat(heard.strainMs()).isBetween(45, 50);

        hear(1140, 1200, 5);
        assertThat(heard.strainMs()).isEqualTo(70);

        hear(1260, 1420, 5);
        assertThat(heard.strainMs()).isBetween(145, 150);
    }

    private void hear(long sentMs, long cameMs, int missed) {
        heard.count(1, missed, cameMs * Timing.MS);
        heard.onAudio(HEAD, sentMs * 1000, 0, true, false, false, 20 * Timing.MS, cameMs * Timing.MS);
    }
}
