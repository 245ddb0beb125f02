package com.stagecast.relay.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Histogram;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MetricsTest {
    @Test
    void rendersAHistogramWithCumulativeBuckets() {
        Counters counters = new Counters();
        LongStream.of(0, 50, 51, 2000).forEach(new Histogram(counters, "gap_ms", 50, 100)::add);

        String page =
                new String(Metrics.render("n", "c", Map.of("voice", counters)).body(), UTF_8);

        assertThat(page.replace("cell=\"c\",node=\"n\",role=\"voice\"", "").lines())
                .containsExactly(
                        "# TYPE stagecast_gap_ms histogram",
                        "stagecast_gap_ms_bucket{,le=\"50.0\"} 2",
                        "stagecast_gap_ms_bucket{,le=\"100.0\"} 3",
                        "stagecast_gap_ms_bucket{,le=\"+Inf\"} 4",
                        "stagecast_gap_ms_count{} 4",
                        "stagecast_gap_ms_sum{} 2101.0");
    }
}
