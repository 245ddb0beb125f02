package com.stagecast.relay.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowTest {
    private final AtomicInteger tries = new AtomicInteger();
    private Path stalls;

    @BeforeEach
    void recordAStall(@TempDir Path folder) throws Exception {
        stalls = Files.writeString(folder.resolve("stalls"), "10000 10150 3\n20000 2");
        Files.writeString(Stalls.progressOf(stalls), Long.MAX_VALUE + "\n");
    }

    @ParameterizedTest
    @CsvSource({
        "9000, 11000, 0, 2",
        "9000, 10000, 0, 2",
        "11150, 12000, 0, 2",
        "9000, 9999, 0, 1",
        "11151, 21000, 0, 1",
        "9000, 11000, 150, 1"
    })
    void aStallInAWindowOrJustBeforeItHasItMeasuredAgain(long fromMs, long toMs, long harmlessMs, int counted)
            throws Exception {
        int result = measure(harmlessMs, window -> {
            window.set(window.isRepeat() ? 30_000 : fromMs, window.isRepeat() ? 31_000 : toMs);
            return tries.incrementAndGet();
        });

        assertThat(result).isEqualTo(counted);
    }

    @Test
    void aTestWithOnlyVoidWindowsFails() {
        assertThatThrownBy(() -> measure(0, window -> {
                    window.set(9000, 11_000);
                    return tries.incrementAndGet();
                }))
                .hasMessageStartingWith("VOID");
        assertThat(tries).hasValue(Window.MOST_TRIES);
    }

    @Test
    void aStallExcusesNothingThatTheTrialAsserts() {
        assertThatThrownBy(() -> measure(0, window -> {
                    window.set(9000, 11_000);
                    tries.incrementAndGet();
                    throw new AssertionError("out of order");
                }))
                .hasMessage("out of order");
        assertThat(tries).hasValue(1);
    }

    private int measure(long harmlessMs, Window.Trial<Integer> trial) throws Exception {
        return Window.measure("a gap", harmlessMs, trial, (fromMs, toMs) -> Stalls.longestMs(stalls, fromMs, toMs));
    }
}
