package com.stagecast.relay.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.JwksTokens;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.drill.isolation.Network;
import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.keys.FreshClaims;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.local.LocalCluster;
import com.stagecast.relay.server.local.ScratchFolder;
import com.stagecast.relay.server.node.BoringSsl;
import com.stagecast.relay.server.node.NodeMain;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Measures one lane under many rooms: real speakers, a real broker and a real bridge. The other lane's broker is stopped unless a
 * takeover needs it, so nothing makes up for a frame that this lane loses.
 */
public final class RoomsBench implements AutoCloseable {
    private static final String BROKER = "broker-a";
    private static final String SPARE = "spare-a";
    private static final String OTHER_BROKER = "broker-b";
    private static final String BRIDGE = "bridge-a-";
    private static final String DOOR = "door";
    private static final String TAP = "tap-";
    private static final String CELL = "cell";
    private static final int OTHER_NODES = 6;

    /** Each call may open a TLS connection, and a cold registry on few cores cannot take hundreds at once. */
    private static final int CALLS_A_CORE = 12;

    private final RoomsTrial trial;
    private final ClusterFile file;
    private final ScratchFolder folder;
    private final ClusterDir dir;
    private final LocalCluster nodes;
    private final Minter minter;
    private final Map<String, Process> processes = new HashMap<>();
    private final List<Tap> taps = new ArrayList<>();

    private record Tap(MachineLoop loop, LaneTap machine) {}

    private RoomsBench(RoomsTrial trial) throws IOException {
        this.trial = trial;
        file = layOut(trial);
        folder = ScratchFolder.create("stagecast-bench");
        dir = ClusterDir.create(folder.path(), file);
        nodes = new LocalCluster(dir);
        minter = dir.minter();
    }

    /** Runs the trial in a process of its own, on the load's cores, and returns its status. */
    public static int run(RoomsTrial trial) throws IOException {
        return Bench.LOAD
                .running(RoomsBench.class)
                .under(trial.loadCpus().pin())
                .owned()
                .run(new ObjectMapper().writeValueAsString(trial));
    }

    public static void main(String[] args) {
        NodeMain.exitWithOwner();
        BoringSsl.install();
        try (RoomsBench bench = new RoomsBench(new ObjectMapper().readValue(args[0], RoomsTrial.class))) {
            System.out.print(bench.play());
        } catch (IOException | UncheckedIOException e) {
            System.err.println("stagecast bench: " + e.getMessage());
            System.exit(1);
        }
        System.exit(0);
    }

    @Override
    public void close() throws IOException {
        taps.forEach(tap -> tap.loop().close());
        nodes.close();
        folder.close();
    }

    private String play() throws IOException {
        System.err.println("Starting the cluster...");
        start();
        if (!trial.takeover()) {
            kill(OTHER_BROKER);
        }
        openRooms();
        Relay relay = new Relay(
                List.of(file.node(DOOR).node().addressOf(Role.VOICE)),
                Relay.resolve(dir.relayUrl()).trust());
        try (Network network = Network.loopback();
                Casters casters = new Casters(
                        network,
                        false,
                        trial.rooms() + trial.silent(),
                        trial.loadCpus(),
                        relay,
                        room -> Testbed.token(minter, "caster", room, Claims.Access.SPEAKER))) {
            System.err.println("Connecting the speakers...");
            casters.connect(trial.silent(), false);
            casters.connect(trial.rooms() / 2, true); // a full core would leave the broker's compiler no time
            System.err.println(
                    "Warming up for " + trial.warmUpS() + " s, then measuring for " + trial.seconds() + " s...");
            Testbed.sleepUntil(System.nanoTime() + trial.warmUpS() * Timing.SECOND);
            casters.connect(trial.rooms() - trial.rooms() / 2, true);
            Testbed.sleepUntil(System.nanoTime() + 2 * Timing.SECOND);
            String report = measure(casters);
            return trial.takeover() ? measureTakeover(casters) + report : report;
        }
    }

    private void start() throws IOException {
        Jvm measured = Jvm.LOADED.with(trial.jvmOptions().toArray(String[]::new));
        for (NodeConfig node : file.nodes()) {
            Jvm jvm = switch (node.name()) {
                case BROKER, SPARE -> measured.under(trial.brokerCpus().pin());
                case String name
                when name.startsWith(BRIDGE) ->
                    measured.under(trial.bridgeCpus().pin());
                default -> Jvm.LOADED;
            };
            if (node.name().startsWith(TAP)) {
                taps.add(startTap(node));
            } else {
                processes.put(node.name(), nodes.start(node.name(), jvm.owned()));
            }
        }
        nodes.found();
        nodes.awaitReady(Duration.ofMinutes(2));
    }

    private Tap startTap(NodeConfig config) throws IOException {
        Keyring keys = new Keyring(dir.keys(config.name()).read(config.node()));
        MachineLoop loop = MachineLoop.bind(config.name(), config.bindOf(Role.VOICE));
        NodeContext context = new NodeContext(loop, config.node(), keys, file.seeds(), new JwksTokens(minter.jwks()));
        return new Tap(loop, loop.start(_ -> new LaneTap(context)));
    }

    private void openRooms() throws IOException {
        String admin = minter.mint(FreshClaims.of("bench", "", Claims.Access.ADMIN, Duration.ofDays(1)));
        try (ApiClient api = new ApiClient(dir.apiUrls(), () -> admin, dir.authorityFile())) {
            List<Long> ids = IntStream.range(0, trial.silent() + trial.rooms())
                    .boxed()
                    .gather(Gatherers.mapConcurrent(
                            CALLS_A_CORE * trial.loadCpus().count(), room -> Testbed.openRoom(api, room)))
                    .toList();
            IntStream.range(0, ids.size()).forEach(room -> {
                Tap tap = taps.get(room % taps.size());
                tap.loop().post(() -> tap.machine().tap(ids.get(room), room));
            });
        }
    }

    private String measure(Casters casters) {
        long fromNs = System.nanoTime() + Timing.SECOND / 2;
        long spanNs = trial.seconds() * Timing.SECOND;
        eachTap(tap -> {
            tap.tally.fromNs = fromNs;
            tap.tally.untilNs = fromNs + spanNs;
            return tap;
        });
        Testbed.sleepUntil(fromNs);
        casters.takeLagNs();
        Duration brokerBefore = nodes.cpuTime(BROKER);
        Duration bridgeBefore = bridgesCpuTime();
        Testbed.sleepUntil(fromNs + spanNs);
        double brokerNs = (double) nodes.cpuTime(BROKER).minus(brokerBefore).toNanos();
        double bridgeNs = (double) bridgesCpuTime().minus(bridgeBefore).toNanos();
        long lagNs = casters.takeLagNs();
        Testbed.sleepUntil(fromNs + spanNs + Timing.MAX_AGE_NS);

        Histogram latencyUs = new Tally().latencyUs;
        eachTap(tap -> tap.tally.latencyUs.copy()).forEach(latencyUs::add);
        long wrong = eachTap(tap -> tap.tally.wrong).stream().reduce(0L, Long::sum);
        double frames = (double) trial.seconds() * Caster.FRAMES_PER_SECOND * trial.rooms();
        double delivered = latencyUs.getTotalCount() / frames;
        double p99Ms = latencyUs.getValueAtPercentile(99) / 1e3;
        return String.format(
                        Locale.ROOT,
                        "rooms=%d silent=%d seconds=%d delivered=%.5f wrong=%d p50_ms=%.1f speaker_lag_ms=%d%n",
                        trial.rooms(),
                        trial.silent(),
                        trial.seconds(),
                        delivered,
                        wrong,
                        latencyUs.getValueAtPercentile(50) / 1e3,
                        lagNs / Timing.MS)
                + String.format(
                        Locale.ROOT,
                        "held=%b p99_ms=%.1f broker_cores=%.3f bridge_cores=%.3f broker_cpu_us_per_frame=%.2f bridge_cpu_us_per_frame=%.2f%n",
                        delivered >= Crowd.HELD_SHARE && p99Ms < Crowd.HELD_P99_MS && wrong == 0,
                        p99Ms,
                        brokerNs / spanNs,
                        bridgeNs / spanNs,
                        brokerNs / 1e3 / frames,
                        bridgeNs / 1e3 / frames);
    }

    /** From the broker's death until every talking room has been heard through the spare. */
    private String measureTakeover(Casters casters) {
        long startNs = System.nanoTime();
        kill(BROKER);
        int back = 0;
        while (back < trial.rooms() && System.nanoTime() - startNs < 30 * Timing.SECOND) {
            Testbed.sleepUntil(System.nanoTime() + 10 * Timing.MS);
            back = eachTap(LaneTap::takenOver).stream().reduce(0, Integer::sum);
        }
        return String.format(
                Locale.ROOT,
                "taken_over=%d takeover_s=%.2f takeover_speaker_lag_ms=%d%n",
                back,
                (System.nanoTime() - startNs) / 1e9,
                casters.takeLagNs() / Timing.MS);
    }

    private Duration bridgesCpuTime() {
        return IntStream.range(0, trial.bridges())
                .mapToObj(i -> nodes.cpuTime(BRIDGE + i))
                .reduce(Duration.ZERO, Duration::plus);
    }

    private void kill(String node) {
        Objects.requireNonNull(processes.get(node)).destroyForcibly();
    }

    private <T> List<T> eachTap(Function<LaneTap, T> question) {
        return taps.stream()
                .map(tap -> tap.loop().ask(() -> question.apply(tap.machine())).join())
                .toList();
    }

    private static ClusterFile layOut(RoomsTrial trial) throws IOException {
        InetAddress ip = InetAddress.getLoopbackAddress();
        Layout layout = new Layout(
                        FreePorts.forNodes(OTHER_NODES + trial.bridges() + trial.servers()), ClusterFile.DEFAULT_SEATS)
                .add("control", ip, CELL, Lane.A, false, List.of(Role.REGISTRY, Role.DIRECTORY))
                .add(DOOR, ip, CELL, Lane.A, false, List.of(Role.VOICE))
                .add(BROKER, ip, "", Lane.A, false, List.of(Role.BROKER))
                .add(OTHER_BROKER, ip, "", Lane.B, false, List.of(Role.BROKER))
                .add("bridge-b", ip, CELL, Lane.B, false, List.of(Role.BRIDGE));
        if (trial.takeover()) {
            layout.add(SPARE, ip, "", Lane.A, true, List.of(Role.BROKER));
        }
        for (int i = 0; i < trial.bridges(); i++) {
            layout.add(BRIDGE + i, ip, CELL, Lane.A, false, List.of(Role.BRIDGE));
        }
        for (int i = 0; i < trial.servers(); i++) {
            layout.add(TAP + i, ip, CELL, Lane.A, false, List.of(Role.VOICE));
        }
        return new ClusterFile(layout.nodes().stream().map(NodeConfig::of).toList());
    }
}
