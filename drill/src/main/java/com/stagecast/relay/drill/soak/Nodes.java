package com.stagecast.relay.drill.soak;

import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.local.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A soak's processes, and what each of them holds. */
final class Nodes implements AutoCloseable {
    /** By default three full collections in four leave some dead objects in place, and count them as used. */
    private static final Jvm JVM =
            Jvm.LIGHT.with("-XX:MarkSweepDeadRatio=0").running(SoakNode.class).owned();

    private static final Duration READY_WITHIN = Duration.ofMinutes(3);

    private final ClusterDir dir;
    private final LocalCluster cluster;
    private final Map<String, Process> processes = new TreeMap<>();

    Nodes(ClusterDir dir) {
        this.dir = dir;
        cluster = new LocalCluster(dir);
    }

    void start() throws IOException {
        for (String name : dir.read().names()) {
            processes.put(name, cluster.start(name, JVM));
        }
        cluster.found();
        cluster.awaitReady(READY_WITHIN);
    }

    void killAndRestart(String name) throws IOException {
        Objects.requireNonNull(processes.get(name)).destroyForcibly().onExit().join();
        processes.put(name, cluster.start(name, JVM));
    }

    /** Throws if a node has died. */
    List<Sample> sample(int minute) throws IOException {
        List<Sample> samples = new ArrayList<>();
        for (Map.Entry<String, Process> node : processes.entrySet()) {
            for (Gauge gauge : Gauge.values()) {
                samples.add(
                        new Sample(minute, node.getKey(), gauge.key(), read(gauge, node.getKey(), node.getValue())));
            }
        }
        return samples;
    }

    @Override
    public void close() throws IOException {
        cluster.close();
    }

    private long read(Gauge gauge, String name, Process process) throws IOException {
        return switch (gauge) {
            case HEAP -> liveHeapBytes(name, process);
            case RESIDENT -> cluster.residentBytes(name);
            case THREADS -> entries(process, "task");
            case FILES -> entries(process, "fd");
            case DATA -> bytesUnder(dir.data(name).toFile());
            case LOG -> Files.size(cluster.log(name));
        };
    }

    private long liveHeapBytes(String name, Process process) throws IOException {
        String answer = null;
        if (process.isAlive()) {
            process.outputWriter().append('\n').flush();
            answer = process.inputReader().readLine();
        }
        if (answer == null) {
            throw new IOException(name + " has died; see " + cluster.log(name));
        }
        return Long.parseLong(answer);
    }

    private static long entries(Process process, String folder) throws IOException {
        try (Stream<Path> all = Files.list(Path.of("/proc", Long.toString(process.pid()), folder))) {
            return all.count();
        }
    }

    /** Unlike {@link Files#walk}, this does not mind files that vanish meanwhile. */
    private static long bytesUnder(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(Nodes::bytesUnder).sum();
    }
}
