package com.stagecast.relay.drill.rig.real;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.drill.fault.Audience;
import com.stagecast.relay.drill.fault.Fault;
import com.stagecast.relay.drill.fault.Injection;
import com.stagecast.relay.drill.rig.Admin;
import com.stagecast.relay.drill.rig.Backend;
import com.stagecast.relay.drill.rig.Rig;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Shard;
import com.stagecast.relay.drill.rig.Share;
import com.stagecast.relay.drill.rig.Usage;
import com.stagecast.relay.drill.scenario.Event;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.drill.scenario.Theft;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.protocol.door.RelayUrl;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.server.ClusterDir;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * A cluster that somebody else runs, for a rehearsal. The drill is only its client: it touches no node, keeps to rooms
 * of its own, and ends them afterwards.
 */
public final class DeployedRig implements Rig {
    private static final long CLEAN_UP_NS = 60 * Timing.SECOND;
    private static final long POLL_NS = 50 * Timing.MS;

    private final Director director = new Director();
    private final List<SwarmShard> shards = new ArrayList<>();
    private final Map<String, Usage> nodesHere = new TreeMap<>();
    private final Relay relay;
    private final List<Node> nodes;
    private final Minter minter;
    private final ApiClient api;
    private final OwnRooms rooms;

    private DeployedRig(Relay relay, ClusterDir dir) throws IOException {
        this.relay = relay;
        nodes = dir.read().seeds();
        minter = dir.minter();
        String admin = RealRig.mint(minter, "drill", "", Claims.Access.ADMIN);
        api = new ApiClient(dir.apiUrls(), () -> admin, dir.authorityFile());
        rooms = new OwnRooms(new Backend(api, director), "drill-%x-".formatted(System.currentTimeMillis()));
    }

    /** Takes the cluster's relay URL, and its folder for the API's address and the key that mints tokens. */
    public static DeployedRig connect(Scenario scenario, String url, ClusterDir dir) throws IOException {
        requireNoChangeToNodes(scenario);
        if (!dir.exists() || !dir.secrets().exist()) {
            throw new IllegalArgumentException("--against needs the cluster's folder with its secrets, to mint tokens; "
                    + dir.path() + " is not one");
        }
        if (!Arrays.equals(
                RelayUrl.parse(url).clusterKey(), RelayUrl.parse(dir.relayUrl()).clusterKey())) {
            throw new IllegalArgumentException("the URL is of another cluster than the one in " + dir.path());
        }
        DeployedRig rig = new DeployedRig(Relay.resolve(url), dir);
        try {
            rig.requireScale(scenario.scale());
            rig.addShards(scenario);
            rig.director.setZero(System.nanoTime());
            return rig;
        } catch (IOException | RuntimeException e) {
            rig.close();
            throw e;
        }
    }

    private static void requireNoChangeToNodes(Scenario scenario) {
        boolean faults =
                scenario.faults().stream().anyMatch(each -> each.fault().target() != Fault.Target.SPEAKER);
        boolean events = scenario.events().stream()
                .anyMatch(event -> event.action() instanceof Event.AddCell
                        || event.action() instanceof Event.Throttle
                        || (event.action() instanceof Event.Rejoin rejoin && rejoin.replaceServers() > 0));
        if (faults || events) {
            throw new IllegalArgumentException("--against cannot touch the cluster's nodes: only a speaker can have a"
                    + " fault, and no event may add a cell, replace servers or throttle");
        }
    }

    /** The judge takes the number of cells and seats from the scenario, so that must not promise more than there are. */
    private void requireScale(Scale scale) throws IOException {
        ClusterInfo cluster = switch (api.call(new Read.GetCluster())) {
            case Answer.Ok<ClusterInfo> ok -> ok.value();
            case Answer.Failed<ClusterInfo> failed -> throw new IOException(failed.message());
        };
        long seats =
                cluster.cells().stream().mapToLong(ClusterInfo.CellInfo::seats).sum();
        if (cluster.cells().size() < scale.cells()
                || seats < (long) scale.cells() * scale.voiceServersPerCell() * scale.seatsPerServer()) {
            throw new IllegalArgumentException("the scenario's [scale] is larger than the cluster, which has "
                    + cluster.cells().size() + " cells and " + seats + " seats");
        }
    }

    private void addShards(Scenario scenario) throws IOException {
        for (Node node : nodes) {
            InetSocketAddress at = node.address().toSocketAddress();
            if (at.getAddress().isLoopbackAddress() || NetworkInterface.getByInetAddress(at.getAddress()) != null) {
                nodesHere.put(node.name(), new Usage(Map.of(), 0));
            }
        }
        Address ip;
        // Connecting a datagram socket sends nothing, and has the kernel choose our address for that route.
        try (DatagramSocket socket = new DatagramSocket()) {
            socket.connect(relay.doors().getFirst().toSocketAddress());
            ip = Address.of(new InetSocketAddress(socket.getLocalAddress(), 0));
        }
        for (int i = LocalRig.shardsFor(scenario); i > 0; i--) {
            Swarm swarm = Swarm.onPorts("clients-" + i, ip);
            shards.add(new SwarmShard(swarm, director, SwarmShard.GHOSTS_ON_PORTS, UnaryOperator.identity()));
        }
    }

    @Override
    public long nowNs() {
        return director.nowNs();
    }

    @Override
    public void at(long timeNs, Runnable task) {
        director.at(timeNs, task);
    }

    @Override
    public void runUntil(long timeNs) {
        director.runUntil(timeNs);
    }

    @Override
    public Share share() {
        return Share.ALL;
    }

    @Override
    public List<Shard> shards() {
        return List.copyOf(shards);
    }

    @Override
    public Relay relay() {
        return relay;
    }

    @Override
    public String token(String participant, String room, Claims.Access access) {
        return RealRig.mint(minter, participant, rooms.nameOf(room), access);
    }

    @Override
    public Admin admin() {
        return rooms;
    }

    @Override
    public List<Node> nodes() {
        return nodes;
    }

    @Override
    public Map<String, Usage> usage() {
        return nodesHere;
    }

    @Override
    public Injection inject(Fault fault, Audience audience) {
        throw new IllegalStateException("a scenario with faults on nodes was refused");
    }

    @Override
    public void throttle(double bytesPerSecond, long queueMs, long forNs) {
        throw new IllegalStateException("a deployed cluster's network is left alone");
    }

    @Override
    public void steal(Theft theft) {
        throw new IllegalStateException("a deployed cluster's machines are left alone");
    }

    @Override
    public String addCell() {
        throw new IllegalStateException("a scenario that adds a cell was refused");
    }

    @Override
    public List<Node> replaceServers(String cell, double share) {
        throw new IllegalStateException("a scenario that replaces servers was refused");
    }

    @Override
    public long staleSendNs() {
        return 0;
    }

    @Override
    public List<String> troubles() {
        return shards.stream().flatMap(shard -> shard.troubles().stream()).toList();
    }

    @Override
    public List<String> crashes() {
        return shards.stream().flatMap(shard -> shard.crashes().stream()).toList();
    }

    @Override
    public void close() {
        shards.forEach(SwarmShard::close);
        rooms.endAll();
        for (long untilNs = nowNs() + CLEAN_UP_NS; !rooms.open().isEmpty() && nowNs() < untilNs; ) {
            runUntil(nowNs() + POLL_NS);
        }
        api.close();
        if (!rooms.open().isEmpty()) {
            System.err.println(rooms.open().size() + " rooms named " + rooms.nameOf("...") + " could not be ended");
        }
    }
}
