package com.stagecast.relay.cli;

import static org.assertj.core.api.Assertions.assertThatNoException;

import com.stagecast.relay.server.local.StartCache;
import com.stagecast.relay.testing.RealTime;
import java.util.ServiceLoader;
import org.junit.jupiter.api.Test;

@RealTime
class TrainingTest {
    /** Nodes start without a cache if it fails, so nothing else would show that. */
    @Test
    void isFoundAndPlaysToItsEnd() {
        assertThatNoException()
                .isThrownBy(ServiceLoader.load(StartCache.Training.class)
                        .findFirst()
                        .orElseThrow()::run);
    }
}
