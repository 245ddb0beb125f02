package com.stagecast.relay.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SdkBenchTest {
    @ParameterizedTest
    @CsvSource({"false, 1", "true, 3"})
    void playsTheFramesAskedForInDatagramsOfTheSizeAskedFor(boolean bundled, double framesPerDatagram) {
        SdkBench.Cost cost = new SdkBench(4, bundled).play(1200);

        assertThat(cost.frames()).isBetween(1188L, 1212L);
        assertThat(cost.framesPerDatagram()).isBetween(0.98 * framesPerDatagram, framesPerDatagram);
        assertThat(cost.bytesPerFrame()).isBetween((double) Payload.BYTES, 2000.0);
    }
}
