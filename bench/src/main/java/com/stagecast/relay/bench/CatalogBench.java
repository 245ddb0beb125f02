package com.stagecast.relay.bench;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.bench.handoffs.Connections;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RequestChecks;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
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
import com.stagecast.relay.server.local.ScratchFolder;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Fills the catalog that {@code init} allows, with the heaps that ordinary machines give. Every name is a UUID. */
@Command(
        name = "catalog",
        description = "Measures the memory, restarts and hand-offs of a cluster with many open rooms.",
        sortOptions = false)
public final class CatalogBench implements Callable<Integer> {
    private static final int CALLS_AT_ONCE = 768;
    private static final int CALLING_THREADS = 4;
    private static final String CELL = "cell-1";
    private static final String VOICE = "voice";
    private static final List<String> ONE_OF_EACH_ROLE =
            List.of(VOICE, "bridge-1", "directory", "broker-1", "registry-1");
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @Option(
            names = "--rooms",
            paramLabel = "N",
            description = "Open rooms, each with a floor holder (default: ${DEFAULT-VALUE}).")
    private int rooms = 1_000_000;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Hand-offs a second, in rooms without listeners (default: ${DEFAULT-VALUE}).")
    private int rate = 2000;

    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "For how long. A minute includes a snapshot (default: ${DEFAULT-VALUE}).")
    private int seconds = 65;

    private final List<Caller> callers = new ArrayList<>();
    private final LongAdder retries = new LongAdder();

    private record Caller(EventLoop thread, Connections connections) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (rooms < 1 || rate < 1 || seconds < 1) {
            throw new IllegalArgumentException("--rooms, --rate and --seconds must be at least 1");
        }
        try (ScratchFolder folder = ScratchFolder.create("stagecast-bench")) {
            ClusterFile file = layOut();
            ClusterDir dir = ClusterDir.create(folder.path(), file);
            String admin = dir.minter().mint(FreshClaims.of("bench", "", Claims.Access.ADMIN, Duration.ofDays(1)));
            try (LocalCluster nodes = new LocalCluster(dir);
                    ApiClient api = new ApiClient(dir.apiUrls(), () -> admin, dir.authorityFile())) {
                Map<String, Process> processes = new HashMap<>();
                for (NodeConfig node : file.nodes()) {
                    processes.put(node.name(), nodes.start(node.name(), jvmOf(node.name())));
                }
                nodes.found();
                nodes.awaitReady(PATIENCE);
                EventLoopGroup threads = new MultiThreadIoEventLoopGroup(
                        CALLING_THREADS, new DefaultThreadFactory("backend", true), NioIoHandler.newFactory());
                while (callers.size() < CALLING_THREADS) {
                    EventLoop thread = threads.next();
                    callers.add(new Caller(thread, new Connections(thread, dir, admin)));
                }
                fill();
                handOff(file, Objects.requireNonNull(processes.get(VOICE)).pid());
                for (String name : ONE_OF_EACH_ROLE) {
                    long heapBytes = nodes.liveHeapBytes(name);
                    Objects.requireNonNull(processes.get(name))
                            .destroyForcibly()
                            .waitFor();
                    long startNs = System.nanoTime();
                    nodes.start(name, jvmOf(name));
                    nodes.awaitReady(PATIENCE);
                    System.out.printf(
                            Locale.ROOT,
                            "node=%s live_heap_mib=%d restart_ms=%d%n",
                            name,
                            heapBytes >> 20,
                            (System.nanoTime() - startNs) / Timing.MS);
                }
                int held = countHeld(api);
                System.out.printf(Locale.ROOT, "rooms=%d listed_with_holder=%d%n", rooms, held);
                return held == rooms ? 0 : 1;
            }
        }
    }

    private void fill() {
        long startNs = System.nanoTime();
        LongSummaryStatistics tookNs = each(rooms, number -> {
                    timed(new Write.CreateRoom(nameOf(number)));
                    return timed(new Write.GrantFloor(nameOf(number), nameOf(-1 - number)));
                })
                .summaryStatistics();
        System.out.printf(
                Locale.ROOT,
                "opened=%d in_s=%d retries=%d%n",
                tookNs.getCount(),
                (System.nanoTime() - startNs) / Timing.SECOND,
                retries.sumThenReset());
    }

    private void handOff(ClusterFile file, long voicePid) throws IOException, InterruptedException {
        long idleNs = Math.min(seconds, 5) * Timing.SECOND;
        long beforeIdleNs = RoleThread.cpuNs(voicePid, Role.VOICE);
        Thread.sleep(Duration.ofNanos(idleNs));
        double snapshots = -snapshots(file);
        long beforeNs = RoleThread.cpuNs(voicePid, Role.VOICE);
        long startNs = System.nanoTime();
        long[] tookNs = each(Math.multiplyExact(rate, seconds), number -> {
                    LockSupport.parkNanos(startNs + number * Timing.SECOND / rate - System.nanoTime());
                    int room =
                            (int) (rooms * Math.pow(ThreadLocalRandom.current().nextDouble(), 2));
                    return timed(new Write.GrantFloor(nameOf(room), nameOf(rooms + number)));
                })
                .sorted()
                .toArray();
        double spanNs = (double) (System.nanoTime() - startNs);
        long busyNs = RoleThread.cpuNs(voicePid, Role.VOICE) - beforeNs;
        System.out.printf(
                Locale.ROOT,
                "handoffs_per_s=%.0f p50_ms=%d p99_ms=%d max_ms=%d retries=%d snapshots=%.0f voice_thread_percent=%.2f when_idle=%.2f%n",
                tookNs.length / spanNs * Timing.SECOND,
                tookNs[tookNs.length / 2] / Timing.MS,
                tookNs[(int) (tookNs.length * 0.99)] / Timing.MS,
                tookNs[tookNs.length - 1] / Timing.MS,
                retries.sum(),
                snapshots + snapshots(file),
                100.0 * busyNs / spanNs,
                100.0 * (beforeNs - beforeIdleNs) / idleNs);
    }

    private static int countHeld(ApiClient api) {
        int held = 0;
        String after = "";
        do {
            Read.RoomPage page = valueOf(api.call(new Read.ListRooms(after, RequestChecks.MAX_PAGE)));
            held += (int) page.rooms().stream()
                    .filter(room -> room.floor().isHeldBy(room.floor().speaker()))
                    .count();
            after = page.next();
        } while (!after.isEmpty());
        return held;
    }

    private static LongStream each(int count, Function<Integer, Long> call) {
        return IntStream.range(0, count)
                .boxed()
                .gather(Gatherers.mapConcurrent(CALLS_AT_ONCE, call))
                .mapToLong(Long::longValue);
    }

    /** Repeats it under its key while the outcome is open. */
    private long timed(Write<RoomInfo> write) {
        Random random = ThreadLocalRandom.current();
        String key = new UUID(random.nextLong(), random.nextLong()).toString();
        Caller caller = callers.get(random.nextInt(callers.size()));
        long startNs = System.nanoTime();
        while (true) {
            CompletableFuture<Answer<RoomInfo>> answer = new CompletableFuture<>();
            caller.thread().execute(() -> caller.connections().call(key, write, answer::complete));
            boolean isOpen = answer.join() instanceof Answer.Failed<RoomInfo> failed
                    && failed.problem().isRetryable();
            long tookNs = System.nanoTime() - startNs;
            if (!isOpen || tookNs > PATIENCE.toNanos()) {
                valueOf(answer.join());
                return tookNs;
            }
            retries.increment();
            LockSupport.parkNanos(100 * Timing.MS);
        }
    }

    private static <A> A valueOf(Answer<A> answer) {
        return switch (answer) {
            case Answer.Ok<A> ok -> ok.value();
            case Answer.Failed<A> failed -> throw new IllegalStateException("a call failed: " + failed.message());
        };
    }

    private static double snapshots(ClusterFile file) {
        return file.nodes(Role.REGISTRY).stream()
                .mapToDouble(member -> Scrape.of(member).sum("log_snapshots_total"))
                .sum();
    }

    private static String nameOf(int number) {
        return new UUID(HashCommon.murmurHash3((long) number), HashCommon.murmurHash3(number + (1L << 40))).toString();
    }

    /** A quarter of 8 GiB for a member of the registry, and of 4 GiB for any other node. */
    private static Jvm jvmOf(String name) {
        String heap = name.startsWith("registry") ? "2g" : "1g";
        return Jvm.LOADED.with("-XX:SoftMaxHeapSize=" + heap, "-Xmx" + heap).owned();
    }

    private static ClusterFile layOut() throws IOException {
        InetAddress host = InetAddress.getLoopbackAddress();
        Layout layout = new Layout(FreePorts.forNodes(9), 100);
        for (int i = 0; i < 3; i++) {
            layout.add("registry-" + (i + 1), host, "", Lane.A, false, List.of(Role.REGISTRY));
        }
        for (int i = 0; i < 2; i++) {
            layout.add("broker-" + (i + 1), host, "", Layout.lane(i), false, List.of(Role.BROKER));
            layout.add("bridge-" + (i + 1), host, CELL, Layout.lane(i), false, List.of(Role.BRIDGE));
        }
        layout.add("directory", host, CELL, Lane.A, false, List.of(Role.DIRECTORY));
        layout.add(VOICE, host, CELL, Lane.A, false, List.of(Role.VOICE));
        return new ClusterFile(
                layout.nodes().stream().map(NodeConfig::of).toList(),
                true,
                OptionalInt.of(ClusterFile.DEFAULT_CATALOG_MIB));
    }
}
