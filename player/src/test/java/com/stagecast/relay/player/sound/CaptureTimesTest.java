package com.stagecast.relay.player.sound;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CaptureTimesTest {
    private static final int BLOCK = 960;

    private final CaptureTimes clock = new CaptureTimes();

    @Test
    void aDeviceWithoutTimestampsDatesNothing() {
        clock.onTimestamp(0, 0);

        assertThat(clock.captureNs(BLOCK)).isEmpty();
    }

    /** The reader stands still for 5 s, and the buffer keeps five blocks. */
    @Test
    void whatAFullBufferKeptIsOldAndWhatFollowsIsFresh() {
        clock.onTimestamp(BLOCK, 20 * MS);
        assertThat(clock.captureNs(2 * BLOCK)).hasValue(40 * MS);

        for (int block = 3; block <= 7; block++) {
            clock.onTimestamp(7 * BLOCK, 5040 * MS);
            assertThat(clock.captureNs((long) block * BLOCK)).hasValue(20L * block * MS);
        }

        clock.onTimestamp(8 * BLOCK, 5060 * MS);
        assertThat(clock.captureNs(8 * BLOCK)).hasValue(5060 * MS);
    }

    @Test
    void aDeviceThatHasRunForAWeekIsDatedExactly() {
        long samples = 7 * 86_400 * 48_000L;
        clock.onTimestamp(samples, 5 * MS);

        assertThat(clock.captureNs(samples + BLOCK)).hasValue(25 * MS);
    }
}
