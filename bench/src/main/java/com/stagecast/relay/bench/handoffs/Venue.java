package com.stagecast.relay.bench.handoffs;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.bench.Scrape;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.RequestChecks;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.drill.isolation.Cpus;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.keys.FreshClaims;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.local.LocalCluster;
import com.stagecast.relay.server.local.ScratchFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** A cluster of real processes in a temporary folder: three members of the registry, brokers for the load and for the final, and three cells. */
final class Venue implements AutoCloseable {
    static final int CELLS = 3;

    private static final Pattern DROPS =
            Pattern.compile("dropped_total\\{(?=.*role=\"([a-z]+))(?=.*reason=\"(\\w+)).*} ([1-9][0-9]*)");
    private static final int MEMBERS = 3;
    private static final int SEATS = 5000;
    private static final int CALLS_AT_ONCE = 128;
    private static final int MOST_TRIES = 5;

    private final Workload workload;
    private final ScratchFolder folder;
    private final ClusterFile file;
    private final ClusterDir dir;
    private final LocalCluster nodes;
    private final Minter minter;
    private final ApiClient api;
    private final List<Process> smallRoomsBrokers = new ArrayList<>();

    Venue(Workload workload) throws IOException {
        this.workload = workload;
        file = layOut(workload);
        folder = ScratchFolder.create("stagecast-bench");
        dir = ClusterDir.create(folder.path(), file);
        nodes = new LocalCluster(dir);
        minter = dir.minter();
        String admin = token("bench", "", Claims.Access.ADMIN);
        api = new ApiClient(dir.apiUrls(), () -> admin, dir.authorityFile());
    }

    static String cell(int number) {
        return "cell-" + (number + 1);
    }

    void start() throws IOException {
        Jvm member = Jvm.LOADED
                .with("-Xms1g", "-XX:SoftMaxHeapSize=2g", "-Xmx4g")
                .under(workload.registryCpus().pin());
        Jvm other = Jvm.LOADED.with("-XX:ActiveProcessorCount=2"); // or each would start threads for the whole machine
        for (NodeConfig node : file.nodes()) {
            Process process = nodes.start(node.name(), (node.node().has(Role.REGISTRY) ? member : other).owned());
            if (node.node().has(Role.BROKER) && !node.node().spare()) {
                smallRoomsBrokers.add(process);
            }
        }
        nodes.found();
        nodes.awaitReady(Duration.ofMinutes(2));
    }

    void keepBrokersTo(Cpus cpus) throws IOException {
        for (Process broker : smallRoomsBrokers) {
            cpus.confine(broker);
        }
    }

    ClusterDir dir() {
        return dir;
    }

    String token(String participant, String room, Claims.Access access) {
        return minter.mint(FreshClaims.of(participant, room, access, Duration.ofDays(1)));
    }

    /** Makes a call for each number below the count, many at once. Throws if one fails. */
    <A> List<A> callEach(int count, IntFunction<Request<A>> request) throws IOException {
        List<A> values = new ArrayList<>(count);
        Iterator<Answer<A>> answers = IntStream.range(0, count)
                .mapToObj(request)
                .gather(Gatherers.mapConcurrent(CALLS_AT_ONCE, this::insist))
                .iterator();
        while (answers.hasNext()) {
            values.add(valueOf(answers.next()));
        }
        return values;
    }

    /** Every room's floor, as the API lists it. */
    Map<String, Floor> floors() throws IOException {
        Map<String, Floor> floors = new HashMap<>();
        String after = "";
        do {
            Read.RoomPage page = valueOf(api.call(new Read.ListRooms(after, RequestChecks.MAX_PAGE)));
            page.rooms().forEach(room -> floors.put(room.name(), room.floor()));
            after = page.next();
        } while (!after.isEmpty());
        return floors;
    }

    /** A metric of each node that has the role. */
    List<Double> metric(Role role, String name) {
        return file.nodes(role).stream().map(node -> Scrape.of(node).sum(name)).toList();
    }

    /** What all nodes have dropped or refused, by role and reason. */
    Map<String, Long> drops() {
        return file.nodes().stream()
                .flatMap(node -> DROPS.matcher(Scrape.of(node).text()).results())
                .collect(Collectors.groupingBy(
                        found -> found.group(1) + "." + found.group(2),
                        TreeMap::new,
                        Collectors.summingLong(found -> Long.parseLong(found.group(3)))));
    }

    long cpuNs(Role role) {
        return file.nodes(role).stream()
                .mapToLong(node -> nodes.cpuTime(node.name()).toNanos())
                .sum();
    }

    @Override
    public synchronized void close() {
        api.close();
        try {
            nodes.close();
            folder.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A cluster that has just started is slow. */
    private <A> Answer<A> insist(Request<A> request) {
        String key = UUID.randomUUID().toString();
        for (int tries = 1; ; tries++) {
            CompletableFuture<Answer<A>> answer = new CompletableFuture<>();
            api.call(key, request, answer::complete);
            if (tries == MOST_TRIES
                    || !(answer.join() instanceof Answer.Failed<A> failed
                            && failed.problem().isRetryable())) {
                return answer.join();
            }
        }
    }

    private static <A> A valueOf(Answer<A> answer) throws IOException {
        return switch (answer) {
            case Answer.Ok<A> ok -> ok.value();
            case Answer.Failed<A> failed -> throw new IOException("a call failed: " + failed.message());
        };
    }

    private static ClusterFile layOut(Workload workload) throws IOException {
        InetAddress host = InetAddress.getLoopbackAddress();
        int working = 2 * workload.brokersPerLane();
        int brokers = working + 2; // the final moves to the spares
        Layout layout = new Layout(FreePorts.forNodes(MEMBERS + brokers + 2 * CELLS), SEATS);
        for (int i = 0; i < MEMBERS; i++) {
            layout.add("registry-" + (i + 1), host, "", Lane.A, false, List.of(Role.REGISTRY));
        }
        for (int i = 0; i < brokers; i++) {
            layout.add("broker-" + (i + 1), host, "", Layout.lane(i), i >= working, List.of(Role.BROKER));
        }
        for (int i = 0; i < CELLS; i++) {
            layout.add(cell(i) + "-a", host, cell(i), Lane.A, false, List.of(Role.VOICE, Role.BRIDGE, Role.DIRECTORY));
            layout.add(cell(i) + "-b", host, cell(i), Lane.B, false, List.of(Role.VOICE, Role.BRIDGE));
        }
        return ClusterFile.of(layout.nodes());
    }
}
