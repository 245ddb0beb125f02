package com.stagecast.relay.drill.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@RealTime
class HostClockTest {
    @Test
    void takesTheReferencesClockWhateverItsOwnWallClockSaysAndIgnoresAnotherRun() throws Exception {
        int port = FreePorts.forNodes(1);
        long startMs = System.currentTimeMillis() + 5000;
        try (HostClock reference = clock(port, port, 1, startMs);
                HostClock stranger = clock(port + 1, port, 2, startMs);
                HostClock host = clock(port + 2, port, 1, startMs + 60_000)) {
            HostClock.Reading reading = host.best();
            while (reading == null) {
                Thread.sleep(10);
                reading = host.best();
            }

            long errorNs =
                    reading.zeroNs() - Objects.requireNonNull(reference.best()).zeroNs();
            assertThat(Math.abs(errorNs)).isLessThanOrEqualTo(reading.roundTripNs() / 2 + 1);
            Thread.sleep(500);
            assertThat(stranger.best()).isNull();
            assertThat(stranger.silences(0))
                    .singleElement()
                    .matches(span -> span.toNs() - span.fromNs() >= 500 * Timing.MS);
        }
    }

    private static HostClock clock(int port, int referencePort, long runId, long startMs) throws IOException {
        InetAddress ip = InetAddress.getLoopbackAddress();
        HostClock clock =
                new HostClock(new InetSocketAddress(ip, port), new InetSocketAddress(ip, referencePort), runId);
        clock.startAt(System.nanoTime() + (startMs - System.currentTimeMillis()) * Timing.MS);
        return clock;
    }
}
