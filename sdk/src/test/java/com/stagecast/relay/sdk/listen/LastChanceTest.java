package com.stagecast.relay.sdk.listen;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.listen.AudioHead;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.SpeakerState;
import org.junit.jupiter.api.Test;

/** What a standby's first datagram does to the time at which the spare is dialled, if it is a beacon in speech. */
class LastChanceTest {
    private static final long NOW_NS = 5000 * MS;
    private static final AudioHead BEACON =
            new AudioHead(true, SpeakerState.CONNECTED, false, false, false, true, 135, 115, new Mark(1, 9));

    private final Reception heard = new Reception();

    @Test
    void aBeaconBehindFramesThatNeverCameBuysNoTime() {
        heard.onAudio(BEACON, 1, 0, true, false, true, 140 * MS, NOW_NS);

        assertThat(heard.lastChanceNs()).isLessThanOrEqualTo(NOW_NS);
    }

    @Test
    void oneThatOwesNothingIsGivenTheTimeThatItPromises() {
        heard.onAudio(BEACON, 1, 0, true, false, false, 140 * MS, NOW_NS);

        assertThat(heard.lastChanceNs()).isGreaterThan(NOW_NS + 135 * MS);
    }
}
