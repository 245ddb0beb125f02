package com.stagecast.relay.drill.record;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.stagecast.relay.drill.scenario.Scenario;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * All that one host has to say of a run. The judge needs nothing else.
 *
 * @param play names the scenario and the seed, so that records of different runs are not mixed
 * @param cpuNsByNode what each node on this host spent during the run
 * @param counters those nodes' counters, summed. They explain results and measure cost, and decide no promise
 * @param lag the furthest that a thread of simulated clients fell behind, in nanoseconds
 * @param troubles why the run may not be what the scenario asked for
 * @param crashes the nodes that died unasked, and the nodes and clients that hit a bug
 */
public record HostRecord(
        String play,
        Tally tally,
        List<Incident> incidents,
        Map<String, Long> cpuNsByNode,
        Map<String, Long> counters,
        Finding lag,
        List<String> troubles,
        List<String> crashes) {
    private static final ObjectMapper JSON = JsonMapper.builder()
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .addModule(Histograms.json())
            .build();

    public static String playOf(Scenario scenario) {
        return "%s (%08x) with seed %d"
                .formatted(scenario.name(), scenario.source().hashCode(), scenario.seed());
    }

    public HostRecord withTroubles(List<String> more) {
        List<String> all = Stream.concat(troubles.stream(), more.stream()).toList();
        return new HostRecord(play, tally, incidents, cpuNsByNode, counters, lag, all, crashes);
    }

    public static HostRecord read(Path file) throws IOException {
        try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
            return JSON.readValue(in, HostRecord.class);
        }
    }

    /** Writes it as gzipped JSON. */
    public void write(Path file) throws IOException {
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            JSON.writeValue(out, this);
        }
    }
}
