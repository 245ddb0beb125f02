package com.stagecast.relay.server.node;

import com.stagecast.relay.host.http.Response;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricMetadata;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.PrometheusNaming;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Turns counters into Prometheus's text format. A counter's own label is {@code kind} unless it is listed here. */
final class Metrics {
    private static final String TOTAL = "_total";
    private static final Map<String, String> OWN_LABELS = Map.of(
            "dropped_total", "reason", "build_info", "version", "room_kbit_s", "room", "room_egress_kbit_s", "room");

    private Metrics() {}

    static Response render(String node, String cell, Map<String, Counters> byRole) {
        Map<String, Map<Labels, Long>> families = new TreeMap<>();
        byRole.forEach((role, counters) -> counters.snapshot().forEach((key, value) -> {
            String[] parts = key.split(":", 2);
            Labels labels = Labels.of("node", node, "cell", cell, "role", role);
            if (parts.length == 2) {
                labels = labels.add(OWN_LABELS.getOrDefault(parts[0], "kind"), parts[1]);
            }
            families.computeIfAbsent(parts[0], name -> new HashMap<>()).put(labels, value);
        }));
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
        try {
            writer.write(
                    text,
                    new MetricSnapshots(families.entrySet().stream()
                            .filter(family -> !family.getKey().endsWith(Histogram.SUM))
                            .map(family -> family.getKey().endsWith(Histogram.BUCKET)
                                    ? histogram(family.getKey(), families)
                                    : snapshot(family.getKey(), family.getValue()))
                            .toList()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Response.of(200, writer.getContentType(), text.toByteArray());
    }

    private static MetricSnapshot histogram(String buckets, Map<String, Map<Labels, Long>> families) {
        String name = buckets.substring(0, buckets.length() - Histogram.BUCKET.length());
        HistogramSnapshot.Builder family = HistogramSnapshot.builder().name("stagecast_" + name);
        families.getOrDefault(name + Histogram.SUM, Map.of()).forEach((labels, sum) -> {
            ClassicHistogramBuckets.Builder counts = ClassicHistogramBuckets.builder();
            families.getOrDefault(buckets, Map.of()).forEach((bucket, count) -> {
                if (Objects.equals(bucket.get("role"), labels.get("role"))) {
                    counts.bucket(Double.parseDouble(bucket.get("kind")), count);
                }
            });
            family.dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                    .labels(labels)
                    .classicHistogramBuckets(counts.build())
                    .sum(sum.doubleValue())
                    .build());
        });
        return family.build();
    }

    private static MetricSnapshot snapshot(String counter, Map<Labels, Long> values) {
        String name = PrometheusNaming.sanitizeMetricName("stagecast_" + counter.replaceFirst(TOTAL + "$", ""));
        if (counter.endsWith(TOTAL)) {
            CounterSnapshot.Builder family = CounterSnapshot.builder().name(name);
            values.forEach((labels, value) -> family.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.doubleValue())
                    .build()));
            return family.build();
        }
        if (counter.endsWith("_info")) {
            return new InfoSnapshot(
                    new MetricMetadata(name.replaceFirst("_info$", "")),
                    values.keySet().stream()
                            .map(InfoSnapshot.InfoDataPointSnapshot::new)
                            .toList());
        }
        GaugeSnapshot.Builder family = GaugeSnapshot.builder().name(name);
        values.forEach((labels, value) -> family.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .labels(labels)
                .value(value.doubleValue())
                .build()));
        return family.build();
    }
}
