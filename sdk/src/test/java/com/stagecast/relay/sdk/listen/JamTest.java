package com.stagecast.relay.sdk.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Timing;
import org.junit.jupiter.api.Test;

class JamTest {
    private static final long SERVER = 1;
    private static final long STANDBY = 2;

    private final Jam jam = new Jam();
    private long nowNs = Timing.SECOND;

    @Test
    void audioThatTurnsSlowHoldsRepeatsBack() {
        hear(SERVER, 20, 100);
        hear(SERVER, 500, 100);

        assertThat(jam.waitNs(nowNs)).isEqualTo(1500 * Timing.MS);
    }

    @Test
    void aServerThatIsSlowBesideAPromptOneHoldsNothingBackWhenThatFails() {
        hear(SERVER, 700, 100);
        hear(STANDBY, 20, 100);
        hear(SERVER, 700, 2000);

        assertThat(jam.isOn(nowNs)).isFalse();
    }

    private void hear(long session, long delayMs, long forMs) {
        for (int ms = 0; ms < forMs; ms += 20) {
            nowNs += 20 * Timing.MS;
            jam.onAudio(session, delayMs * Timing.MS, nowNs);
        }
    }
}
