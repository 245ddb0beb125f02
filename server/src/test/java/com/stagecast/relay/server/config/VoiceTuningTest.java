package com.stagecast.relay.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoiceTuningTest {
    @ParameterizedTest
    @CsvSource({"1, 4000, 1", "4, 16000, 4", "16, 50000, 14", "96, 50000, 25"})
    void aMachinesCoresSetItsSeatsAndThreads(int cores, int seats, int threads) {
        assertThat(VoiceTuning.seatsFor(cores)).isEqualTo(seats);
        assertThat(VoiceTuning.DEFAULT.threads(seats, cores, Integer.MAX_VALUE)).isEqualTo(threads);
    }

    @Test
    void aSmallServerOnALargeMachineHasOneThread() {
        assertThat(VoiceTuning.DEFAULT.threads(2000, 32, Integer.MAX_VALUE)).isOne();
    }

    @Test
    void itHasNoMoreThreadsThanItsInterfaceHasQueues() {
        assertThat(VoiceTuning.DEFAULT.threads(50_000, 16, 8)).isEqualTo(8);
    }
}
