package com.stagecast.relay.media.roll;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Budgets;
import org.junit.jupiter.api.Test;

class ReadDelayTest {
    private final ReadDelay delay = new ReadDelay(0);
    private long nowNs;

    @Test
    void aBacklogInTheSocketCountsHoweverLongItStands() {
        hear(60_000, 0, 100);

        assertThat(delay.ns()).isEqualTo(100 * MS);
    }

    @Test
    void aDelayOnTheWayCountsOnlyUntilItHasStood() {
        hear(3000, 0, 0);
        hear(1500, 160, 0);
        assertThat(delay.ns()).isEqualTo(160 * MS);

        hear(3000, 160, 0);
        assertThat(delay.ns()).isZero();
    }

    @Test
    void aLongerRouteHidesNoBacklogWhileItLastsOrAfterwards() {
        hear(5000, 160, 0);
        hear(20, 160, 100);
        assertThat(delay.ns()).isEqualTo(100 * MS);

        hear(20, 0, 100);
        assertThat(delay.ns()).isEqualTo(100 * MS);
    }

    private void hear(long forMs, long onTheWayMs, long inSocketMs) {
        for (long endNs = nowNs + forMs * MS; nowNs < endNs; nowNs += Budgets.ROLL_CALL_NS) {
            delay.onCall((onTheWayMs + inSocketMs) * MS, inSocketMs * MS, MS / 5, nowNs);
        }
    }
}
