package com.stagecast.relay.drill.hosts;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.hosts.HostClock.Reading;
import com.stagecast.relay.drill.rig.real.Director;
import com.stagecast.relay.testing.RealTime;
import org.junit.jupiter.api.Test;

@RealTime
class ClockKeeperTest {
    private final Director director = new Director();
    private final long zeroNs = System.nanoTime();
    private final ClockKeeper keeper =
            new ClockKeeper(director, new Reading(zeroNs, 2 * MS), reading -> reading.roundTripNs() / 2);

    @Test
    void driftDoesNotAddUp() {
        long stepNs = MS / 8;
        for (int i = 1; i <= 80; i++) {
            assertThat(keeper.offer(new Reading(zeroNs + i * stepNs, 2 * MS))).isTrue();
        }

        assertThat(director.zeroNs()).isEqualTo(zeroNs + 10 * MS);
        assertThat(keeper.errorNs(null)).isEqualTo(MS + stepNs);
    }

    @Test
    void aPoorReadingIsPassedOverButCountsInFullIfItIsTheLast() {
        Reading poor = new Reading(zeroNs + 9 * MS, 20 * MS);

        assertThat(keeper.offer(poor)).isFalse();
        assertThat(director.zeroNs()).isEqualTo(zeroNs);
        assertThat(keeper.errorNs(poor)).isEqualTo(19 * MS);
    }

    @Test
    void anErrorThatWasPutRightStillCountsAndTheClockNeverRanBackwards() {
        keeper.offer(new Reading(zeroNs + 30 * MS, 2 * MS));

        long beforeNs = director.nowNs();
        boolean ranBackwards = false;
        for (long untilNs = beforeNs + Director.SLEW_NS; beforeNs < untilNs; ) {
            long nowNs = director.nowNs();
            ranBackwards |= nowNs < beforeNs;
            beforeNs = nowNs;
        }

        assertThat(ranBackwards).isFalse();
        assertThat(director.nowNs()).isLessThanOrEqualTo(System.nanoTime() - zeroNs - 30 * MS);
        assertThat(keeper.errorNs(new Reading(zeroNs + 30 * MS, 2 * MS))).isEqualTo(31 * MS);
    }
}
