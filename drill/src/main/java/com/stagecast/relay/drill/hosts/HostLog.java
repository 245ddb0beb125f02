package com.stagecast.relay.drill.hosts;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.stagecast.relay.cli.OutputFiles;
import com.stagecast.relay.drill.rig.Span;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * What a host says of itself, beside what its clients saw.
 *
 * @param clockErrorNs the most by which its clock can have differed from the reference
 * @param silences when it could not reach the reference host
 * @param stalls when it stood still, during the scenario
 * @param played false if it came back from a power cut, and only ran its nodes
 */
record HostLog(
        String host,
        long startMs,
        long runId,
        long clockErrorNs,
        List<Span> silences,
        List<Span> stalls,
        List<HostMeter.Sample> samples,
        boolean played) {
    static final String SUFFIX = ".host.json";
    static final String RECORD_SUFFIX = ".record.json.gz";

    private static final ObjectMapper JSON = new ObjectMapper();

    static HostLog read(Path file) throws IOException {
        return JSON.readValue(Files.readAllBytes(file), HostLog.class);
    }

    /** The sample that ends each period. */
    List<HostMeter.Sample> periods() {
        return samples.subList(Math.min(1, samples.size()), samples.size());
    }

    void write(Path folder) throws IOException {
        JSON.writeValue(OutputFiles.keepingFormer(folder.resolve(host + SUFFIX)).toFile(), this);
    }
}
