package com.stagecast.relay.drill.rig.sim;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.fault.Timer;
import com.stagecast.relay.drill.rig.ClusterRig;
import com.stagecast.relay.drill.rig.Device;
import com.stagecast.relay.drill.rig.LinkModel;
import com.stagecast.relay.drill.rig.LinkedDevice;
import com.stagecast.relay.drill.rig.Port;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Shard;
import com.stagecast.relay.drill.rig.Share;
import com.stagecast.relay.drill.rig.Usage;
import com.stagecast.relay.drill.scenario.Event;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.drill.scenario.Theft;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.server.browser.Web;
import com.stagecast.relay.sim.Bottleneck;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A drill's rig in virtual time. The same scale and seed give the same run. */
public final class SimRig extends ClusterRig implements Shard {
    /** A smaller show has too little to do in each step to share it between cores. */
    private static final int ROOMS_FOR_ISLANDS = 5000;

    private final SimCluster cluster;
    private final List<Shard> shards;
    private @Nullable Web web;

    public SimRig(Scale scale, long seed) {
        this(SimCluster.start(scale, seed), seed);
    }

    /** Uses every core for a large show, unless it has a throttle, a shared link or browsers, which many clients use at once. */
    public static SimRig of(Scenario scenario) {
        boolean throttles = scenario.events().stream().anyMatch(event -> event.action() instanceof Event.Throttle)
                || scenario.thefts().stream().anyMatch(Theft::isOfListeners)
                || scenario.listenerLinks().stream()
                        .anyMatch(each -> each.link().shared() != null);
        return scenario.scale().rooms() < ROOMS_FOR_ISLANDS
                        || throttles
                        || scenario.habits().clients().hasBrowsers()
                ? new SimRig(scenario.scale(), scenario.seed())
                : onIslands(scenario.scale(), scenario.seed());
    }

    /** See {@link com.stagecast.relay.sim.Islands}. */
    public static SimRig onIslands(Scale scale, long seed) {
        return new SimRig(SimCluster.start(scale, seed, true), seed);
    }

    public SimRig(SimCluster cluster, long seed) {
        super(
                cluster.layout(),
                cluster.fleet(),
                cluster,
                new WorldTimer(cluster.world(), cluster.world().nowNs()),
                seed);
        this.cluster = cluster;
        long zeroNs = cluster.world().nowNs();
        shards = cluster.homes().clients().stream()
                .<Shard>map(clients -> new SimShard(clients, new WorldTimer(clients.world, zeroNs)))
                .toList();
        injector().copyDisks();
    }

    public SimCluster cluster() {
        return cluster;
    }

    @Override
    public void runUntil(long timeNs) {
        cluster.world().runFor(Math.max(0, timeNs - nowNs()));
    }

    @Override
    public void throttle(double bytesPerSecond, long queueMs, long forNs) {
        cluster.throttle(Bottleneck.ofBytes(cluster.world(), bytesPerSecond, queueMs));
        at(nowNs() + forNs, () -> cluster.throttle(null));
    }

    @Override
    public boolean isRealTime() {
        return false;
    }

    @Override
    public Share share() {
        return Share.ALL;
    }

    @Override
    public List<Shard> shards() {
        return shards;
    }

    @Override
    public Relay relay() {
        return cluster.relay();
    }

    @Override
    public Web web() {
        web = web == null ? new SimWeb(cluster, (SimFleet) cluster.fleet()) : web;
        return web;
    }

    @Override
    public String token(String participant, String room, Claims.Access access) {
        return cluster.token(participant, room, access);
    }

    @Override
    public Map<String, Usage> usage() {
        Map<String, Usage> usage = new TreeMap<>();
        nodes().forEach(node -> usage.put(node.name(), cluster.node(node.name()).usage()));
        return usage;
    }

    @Override
    public Device open(long seed, LinkModel link, long wallOffsetMs, Device.Watcher watcher) {
        return shards.getFirst().open(seed, link, wallOffsetMs, watcher);
    }

    @Override
    public long takeLagNs() {
        return 0;
    }

    /** In the simulation an exception ends the run. */
    @Override
    public List<String> crashes() {
        return List.of();
    }

    @Override
    public void close() {}

    private record WorldTimer(World world, long zeroNs) implements Timer {
        @Override
        public long nowNs() {
            return world.nowNs() - zeroNs;
        }

        @Override
        public void at(long timeNs, Runnable task) {
            world.after(timeNs - nowNs(), task);
        }
    }

    private record SimShard(Homes.Clients clients, Timer timer) implements Shard {
        @Override
        public void at(long timeNs, Runnable task) {
            timer.at(timeNs, task);
        }

        @Override
        public Device open(long seed, LinkModel link, long wallOffsetMs, Device.Watcher watcher) {
            Port port = new SimPort(clients, clients.world.spawn(clients.freshAddress()));
            return new LinkedDevice(port, timer, seed, link, wallOffsetMs, watcher);
        }

        @Override
        public long takeLagNs() {
            return 0;
        }
    }

    private record SimPort(Homes.Clients clients, SimProcess process) implements Port {
        @Override
        public Env env() {
            return process;
        }

        @Override
        public void run(Machine machine) {
            process.run(machine);
        }

        @Override
        public void wake() {
            process.post(() -> {});
        }

        @Override
        public void move(Machine ghost) {
            Address old = process.address();
            process.moveTo(clients.freshAddress());
            haunt(old, ghost);
        }

        @Override
        public void close(Machine ghost) {
            process.kill();
            haunt(process.address(), ghost);
        }

        private void haunt(Address address, Machine ghost) {
            SimProcess haunted = clients.world.spawn(address);
            haunted.run(ghost);
            clients.world.after(HAUNT_NS, haunted::kill);
        }
    }
}
