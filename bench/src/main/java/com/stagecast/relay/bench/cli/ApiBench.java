package com.stagecast.relay.bench.cli;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.keys.FreshClaims;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** How long the API takes over HTTPS, on a cluster of real processes with a registry of three, as rooms grow. */
@Command(name = "api", description = "Times the API's calls with few rooms and with many.")
public final class ApiBench implements Callable<Integer> {
    private static final int NODES = 7;
    private static final int BULK_CALLERS = 64;
    private static final int MIN_ROOMS = 100;

    /** Long enough to use up the cluster's burst of messages. */
    private static final Duration SETTLE = Duration.ofSeconds(5);

    @Option(
            names = "--rooms",
            split = ",",
            description = "How many rooms to measure with, rising. Default: ${DEFAULT-VALUE}.")
    private List<Integer> sizes = List.of(MIN_ROOMS, 100_000);

    @Option(names = "--calls", description = "Of each kind, one at a time. Default: ${DEFAULT-VALUE}.")
    private int calls = 500;

    @Option(
            names = "--messages",
            split = ",",
            description = "Also time hand-offs while the rooms are offered so many messages of 200 bytes a second.")
    private List<Integer> messageRates = List.of();

    private int speakers;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (calls < 1
                || sizes.getFirst() < MIN_ROOMS
                || !sizes.equals(sizes.stream().sorted().distinct().toList())) {
            throw new IllegalArgumentException(
                    "--calls must be positive, and --rooms must rise from at least " + MIN_ROOMS);
        }
        Path folder = Files.createTempDirectory("stagecast-bench");
        ClusterDir dir =
                ClusterDir.create(folder, ClusterFile.of(Layout.compact(2, 2, 100, FreePorts.forNodes(NODES))));
        String token = dir.minter().mint(FreshClaims.of("bench", "", Claims.Access.ADMIN, Duration.ofDays(1)));
        try (LocalCluster cluster = new LocalCluster(dir);
                ApiClient api = new ApiClient(dir.apiUrls(), () -> token, dir.authorityFile());
                ApiClient sender = new ApiClient(dir.apiUrls(), () -> token, dir.authorityFile())) {
            for (String node : dir.read().names()) {
                cluster.start(node, Jvm.LOADED.owned());
            }
            cluster.found();
            cluster.awaitReady(Duration.ofMinutes(2));
            for (int callers = 1; callers <= BULK_CALLERS; callers *= 2) { // for the JIT, and to open connections
                time(api, 100 * callers, callers, _ -> new Read.ListRooms("", 1));
            }
            int open = 0;
            for (int rooms : sizes) {
                int first = open;
                time(api, rooms - first, BULK_CALLERS, i -> new Write.CreateRoom(room(first + i)));
                open = rooms;
                measure(api, rooms);
                for (int perSecond : messageRates) {
                    measureUnderMessages(api, sender, rooms, perSecond);
                }
            }
        } finally {
            FileUtils.deleteFully(folder);
        }
        return 0;
    }

    /** Nobody speaks, so each hand-off runs the whole barrier but for the wait for old frames. */
    private void measure(ApiClient api, int rooms) throws InterruptedException {
        IntFunction<Request<?>> handOff = i -> new Write.GrantFloor(room(i % MIN_ROOMS), "speaker-" + speakers++);
        time(api, 10 * calls, BULK_CALLERS, handOff);
        report(api, rooms, "create", calls, 1, i -> new Write.CreateRoom("extra-" + i));
        report(api, rooms, "end", calls, 1, i -> new Write.EndRoom("extra-" + i));
        report(api, rooms, "read", calls, 1, i -> new Read.GetRoom(room((int) ((long) i * rooms / calls))));
        report(api, rooms, "list_100", calls, 1, i -> new Read.ListRooms(room((int) ((long) i * rooms / calls)), 100));
        report(api, rooms, "counts", calls, 1, i -> new Read.GetCounts(room((int) ((long) i * rooms / calls))));
        report(api, rooms, "hand_off", calls, 1, handOff);
        report(api, rooms, "hand_off", 20 * calls, BULK_CALLERS, handOff);
        for (int bytes : List.of(20, RoomMessage.MAX_DATA_BYTES)) {
            // Four for each room are within its burst.
            report(api, rooms, "message_" + bytes, Math.min(calls, 4 * rooms), 1, i -> message(i % rooms, bytes));
        }
    }

    private void measureUnderMessages(ApiClient api, ApiClient sender, int rooms, int perSecond)
            throws InterruptedException {
        String main = "main-" + speakers++;
        time(api, 1, 1, _ -> new Write.CreateRoom(main, Tier.MAIN));
        Histogram taken = new SynchronizedHistogram(3);
        Histogram refused = new SynchronizedHistogram(3);
        AtomicInteger offered = new AtomicInteger();
        Runnable offer = () -> {
            long askedNs = System.nanoTime();
            sender.call(
                    "",
                    message(offered.getAndIncrement() % rooms, 200),
                    answer -> (answer instanceof Answer.Ok ? taken : refused)
                            .recordValue((System.nanoTime() - askedNs) / 1000));
        };
        try (ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor()) {
            if (perSecond > 0) {
                var _ = clock.scheduleAtFixedRate(offer, 0, Timing.SECOND / perSecond, TimeUnit.NANOSECONDS);
            }
            Thread.sleep(SETTLE);
            taken.reset();
            refused.reset();
            long startNs = System.nanoTime();
            String load = "_under_" + perSecond;
            report(
                    api,
                    rooms,
                    "hand_off" + load,
                    calls,
                    1,
                    i -> new Write.GrantFloor(room(i % MIN_ROOMS), "speaker-" + speakers++));
            report(
                    api,
                    rooms,
                    "main_hand_off" + load,
                    calls,
                    1,
                    _ -> new Write.GrantFloor(main, "speaker-" + speakers++));
            print(rooms, "message_taken" + load, 0, taken, startNs);
            print(rooms, "message_refused" + load, 0, refused, startNs);
        }
    }

    private static Write.SendMessage message(int room, int bytes) {
        return new Write.SendMessage(room(room), "t", "x".repeat(bytes));
    }

    private static void report(
            ApiClient api, int rooms, String name, int count, int callers, IntFunction<Request<?>> request)
            throws InterruptedException {
        long startNs = System.nanoTime();
        print(rooms, name, callers, time(api, count, callers, request), startNs);
    }

    private static void print(int rooms, String name, int callers, Histogram micros, long startNs) {
        System.out.printf(
                Locale.ROOT,
                "rooms=%d call=%s callers=%d p50_ms=%.1f p99_ms=%.1f per_s=%.0f%n",
                rooms,
                name,
                callers,
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getTotalCount() * 1e9 / (System.nanoTime() - startNs));
    }

    private static Histogram time(ApiClient api, int count, int callers, IntFunction<Request<?>> request)
            throws InterruptedException {
        Histogram micros = new SynchronizedHistogram(3);
        Semaphore idle = new Semaphore(callers);
        AtomicReference<@Nullable String> failure = new AtomicReference<>();
        for (int i = 0; i < count && failure.get() == null; i++) {
            idle.acquire();
            long askedNs = System.nanoTime();
            api.call("", request.apply(i), answer -> {
                micros.recordValue((System.nanoTime() - askedNs) / 1000);
                if (answer instanceof Answer.Failed<?> failed) {
                    failure.set(failed.message());
                }
                idle.release();
            });
        }
        idle.acquire(callers);
        if (failure.get() != null) {
            throw new Failure("a call failed: " + failure.get());
        }
        return micros;
    }

    private static String room(int number) {
        return "room-" + number;
    }
}
