package com.stagecast.relay.bench;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.drill.isolation.Network;
import com.stagecast.relay.drill.rig.real.Signal;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.browser.WebStack;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.config.VoiceTuning;
import com.stagecast.relay.server.keys.FreshClaims;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.local.LocalCluster;
import com.stagecast.relay.server.local.ScratchFolder;
import com.stagecast.relay.server.warm.Rehearsal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A real one-cell cluster in a temporary folder, with one voice server on cores of its own. */
final class Testbed implements AutoCloseable {
    static final String SERVER = "voice";
    static final String OTHER_SERVER = "other-voice";
    static final String BROKER = "broker-a";
    static final String BRIDGE = "bridge-a";

    private static final String CELL = "cell";
    private static final int NODES = 7;
    private static final Duration READY_WITHIN = Duration.ofMinutes(2);
    private static final Duration WARM_WITHIN = Duration.ofMinutes(5);

    private final Trial trial;
    private final Network network;
    private final ScratchFolder folder;
    private final ClusterDir dir;
    private final ClusterFile file;
    private final LocalCluster nodes;
    private final Minter minter;
    private final Relay relay;
    private final Address measuredHost;
    private @Nullable Process server;

    Testbed(Trial trial, Network network) throws IOException {
        this.trial = trial;
        this.network = network;
        file = layOut(trial, network);
        folder = ScratchFolder.create("stagecast-bench");
        dir = ClusterDir.create(folder.path(), file);
        nodes = new LocalCluster(dir);
        minter = dir.minter();
        relay = Relay.resolve(dir.relayUrl());
        measuredHost = file.node(SERVER).node().addressOf(Role.VOICE).host();
    }

    static void sleepUntil(long timeNs) {
        for (long leftNs = timeNs - System.nanoTime(); leftNs > 0; leftNs = timeNs - System.nanoTime()) {
            LockSupport.parkNanos(leftNs);
        }
    }

    /** Starts the nodes, and makes the rooms, each with a holder of the floor named "caster". */
    void start() throws IOException {
        startServer();
        for (int i = 1; i < trial.servers(); i++) {
            startServer(i);
        }
        for (String name : file.names()) {
            if (name.equals(Neighbours.PREFIX + 1)) {
                nodes.start(
                        name,
                        Jvm.LIGHT.with("-Xmn64m").running(Neighbours.class).owned());
            } else if (!name.startsWith(SERVER) && !name.startsWith(Neighbours.PREFIX)) {
                nodes.start(name, (name.equals(OTHER_SERVER) ? voiceJvm() : Jvm.LOADED).owned());
            }
        }
        nodes.found();
        nodes.awaitReady(READY_WITHIN, List.of(Neighbours.PREFIX + 1));
        try (ApiClient api = api()) {
            IntStream.range(0, trial.rooms()).parallel().forEach(room -> openRoom(api, room));
        }
    }

    ApiClient api() throws IOException {
        String admin = mint(minter, "bench", "", Claims.Access.ADMIN);
        return new ApiClient(dir.apiUrls(), () -> admin, dir.authorityFile());
    }

    boolean hasMessages() {
        return trial.server().messages();
    }

    /** Makes a room whose floor is held by "caster", and returns its id. */
    static long openRoom(ApiClient api, int room) {
        write(api, new Write.CreateRoom(roomName(room)));
        return write(api, new Write.GrantFloor(roomName(room), "caster")).id();
    }

    void startServer() throws IOException {
        server = startServer(0);
    }

    void restartServer(boolean warmsUp) throws IOException {
        server = startServer(0, voiceJvm(warmsUp));
    }

    void awaitWarmth() throws IOException {
        long startNs = System.nanoTime();
        while (scrape(SERVER).sum(Rehearsal.COLD_GAUGE) > 0) {
            if (System.nanoTime() - startNs > WARM_WITHIN.toNanos()) {
                throw new IOException("the voice server did not warm up");
            }
            sleepUntil(System.nanoTime() + Timing.SECOND);
        }
    }

    private Jvm voiceJvm(boolean warmsUp) {
        return voiceJvm().under(List.of("env", Rehearsal.VARIABLE + (warmsUp ? "=on" : "=off")));
    }

    private Process startServer(int index) throws IOException {
        return startServer(index, voiceJvm(trial.server().warmsUp()));
    }

    private Process startServer(int index, Jvm jvm) throws IOException {
        Jvm measured = jvm.with(trial.serverOptions().toArray(String[]::new));
        return nodes.start(
                serverName(index),
                measured.under(network.enterServer(index))
                        .under(trial.cpusOf(index).pin())
                        .owned());
    }

    /** In a heap that its listeners outgrow, the collector would never rest. {@code stagecast node} has no such bound. */
    private Jvm voiceJvm() {
        int mib = Math.max(256, trial.listeners() / 64);
        return Jvm.LOADED.with("-Xms" + mib + "m", "-XX:SoftMaxHeapSize=" + mib + "m", "-Xmx" + 4 * mib + "m");
    }

    void killServer() {
        Objects.requireNonNull(server).destroyForcibly().onExit().join();
    }

    void harmServer(CrowdPlan.Fault fault) throws IOException {
        switch (fault) {
            case KILL -> Signal.KILL.send(Objects.requireNonNull(server));
            case PAUSE -> Signal.STOP.send(Objects.requireNonNull(server));
            case CUT -> network.cutServerOff();
            case NONE -> {}
        }
    }

    /** Whether an address is the measured server's. It needs a veth pair, since on loopback all are. */
    boolean isMeasured(Address address) {
        return address.host().equals(measuredHost);
    }

    Network network() {
        return network;
    }

    Trial.Client client() {
        return trial.client();
    }

    WebStack web() throws IOException {
        return new WebStack(dir.authorityFile(), NodeConfig::of, trial.listenerThreads(), true);
    }

    List<Node> servers() {
        return file.nodes(Role.VOICE).stream()
                .map(NodeConfig::node)
                .filter(node -> !node.name().startsWith(Neighbours.PREFIX))
                .toList();
    }

    /** Those that this process's listeners call. */
    List<Node> called() {
        return trial.hasBystanders() ? servers().subList(0, 1) : servers();
    }

    Process startBystanders() throws IOException {
        return Bystanders.start(dir, trial);
    }

    Relay relay() {
        return relay;
    }

    String token(String participant, int room, Claims.Access access) {
        return token(minter, participant, room, access);
    }

    static String token(Minter minter, String participant, int room, Claims.Access access) {
        return mint(minter, participant, roomName(room), access);
    }

    long cpuNs(String node) {
        return nodes.cpuTime(node).toNanos();
    }

    Process server() {
        return Objects.requireNonNull(server);
    }

    long liveHeapBytes(String node) throws IOException {
        return nodes.liveHeapBytes(node);
    }

    Scrape scrape(String node) {
        return Scrape.of(file.node(node));
    }

    @Override
    public synchronized void close() throws IOException {
        nodes.close();
        folder.close();
    }

    private static String mint(Minter minter, String participant, String room, Claims.Access access) {
        return minter.mint(FreshClaims.of(participant, room, access, Duration.ofDays(1)));
    }

    private static String serverName(int index) {
        return index == 0 ? SERVER : SERVER + "-" + (index + 1);
    }

    static String roomName(int room) {
        return "room-" + room;
    }

    static <A> A write(ApiClient api, Write<A> write) {
        return switch (api.call(write)) {
            case Answer.Ok<A> ok -> ok.value();
            case Answer.Failed<A> failed ->
                throw new UncheckedIOException(new IOException(write + " failed: " + failed.message()));
        };
    }

    private static ClusterFile layOut(Trial trial, Network network) throws IOException {
        InetAddress ip = network.nodesIp();
        Layout layout = new Layout(
                        FreePorts.forNodes(NODES + trial.server().neighbours()),
                        trial.listeners() + trial.wave() + trial.server().beside())
                .add(SERVER, network.serverIp(), CELL, Lane.A, false, List.of(Role.VOICE))
                .add("control", ip, CELL, Lane.A, false, List.of(Role.REGISTRY, Role.DIRECTORY))
                .add(BROKER, ip, "", Lane.A, false, List.of(Role.BROKER))
                .add("broker-b", ip, "", Lane.B, false, List.of(Role.BROKER))
                .add(BRIDGE, ip, CELL, Lane.A, false, List.of(Role.BRIDGE))
                .add("bridge-b", ip, CELL, Lane.B, false, List.of(Role.BRIDGE));
        for (int i = 1; i < trial.servers(); i++) {
            layout.add(serverName(i), network.serverIp(i), CELL, Lane.A, false, List.of(Role.VOICE));
        }
        if (trial.standbys()) {
            layout.withSeats(trial.otherSeats()).add(OTHER_SERVER, ip, CELL, Lane.A, false, List.of(Role.VOICE));
        }
        for (int i = 1; i <= trial.server().neighbours(); i++) {
            layout.withSeats(1).add(Neighbours.PREFIX + i, ip, CELL, Lane.A, false, List.of(Role.VOICE));
        }
        // The other server only supplies standbys, and bundles so as to leave the load's cores to the listeners.
        VoiceTuning cheapest = new VoiceTuning(trial.hasBystanders() ? 4 : 3, VoiceTuning.AUTO, "");
        return new ClusterFile(layout.nodes().stream()
                .map(node -> NodeConfig.of(node).with(node.name().startsWith(SERVER) ? trial.tuning() : cheapest))
                .map(node -> node.withMetricsAt(node.addressOf(NodeConfig.Service.METRICS)))
                .toList());
    }
}
