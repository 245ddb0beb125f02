package com.stagecast.relay.host.linux;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.testing.RealTime;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

@RealTime
class BootClockTest {
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    private long monotonicNs = 100 * SECOND;
    private long suspendedNs = 7 * SECOND;
    private long heldUpNs;

    private final BootClock clock =
            new BootClock(() -> monotonicNs += heldUpNs, () -> (monotonicNs += heldUpNs) + suspendedNs);

    @Test
    void countsASuspendAtTheFirstReadingAfterIt() {
        long beforeNs = clock.read();
        assertThat(beforeNs).isEqualTo(monotonicNs);

        monotonicNs += SECOND / 100;
        suspendedNs += 60 * SECOND;

        assertThat(clock.read() - beforeNs).isEqualTo(60 * SECOND + SECOND / 100);
    }

    @Test
    void neitherLeapsNorGoesBackForAThreadThatIsHeldUp() {
        monotonicNs += SECOND;
        suspendedNs += 60 * SECOND;
        long aheadNs = clock.read() - monotonicNs;

        heldUpNs = SECOND;
        var _ = clock.read();
        heldUpNs = 0;

        assertThat(clock.read() - monotonicNs).isEqualTo(aheadNs);
    }

    @Test
    void isTheMonotonicClockOnAMachineThatStaysAwake() throws InterruptedException {
        var _ = BootClock.nowNs();
        Thread.sleep(5);
        long beforeNs = System.nanoTime();

        assertThat(BootClock.nowNs()).isBetween(beforeNs, System.nanoTime());
    }
}
