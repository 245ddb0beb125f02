package com.stagecast.relay.protocol.time;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SleepWatchTest {
    private final Clocks clocks = new Clocks();
    private final SleepWatch watch = new SleepWatch(clocks);

    @Test
    void noticesASleepOnce() {
        clocks.sleptMs += 11;

        assertThat(watch.mayHaveSlept()).isTrue();
        assertThat(watch.mayHaveSlept()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void takesNoPauseOfItsThreadForASleep(int beforeReading) {
        clocks.readingsToPause = beforeReading;

        for (int look = 0; look < 3; look++) {
            assertThat(watch.mayHaveSlept()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void letsNoPauseHideASleep(int beforeReading) {
        clocks.readingsToPause = beforeReading;
        clocks.sleptMs += 11;

        assertThat(watch.mayHaveSlept()).isTrue();
    }

    /** Its thread loses the core for 50 ms just before one reading of either clock. */
    private static final class Clocks implements Env {
        long sleptMs;
        int readingsToPause;
        private long awakeMs = 1000;

        @Override
        public long nowNs() {
            return read() * MS;
        }

        @Override
        public long wallMs() {
            return read() + sleptMs;
        }

        private long read() {
            awakeMs += --readingsToPause == 0 ? 50 : 0;
            return awakeMs;
        }

        @Override
        public Random random() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void send(Address to, byte[] datagram, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void post(Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Counters counters() {
            throw new UnsupportedOperationException();
        }
    }
}
