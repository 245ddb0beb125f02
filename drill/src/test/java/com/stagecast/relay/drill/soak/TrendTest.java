package com.stagecast.relay.drill.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrendTest {
    @Test
    void showsASteadyRiseButNotOneSpikeAndWhyVisitsHeardNothing(@TempDir Path folder) throws IOException {
        List<String> lines = new ArrayList<>(List.of(Sample.HEADER));
        for (int minute = 1; minute <= 12; minute++) {
            lines.add(new Sample(minute, Sample.LOAD, "native_visits", 1000L * minute).toLine());
            for (Gauge gauge : Gauge.values()) {
                long value = gauge == Gauge.HEAP ? minute : minute == 12 ? 99 : 7;
                lines.add(new Sample(minute, "core-1", gauge.key(), value * gauge.unit).toLine());
            }
        }
        Files.write(folder.resolve(Sample.FILE), lines);
        Files.write(
                folder.resolve(Miss.FILE),
                List.of(
                        Miss.HEADER,
                        miss("cell-2-2", -500),
                        miss("cell-2-2", 4000),
                        miss("core-3", 4000),
                        miss("cell-2-2", 60_000)));

        assertThat(Trend.read(folder).toMarkdown())
                .contains("| core-1 | 2, 5, 8, 11 | 7, 7, 7, 7 |", "| native visits | 12,000 |")
                .contains(
                        "| whep | its own server | closed | 2 |",
                        "| whep | core-3 | closed | 1 |",
                        "| whep | none | closed | 1 |");
    }

    private static String miss(String killed, long sinceKillMs) {
        return new Miss(Instant.EPOCH, "whep", "cell-2-2", "final", killed, sinceKillMs, "closed", "two\nlines")
                .toLine();
    }
}
