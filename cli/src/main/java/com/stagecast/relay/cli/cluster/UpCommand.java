package com.stagecast.relay.cli.cluster;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.EdgeSettings;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.keys.FreshClaims;
import com.stagecast.relay.server.keys.SafeFiles;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.local.LocalCluster;
import com.stagecast.relay.server.local.LocalNode;
import com.stagecast.relay.server.node.CatalogMemory;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "up", description = "Start a cluster on this machine, or start again the one that was here.")
public final class UpCommand implements Callable<Integer> {
    private static final int MAX_NODES = 100;
    private static final Duration READY_WITHIN = Duration.ofMinutes(2);
    private static final Duration LINK_LIFE = Duration.ofDays(1);

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private final DirOption cluster = new DirOption();

    @Option(names = "--cells", description = "For a new cluster (default: ${DEFAULT-VALUE}).")
    private int cells = 2;

    @Option(names = "--voice-servers", description = "In each cell of a new cluster (default: ${DEFAULT-VALUE}).")
    private int voiceServers = 2;

    @Option(names = "--seats", description = "On each voice server of a new cluster (default: ${DEFAULT-VALUE}).")
    private int seats = 1000;

    @Option(names = "--recorders", description = "For a new cluster. Recording needs two (default: ${DEFAULT-VALUE}).")
    private int recorders = 2;

    @Option(
            names = "--port",
            description = "A new cluster's first port (default: " + ClusterFile.DEFAULT_PORT + ", if it is free).")
    private int port;

    @Override
    public Integer call() throws IOException {
        ClusterDir dir = cluster.dir();
        Files.createDirectories(dir.path());
        try (Closeable _ = dir.lock()) {
            bringUp(dir);
        }
        return 0;
    }

    private void bringUp(ClusterDir dir) throws IOException {
        if (!dir.exists()) {
            ClusterDir.create(dir.path(), layOut());
        } else {
            refuseAnotherShape(dir);
            markForDevelopment(dir);
            dir.issueKeys(false);
        }
        List<String> unlisted = startMissingNodes(dir);
        printHowToUse(dir, unlisted.size());
        if (!unlisted.isEmpty()) {
            printHowToAdd(dir, unlisted);
        }
    }

    /** Whatever runs on one machine is for development, and an earlier release's {@code up} did not say so. */
    private static void markForDevelopment(ClusterDir dir) throws IOException {
        if (dir.read().refusal().isPresent()) {
            String unmarked = Files.readString(dir.clusterFile()).replaceAll("\\uFEFF|(?m)^\\h*development\\h*=.*", "");
            SafeFiles.writePublic(dir.clusterFile(), ClusterFile.DEVELOPMENT_MARK + "\n" + unmarked);
        }
    }

    /** The command that made a cluster starts it again. */
    private void refuseAnotherShape(ClusterDir dir) throws IOException {
        ClusterFile file = dir.read();
        List<Node> servers =
                file.nodes(Role.VOICE).stream().map(NodeConfig::node).toList();
        Collection<List<Node>> byCell =
                servers.stream().collect(Collectors.groupingBy(Node::cell)).values();
        refuseUnless(byCell.size() == cells, "--cells", dir);
        refuseUnless(file.nodes(Role.RECORDER).size() == recorders, "--recorders", dir);
        refuseUnless(byCell.stream().allMatch(cell -> cell.size() == voiceServers), "--voice-servers", dir);
        refuseUnless(servers.stream().allMatch(server -> server.seats() == seats), "--seats", dir);
        refuseUnless(file.nodes().getFirst().node().address().port() == port, "--port", dir);
    }

    private void refuseUnless(boolean fits, String option, ClusterDir dir) {
        if (!fits && spec.commandLine().getParseResult().hasMatchedOption(option)) {
            throw new IllegalArgumentException(dir.clusterFile() + " already sets this cluster's size and ports, and "
                    + option + " differs. Leave it out, or name a new --dir.");
        }
    }

    private ClusterFile layOut() throws IOException {
        long nodes = 3 + (long) cells * voiceServers + recorders;
        if (recorders < 0) {
            throw new IllegalArgumentException("--recorders must be at least 0");
        }
        if (cells < 1 || voiceServers < 2 || nodes > MAX_NODES) {
            throw new IllegalArgumentException("a local cluster has at least 1 cell, at least 2 voice servers in each,"
                    + " and at most " + MAX_NODES + " nodes");
        }
        if (port < 0 || port + nodes * NodeConfig.PORTS > 0x10000) {
            throw new IllegalArgumentException("--port must leave room for " + nodes * NodeConfig.PORTS + " ports");
        }
        if (port == 0) {
            port = FreePorts.areFree(ClusterFile.DEFAULT_PORT, (int) nodes)
                    ? ClusterFile.DEFAULT_PORT
                    : FreePorts.forNodes((int) nodes);
        }
        return new ClusterFile(
                Layout.withRecorders(Layout.compact(cells, voiceServers, seats, port), recorders).stream()
                        .map(node -> NodeConfig.of(node).with(new EdgeSettings(List.of(), node.has(Role.VOICE))))
                        .toList());
    }

    /** Returns the nodes that the registry's catalog lacks. They are not waited for, since some never get ready. */
    private List<String> startMissingNodes(ClusterDir dir) throws IOException {
        ClusterFile file = dir.read();
        LocalCluster nodes = LocalCluster.adopt(dir);
        List<String> running = nodes.running();
        List<String> missing =
                file.names().stream().filter(name -> !running.contains(name)).toList();
        for (String name : missing) {
            int first = file.node(name).node().address().port();
            if (!FreePorts.areFree(first, 1)) {
                throw new IOException(name + " needs ports " + first + " to " + (first + NodeConfig.PORTS - 1)
                        + ", and another program has one of them. Stop it, or change " + dir.clusterFile());
            }
        }
        for (String name : missing) {
            if (nodes.hasEnded(name)) {
                spec.commandLine().getErr().println(name + " had ended. Its log's last line: " + nodes.lastWords(name));
            }
        }
        boolean isNew = file.names().stream().noneMatch(name -> CatalogMemory.existsIn(dir.data(name)));
        if (!missing.isEmpty()) {
            spec.commandLine().getErr().println("Starting " + String.join(", ", missing) + "...");
        }
        try {
            for (String name : missing) {
                // In a session of its own, so that it outlives the terminal.
                nodes.start(name, Jvm.LIGHT.running(LocalNode.class).under(List.of("setsid")));
            }
            if (isNew) {
                nodes.found();
            }
            List<String> unlisted = unlisted(dir, nodes.awaitAny(file.nodes(Role.REGISTRY), READY_WITHIN));
            nodes.awaitReady(READY_WITHIN, unlisted);
            return unlisted;
        } catch (IOException e) {
            if (running.isEmpty()) {
                nodes.close();
            }
            throw e;
        }
    }

    /** A cluster that trusts only its owner's token keys or certificates refuses the question, and is up all the same. */
    private List<String> unlisted(ClusterDir dir, NodeConfig registry) throws IOException {
        String token = dir.minter().mint(FreshClaims.of("cli", "", Claims.Access.ADMIN, READY_WITHIN));
        URI url = URI.create(registry.url(NodeConfig.Service.API));
        try (ApiClient api = new ApiClient(List.of(url), () -> token, dir.authorityFile())) {
            List<String> names = new ArrayList<>(dir.read().names());
            switch (api.call(new Read.GetCluster())) {
                case Answer.Ok<ClusterInfo> ok -> ok.value().nodes().forEach(node -> names.remove(node.name()));
                case Answer.Failed<ClusterInfo> failed -> {
                    spec.commandLine()
                            .getErr()
                            .println("Could not check that the registry knows every node: " + failed.message());
                    return List.of();
                }
            }
            return names;
        }
    }

    private void printHowToAdd(ClusterDir dir, List<String> unlisted) throws IOException {
        PrintWriter err = spec.commandLine().getErr();
        err.printf(
                "%nThese nodes do nothing, since the registry's catalog lacks them: %s%n", String.join(", ", unlisted));
        err.println("Take them out of " + dir.clusterFile() + ", or add them:");
        err.println("  ./stagecast cluster add-node " + String.join(" ", unlisted));
        if (unlisted.stream()
                .map(dir.read()::node)
                .anyMatch(config ->
                        config.node().has(Role.REGISTRY) || config.node().has(Role.DIRECTORY))) {
            err.println(
                    "A new member of the registry, or of an existing cell's directory, then needs 'records set-members'.");
        }
    }

    private static String roomPage(ClusterDir dir, ClusterFile file) throws IOException {
        Claims guest = FreshClaims.of("guest", "final", Claims.Access.SPEAKER, LINK_LIFE);
        return file.nodes(Role.VOICE).getFirst().url(NodeConfig.Service.EDGE) + "/#token="
                + dir.minter().mint(guest);
    }

    private void printHowToUse(ClusterDir dir, int unlisted) throws IOException {
        PrintWriter out = spec.commandLine().getOut();
        ClusterFile file = dir.read();
        out.printf(
                """
                The cluster is up: %s nodes, with their files and logs in %s

                  relay URL  %s
                  API        %s  (and the console; trust %s)
                  metrics    %s/metrics
                """,
                (unlisted == 0 ? "" : (file.nodes().size() - unlisted) + " of ")
                        + file.nodes().size(),
                dir.path(),
                dir.relayUrl(),
                dir.apiUrls().getFirst(),
                dir.authorityFile(),
                file.nodes(Role.VOICE).getFirst().url(NodeConfig.Service.METRICS));
        out.println("  room page  " + roomPage(dir, file));
        out.println();
        if (spec.commandLine().getParseResult().hasMatchedOption("--dir")) {
            out.println("  export STAGECAST_DIR='" + dir.path().toString().replace("'", "'\\''") + "'");
        }
        out.print("""
                  ./stagecast room create final
                  ./stagecast floor grant final caster
                  ./stagecast listen --room final --out heard.opus
                  ./stagecast speak --room final speech.opus
                  ./stagecast cluster status
                  ./stagecast token --room final --sub fan
                  ./stagecast down
                """);
        out.flush();
    }
}
