package com.stagecast.relay.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.cli.Main;
import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.local.Jvm;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** Types commands for the cluster in one folder, and starts the processes of nodes. Closing it stops them all. */
final class Terminal implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    final ClusterDir dir;
    private final Map<Process, Path> logs = new LinkedHashMap<>();

    record Result(int status, String out, String err) {}

    Terminal(Path folder) {
        dir = new ClusterDir(folder);
    }

    Result run(Object... words) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int status = Main.commandLine()
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(arguments(words));
        return new Result(status, out.toString(), err.toString());
    }

    String ok(Object... words) {
        Result result = run(words);
        assertThat(result.status()).as("%s: %s", List.of(words), result).isZero();
        return result.out().strip();
    }

    Process start(Object... words) throws IOException {
        return start(stagecast().builder(arguments(words)));
    }

    Jvm stagecast() {
        return Jvm.LIGHT.running(Main.class).owned().with("-Djava.io.tmpdir=" + dir.path());
    }

    Process start(ProcessBuilder builder) throws IOException {
        Path log = Files.createTempFile(dir.path(), "process", ".log");
        Process process =
                builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
        logs.put(process, log);
        return process;
    }

    String logOf(Process process) throws IOException {
        return Files.readString(logs.get(process));
    }

    /** Empty while the registry does not answer. */
    List<ClusterInfo.NodeInfo> joined() throws IOException {
        Result status = run("cluster", "status", "--json");
        return status.status() != 0
                ? List.of()
                : Json.MAPPER.readValue(status.out(), ClusterInfo.class).nodes().stream()
                        .filter(node -> Joined.isName(node.name()))
                        .toList();
    }

    static void await(String what, Callable<Boolean> condition) throws Exception {
        long startNs = System.nanoTime();
        while (!condition.call()) {
            assertThat(System.nanoTime() - startNs).as(what).isLessThan(PATIENCE.toNanos());
            Thread.sleep(200);
        }
    }

    @Override
    public void close() {
        logs.keySet().forEach(process -> process.destroyForcibly().onExit().join());
        run("down");
    }

    private String[] arguments(Object... words) {
        return Stream.concat(Stream.of(words), Stream.of("--dir", dir.path()))
                .map(Object::toString)
                .toArray(String[]::new);
    }
}
