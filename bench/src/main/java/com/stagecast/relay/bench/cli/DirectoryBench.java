package com.stagecast.relay.bench.cli;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.bench.RoleThread;
import com.stagecast.relay.bench.Scrape;
import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.KeySet;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.JwksTokens;
import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.keys.FreshClaims;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.local.LocalCluster;
import com.stagecast.relay.server.node.BoringSsl;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** How fast one cell's directory commits a stampede: three real members, and the rosters of its voice servers. */
@Command(
        name = "directory",
        description =
                "Has a cell's listeners join, rejoin, rejoin while the directory's leader is killed, and rejoin by receipt.")
public final class DirectoryBench implements Callable<Integer> {
    private static final String CELL = "cell";
    private static final int MEMBERS = 3;
    private static final int PATIENCE_S = 60;

    /** A full directory outgrows the small heap that the nodes of a crowded machine are held to. */
    private static final Jvm MEMBER_JVM = Jvm.LOADED.with("-XX:SoftMaxHeapSize=1g");

    @Option(names = "--listeners", description = "Default: ${DEFAULT-VALUE}.")
    private int listeners = 200_000;

    @Option(names = "--servers", description = "Voice servers. Default: ${DEFAULT-VALUE}.")
    private int serverCount = 40;

    @Option(names = "--rejoins", description = "How often the cell rejoins by token. Default: ${DEFAULT-VALUE}.")
    private int rejoins = 1;

    private final Semaphore committed = new Semaphore(0);
    private final AtomicLong lastCommitNs = new AtomicLong();
    private final AtomicLong longestStallNs = new AtomicLong();
    private final Map<NodeConfig, Process> members = new LinkedHashMap<>();
    private final List<Server> servers = new ArrayList<>();
    private final List<String> participants = new ArrayList<>();
    private final Map<String, Receipt> receipts = new ConcurrentHashMap<>();
    private long room;

    private record Server(MachineLoop loop, Committing machine) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (listeners < 2 || listeners > 1_000_000 || serverCount < 1 || serverCount > 64) {
            throw new IllegalArgumentException("--listeners must be 2 to 1000000, and --servers 1 to 64");
        }
        BoringSsl.install(); // Real voice servers sign their receipts with it.
        Stream.generate(() -> UUID.randomUUID().toString()).limit(listeners).forEach(participants::add);
        Path folder = Files.createTempDirectory("stagecast-bench");
        try (LocalCluster cluster = new LocalCluster(ClusterDir.create(folder, layOut()))) {
            start(new ClusterDir(folder), cluster);
            round("cold", false, Map.of());
            for (int i = 0; i < rejoins; i++) {
                round("rejoin", false, Map.of());
            }
            round("rejoin_leader_killed", true, Map.of());
            round("rejoin_by_receipt", false, Map.copyOf(receipts));
        } finally {
            servers.forEach(server -> server.loop().close());
            FileUtils.deleteFully(folder);
        }
        return 0;
    }

    /** The cluster file must name a registry, brokers and bridges, though none runs during the rounds. */
    private ClusterFile layOut() throws IOException {
        InetAddress host = InetAddress.getLoopbackAddress();
        Layout layout = new Layout(FreePorts.forNodes(2 + MEMBERS + serverCount), listeners);
        for (Lane lane : Lane.values()) {
            layout.add("idle-" + lane, host, CELL, lane, false, List.of(Role.BRIDGE, Role.BROKER, Role.REGISTRY));
        }
        for (int i = 0; i < MEMBERS + serverCount; i++) {
            layout.add("node-" + i, host, CELL, Lane.A, false, List.of(i < MEMBERS ? Role.DIRECTORY : Role.VOICE));
        }
        return ClusterFile.of(layout.nodes());
    }

    private void start(ClusterDir dir, LocalCluster cluster) throws IOException, InterruptedException {
        ClusterFile file = dir.read();
        for (NodeConfig member : file.nodes(Role.DIRECTORY)) {
            members.put(member, cluster.start(member.name(), MEMBER_JVM.owned()));
        }
        JwksTokens tokens = new JwksTokens(dir.minter().jwks());
        for (NodeConfig server : file.nodes(Role.VOICE)) {
            Node node = server.node();
            KeySet keys = dir.keys(node.name()).read(node);
            MachineLoop loop = MachineLoop.bind(node.name(), server.bindOf(Role.VOICE));
            NodeContext context = new NodeContext(loop, node, new Keyring(keys), file.seeds(), tokens);
            servers.add(new Server(loop, loop.start(_ -> new Committing(context, this::onCommitted))));
        }
        // Only a registry founds a directory. It is stopped again, so that it takes no time from the rounds.
        try (LocalCluster founders = new LocalCluster(dir)) {
            for (NodeConfig founder : file.nodes(Role.REGISTRY)) {
                founders.start(founder.name(), Jvm.LIGHT.owned());
            }
            founders.found();
            room = createRoom(dir);
            await("the directory did not start", () -> total("directory_available") == serverCount);
        }
    }

    private static long createRoom(ClusterDir dir) throws IOException {
        String token = dir.minter().mint(FreshClaims.of("bench", "", Claims.Access.ADMIN, Duration.ofDays(1)));
        try (ApiClient api = new ApiClient(dir.apiUrls(), () -> token, dir.authorityFile())) {
            return switch (api.call(new Write.CreateRoom("bench"))) {
                case Answer.Ok<RoomInfo> created -> created.value().id();
                case Answer.Failed<RoomInfo> failed ->
                    throw new Failure("the room was not created: " + failed.message());
            };
        }
    }

    /** Each listener joins afresh at a server drawn at random, so nearly every rejoin also unseats it elsewhere. */
    private void round(String name, boolean killsLeader, Map<String, Receipt> shown)
            throws IOException, InterruptedException {
        Collections.shuffle(participants);
        NodeConfig leader = members.keySet().stream()
                .filter(member -> metric(member, "log_leads") == 1)
                .findFirst()
                .orElseThrow(() -> new Failure("the directory has no leader"));
        long entriesBefore = metric(leader, "directory_entries_total");
        long leaderPid = requireNonNull(members.get(leader)).pid();
        long cpuBeforeNs = RoleThread.cpuNs(leaderPid, Role.DIRECTORY);
        long startNs = System.nanoTime();
        for (int i = 0; i < serverCount; i++) {
            Server server = servers.get(i);
            List<String> share = participants.subList(i * listeners / serverCount, (i + 1) * listeners / serverCount);
            server.loop().post(() -> server.machine().join(room, share, shown));
        }
        awaitCommits(listeners / 2);
        longestStallNs.set(0);
        if (killsLeader) {
            requireNonNull(members.remove(leader)).destroyForcibly();
        }
        awaitCommits(listeners - listeners / 2);
        double seconds = (System.nanoTime() - startNs) / 1e9;
        long joinsCpuNs = killsLeader ? 0 : RoleThread.cpuNs(leaderPid, Role.DIRECTORY) - cpuBeforeNs;
        await(
                "replaced seats were not given up",
                () -> total("directory_claims") == listeners && total("directory_backlog") == 0);
        double settledSeconds = (System.nanoTime() - startNs) / 1e9;

        await(
                "the directory does not list each listener once",
                () -> members.keySet().stream().anyMatch(member -> metric(member, "directory_listed") == listeners));
        System.out.printf(
                Locale.ROOT,
                "round=%s seconds=%.2f settled_within_s=%.1f commits_per_s=%.0f stall_ms=%d listed=%d%s%n",
                name,
                seconds,
                settledSeconds,
                listeners / seconds,
                longestStallNs.get() / Timing.MS,
                listeners,
                killsLeader
                        ? ""
                        : " log_entries=" + (metric(leader, "directory_entries_total") - entriesBefore)
                                + " leader_cpu_ms=" + joinsCpuNs / Timing.MS + " until_settled="
                                + (RoleThread.cpuNs(leaderPid, Role.DIRECTORY) - cpuBeforeNs) / Timing.MS);
    }

    private void onCommitted(String participant, Receipt receipt) {
        receipts.put(participant, receipt);
        long nowNs = System.nanoTime();
        longestStallNs.accumulateAndGet(nowNs - lastCommitNs.getAndSet(nowNs), Math::max);
        committed.release();
    }

    private void awaitCommits(int count) throws InterruptedException {
        if (!committed.tryAcquire(count, PATIENCE_S, SECONDS)) {
            throw new Failure("joins were still uncommitted after " + PATIENCE_S + " s");
        }
    }

    private long total(String counter) {
        return servers.stream()
                .mapToLong(server -> server.loop().counters().get(counter).value())
                .sum();
    }

    private static long metric(NodeConfig node, String name) {
        return (long) Scrape.of(node).sum(name);
    }

    private static void await(String problem, BooleanSupplier condition) throws InterruptedException {
        long deadlineNs = System.nanoTime() + SECONDS.toNanos(PATIENCE_S);
        do {
            if (System.nanoTime() > deadlineNs) {
                throw new Failure(problem);
            }
            MILLISECONDS.sleep(500); // Gauges are refreshed more often than this, so none is from before the call.
        } while (!condition.getAsBoolean());
    }
}
