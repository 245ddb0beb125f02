package com.stagecast.relay.cli.cluster;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.install.InstallFiles;
import com.stagecast.relay.server.join.JoinSettings;
import com.stagecast.relay.server.join.Membership;
import com.stagecast.relay.server.local.Founding;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.node.Hooks;
import com.stagecast.relay.server.node.RunningNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A cluster whose hosts each have a folder of their own, which gets only the files that the manual has an operator copy. */
final class Hosts implements AutoCloseable {
    static final String CELL = "west";

    final Terminal operator;
    private final Path folder;
    private final Map<String, Node> nodes = new LinkedHashMap<>();
    private final Map<String, RunningNode> running = new LinkedHashMap<>();
    private int hosts;

    private Levels levels = Levels.OWN;

    Hosts(Path folder) throws IOException {
        this.folder = folder;
        operator = new Terminal(Files.createDirectory(folder.resolve("operator")));
    }

    /** Describes a node on a new host. */
    Hosts add(String name, Lane lane, Role... roles) throws IOException {
        boolean isInCell = List.of(roles).contains(Role.BRIDGE);
        Address address = Address.ipv4(0x7f000001 + hosts++, FreePorts.forNodes(1));
        int seats = List.of(roles).contains(Role.VOICE) ? 10 : 0;
        nodes.put(
                name,
                new Node(
                        name,
                        List.of(roles),
                        isInCell ? CELL : "",
                        lane,
                        false,
                        ClusterFile.DEFAULT_REGION,
                        name,
                        address,
                        seats,
                        0));
        return this;
    }

    /** Has nodes start, and servers join, as a build of these levels. */
    void runAs(Levels ofBuild) {
        levels = ofBuild;
    }

    void lose(String name) {
        stop(name);
        nodes.remove(name);
    }

    void issue() throws IOException {
        Files.writeString(
                operator.dir.clusterFile(),
                ClusterFile.of(List.copyOf(nodes.values())).toToml());
        operator.ok("keys", "issue");
    }

    /** Installs, starts and founds the cluster, and returns the file of its first join token. */
    Path found() throws Exception {
        issue();
        Path token = joinToken();
        copy();
        for (String name : nodes.keySet()) {
            start(name);
        }
        Founding.found(operator.dir);
        awaitReady();
        return token;
    }

    Path joinToken() throws IOException {
        Path token = Files.createTempDirectory(folder, "token").resolve("join.token");
        operator.ok("keys", "join-token", "--cell", CELL, "--out", token);
        return token;
    }

    void copy() throws IOException {
        copyTo(nodes.keySet().toArray(String[]::new));
    }

    /** As {@code rsync -a --files-from} does. */
    void copyTo(String... names) throws IOException {
        for (String name : names) {
            Path list = InstallFiles.folder(operator.dir)
                    .resolve(operator.dir.read().node(name).host(), "files");
            for (String file : Files.readAllLines(list)) {
                Path to = home(name).path().resolve(file);
                Path draft = Files.createDirectories(to.resolveSibling("")).resolve("draft");
                Files.copy(operator.dir.path().resolve(file), draft, StandardCopyOption.COPY_ATTRIBUTES);
                Files.move(draft, to, StandardCopyOption.ATOMIC_MOVE);
            }
        }
    }

    ClusterDir home(String name) {
        return new ClusterDir(folder.resolve(name));
    }

    void start(String name) throws IOException {
        start(name, levels);
    }

    void start(String name, Levels ofBuild) throws IOException {
        running.put(name, RunningNode.start(home(name), name, new Hooks() {
            @Override
            public Levels levels() {
                return ofBuild;
            }
        }));
    }

    void stop(String name) {
        node(name).close();
        running.remove(name);
    }

    RunningNode node(String name) {
        return Objects.requireNonNull(running.get(name));
    }

    Membership join(Path token) throws Exception {
        Map<String, Object> options =
                Map.of("cell", CELL, "seats", 10, "address", "127.0.0.1:" + FreePorts.forNodes(1));
        Membership member = Membership.join(new JoinSettings(operator.dir.apiUrls(), token, options, null), levels);
        running.put(member.config().name(), RunningNode.start(member, Hooks.NONE));
        awaitReady();
        return member;
    }

    void awaitReady() throws Exception {
        for (Map.Entry<String, RunningNode> each : running.entrySet()) {
            Terminal.await(
                    each.getKey() + " is ready",
                    () -> each.getValue().whyNotReady().isEmpty());
        }
    }

    long keySerial(String name) {
        return Objects.requireNonNull(node(name).counters().get("keys"))
                .get("key_serial")
                .value();
    }

    /** Copies the files, and waits until the nodes of the cluster file have taken up their keys. */
    void rollOut() throws Exception {
        copy();
        int serial = operator.dir.keyHistory().serial();
        Terminal.await(
                "all nodes have their keys", () -> nodes.keySet().stream().allMatch(name -> keySerial(name) == serial));
    }

    @Override
    public void close() {
        running.values().forEach(RunningNode::close);
    }
}
