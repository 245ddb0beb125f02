package com.stagecast.relay.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.drill.isolation.Cpus;
import com.stagecast.relay.drill.isolation.Network;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.ogg.OpusReader;
import com.stagecast.relay.recorder.store.Store;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.config.StoreSettings;
import com.stagecast.relay.server.keys.FreshClaims;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.local.LocalCluster;
import com.stagecast.relay.server.local.ScratchFolder;
import com.stagecast.relay.server.node.BoringSsl;
import com.stagecast.relay.server.node.NodeMain;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Measures two real recorders, each of which records every one of many rooms. Then it reads every file back, and checks each frame. */
public final class RecordingBench implements AutoCloseable {
    private static final List<String> RECORDERS = List.of("recorder-1", "recorder-2");
    private static final String DOOR = "door";
    private static final String CELL = "cell";
    private static final int NODES = 8;
    private static final int CALLS_AT_ONCE = 32;
    private static final Duration FILES_WITHIN = Duration.ofMinutes(5);

    private final Trial trial;
    private final ScratchFolder folder;
    private final ClusterDir dir;
    private final LocalCluster nodes;

    /**
     * What to measure.
     *
     * @param store a {@code [recordings]} table, or nothing for a folder
     * @param recorderCpus one for each recorder
     */
    public record Trial(
            int rooms, int warmUpS, int seconds, int heapMib, String store, Cpus recorderCpus, Cpus loadCpus) {}

    /** What the files hold. A frame is missing if its caster numbered it between two that are there. */
    private record Contents(long frames, long missing, long wrong) {
        Contents plus(Contents other) {
            return new Contents(frames + other.frames, missing + other.missing, wrong + other.wrong);
        }
    }

    private RecordingBench(Trial trial) throws IOException {
        this.trial = trial;
        ClusterFile file = ClusterFile.parse(layOut().toToml() + "\n" + trial.store());
        folder = ScratchFolder.create("stagecast-bench");
        dir = ClusterDir.create(folder.path(), file);
        nodes = new LocalCluster(dir);
    }

    /** Runs the trial in a process of its own, on the load's cores, and returns its status. */
    public static int run(Trial trial) throws IOException {
        return Bench.LOAD
                .running(RecordingBench.class)
                .under(trial.loadCpus().pin())
                .owned()
                .run(new ObjectMapper().writeValueAsString(trial));
    }

    public static void main(String[] args) {
        NodeMain.exitWithOwner();
        BoringSsl.install();
        try (RecordingBench bench = new RecordingBench(new ObjectMapper().readValue(args[0], Trial.class))) {
            System.out.print(bench.play());
        } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
            System.err.println("stagecast bench: " + e.getMessage());
            System.exit(1);
        }
        System.exit(0);
    }

    @Override
    public void close() throws IOException {
        nodes.close();
        folder.close();
    }

    private String play() throws IOException {
        System.err.println("Starting the cluster...");
        start();
        Minter minter = dir.minter();
        String admin = minter.mint(FreshClaims.of("bench", "", Claims.Access.ADMIN, Duration.ofDays(1)));
        try (ApiClient api = new ApiClient(dir.apiUrls(), () -> admin, dir.authorityFile());
                Network network = Network.loopback();
                Casters casters = new Casters(
                        network,
                        false,
                        trial.rooms(),
                        trial.loadCpus(),
                        Relay.resolve(dir.relayUrl()),
                        room -> Testbed.token(minter, "caster", room, Claims.Access.SPEAKER))) {
            List<Long> ids = forEachRoom(room -> Testbed.openRoom(api, room));
            casters.connect(trial.rooms(), true);
            System.err.println(
                    "Warming up for " + trial.warmUpS() + " s, then recording for " + trial.seconds() + " s...");
            Testbed.sleepUntil(System.nanoTime() + trial.warmUpS() * Timing.SECOND);

            long startNs = System.nanoTime();
            List<Duration> before = RECORDERS.stream().map(nodes::cpuTime).toList();
            var _ = forEachRoom(room -> ok(api, new Write.StartRecording(Testbed.roomName(room))));
            long startedNs = System.nanoTime();
            Testbed.sleepUntil(startedNs + trial.seconds() * Timing.SECOND);
            long stopNs = System.nanoTime();
            long cpuNs = IntStream.range(0, RECORDERS.size())
                    .mapToLong(i ->
                            nodes.cpuTime(RECORDERS.get(i)).minus(before.get(i)).toNanos())
                    .reduce(0, Math::max);

            var _ = forEachRoom(room -> ok(api, new Write.EndRoom(Testbed.roomName(room))));
            List<RecordingInfo> all = forEachRoom(room -> awaitFile(api, room, stopNs + FILES_WITHIN.toNanos()));
            double filesS = (System.nanoTime() - stopNs) / 1e9;
            Store store = dir.read().recordings().orElse(StoreSettings.LOCAL).open(dir.path());
            Contents found = all.parallelStream()
                    .map(info -> read(store, info, ids.indexOf(info.roomId())))
                    .reduce(Contents::plus)
                    .orElseThrow();
            long whole = all.stream().filter(info -> info.file().whole()).count();
            return String.format(
                    Locale.ROOT,
                    "rooms=%d seconds=%d heap_mib=%d frames=%d missing=%d wrong=%d unwatched_ms=%d start_s=%.1f%nheld=%b whole=%d recorder_cores=%.3f files_s=%.1f%n",
                    trial.rooms(),
                    trial.seconds(),
                    trial.heapMib(),
                    found.frames,
                    found.missing,
                    found.wrong,
                    all.stream().mapToLong(info -> info.file().unwatchedMs()).sum(),
                    (startedNs - startNs) / 1e9,
                    whole == trial.rooms() && found.missing + found.wrong == 0,
                    whole,
                    (double) cpuNs / (stopNs - startNs),
                    filesS);
        }
    }

    private void start() throws IOException {
        for (String name : dir.read().names()) {
            int rank = RECORDERS.indexOf(name);
            Jvm jvm = rank < 0
                    ? Jvm.LOADED
                    : Jvm.LOADED
                            .with("-Xms" + trial.heapMib() + "m", "-Xmx" + trial.heapMib() + "m")
                            .under(new Cpus(trial.recorderCpus().numbers().subList(rank, rank + 1)).pin());
            nodes.start(name, jvm.owned());
        }
        nodes.found();
        nodes.awaitReady(Duration.ofMinutes(2));
    }

    private <T> List<T> forEachRoom(Function<Integer, T> call) {
        return IntStream.range(0, trial.rooms())
                .boxed()
                .gather(Gatherers.mapConcurrent(CALLS_AT_ONCE, call))
                .toList();
    }

    private static RecordingInfo awaitFile(ApiClient api, int room, long untilNs) {
        while (System.nanoTime() < untilNs) {
            RecordingInfo info = ok(api, new Read.ListRecordings(Testbed.roomName(room), 0, 1))
                    .recordings()
                    .getFirst();
            if (info.state() == RecordingInfo.State.FINISHED) {
                return info;
            }
            Testbed.sleepUntil(System.nanoTime() + Timing.SECOND / 4);
        }
        throw new UncheckedIOException(new IOException(
                "there is no file of room " + room + " after " + FILES_WITHIN.toMinutes() + " minutes"));
    }

    private static <A> A ok(ApiClient api, Request<A> request) {
        return switch (api.call(request)) {
            case Answer.Ok<A> ok -> ok.value();
            case Answer.Failed<A> failed -> throw new UncheckedIOException(new IOException(failed.message()));
        };
    }

    private static Contents read(Store store, RecordingInfo info, int room) {
        String key = info.file().audio().substring(store.locate("x").length() - 1);
        try {
            OpusReader file = new OpusReader(new ByteArrayInputStream(Objects.requireNonNull(store.get(key))));
            Contents found = new Contents(0, 0, 0);
            int last = -1;
            for (OpusReader.Packet packet = file.next(); packet != null; packet = file.next()) {
                ByteBuffer bytes = ByteBuffer.wrap(packet.bytes());
                if (bytes.capacity() == Payload.BYTES) { // the others are silence
                    int skipped = last < 0 ? 0 : Payload.number(bytes) - last - 1;
                    found = found.plus(new Contents(
                            1, Math.max(0, skipped), skipped >= 0 && Payload.isIntact(bytes, room) ? 0 : 1));
                    last = Payload.number(bytes);
                }
            }
            return found;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ClusterFile layOut() throws IOException {
        InetAddress ip = InetAddress.getLoopbackAddress();
        Layout layout = new Layout(FreePorts.forNodes(NODES), ClusterFile.DEFAULT_SEATS)
                .add("control", ip, CELL, Lane.A, false, List.of(Role.REGISTRY, Role.DIRECTORY))
                .add(DOOR, ip, CELL, Lane.A, false, List.of(Role.VOICE));
        for (Lane lane : Lane.values()) {
            layout.add("broker-" + lane, ip, "", lane, false, List.of(Role.BROKER));
            layout.add("bridge-" + lane, ip, CELL, lane, false, List.of(Role.BRIDGE));
        }
        return ClusterFile.of(Layout.withRecorders(layout.nodes(), RECORDERS.size()));
    }
}
