package com.stagecast.relay.drill.hosts;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Span;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

@RealTime
class StallWatchTest {
    @Test
    void aCallerThatRunsBeforeTheWatchdogHasWokenIsToldOfTheStall() throws Exception {
        Thread caller = Thread.currentThread();
        try (StallWatch watch = new StallWatch(() -> Thread.currentThread().equals(caller) ? 300 * MS : 0)) {
            while (watch.stalls().isEmpty()) {
                Thread.sleep(10);
            }

            assertThat(watch.stalls())
                    .singleElement()
                    .matches(stall -> stall.fromNs() <= 10 * MS && stall.toNs() == 300 * MS);
        }
    }

    @Test
    void aStallIsALateWakingOf100MsOnAnyCoreAndCountsOnce() throws IOException {
        try (StallWatch watch = new StallWatch(() -> 0)) {
            watch.onWoken(0, 99 * MS);
            watch.onWoken(1000 * MS, 1100 * MS);
            watch.onWoken(990 * MS, 1105 * MS);
            watch.onWoken(2000 * MS, 2300 * MS);

            assertThat(watch.stalls()).containsExactly(new Span(990 * MS, 1105 * MS), new Span(2000 * MS, 2300 * MS));
            assertThat(watch.takeWorstNs()).isEqualTo(300 * MS);
        }
    }

    @Test
    void halfASecondWithHalfOfTheCoresStolenIsAStallButNoBusyHostIs() throws IOException {
        int[] stolenOf800Ms = {0, 390, 390, 390, 390, 390, 0, 0, 0, 0, 400, 400, 400, 400, 400, 400, 0, 0, 800, 0, 0};

        assertThat(stallsOf(stolenOf800Ms)).containsExactly(new Span(900 * MS, 1500 * MS));
    }

    @Test
    void theCalmTimeOnEitherSideIsNot() throws IOException {
        assertThat(stallsOf(0, 0, 0, 0, 0, 0, 800, 800, 100, 800, 0, 0, 0, 0, 0))
                .containsExactly(new Span(500 * MS, 900 * MS));
    }

    /** Takes a reading for each 100 ms of eight cores. */
    private static List<Span> stallsOf(int... stolenOf800Ms) throws IOException {
        StallWatch watch = new StallWatch(() -> 0);
        watch.close();

        long stolenMs = 0;
        for (int i = 0; i < stolenOf800Ms.length; i++) {
            stolenMs += stolenOf800Ms[i];
            watch.onCoreTimes(i * 100L * MS, new CoreTimes(800L * i - stolenMs, 0, 0, stolenMs));
        }
        return watch.stalls();
    }
}
