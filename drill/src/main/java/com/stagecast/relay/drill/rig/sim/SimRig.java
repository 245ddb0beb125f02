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
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sim.Bottleneck;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A drill's rig in virtual time. The same scale and seed give the same run. */
public final class SimRig extends ClusterRig implements Shard {
    private final SimCluster cluster;

    public SimRig(Scale scale, long seed) {
        this(SimCluster.start(scale, seed), seed);
    }

    private SimRig(SimCluster cluster, long seed) {
        super(
                cluster.layout(),
                cluster.fleet(),
                cluster,
                new WorldTimer(cluster.world(), cluster.world().nowNs()),
                seed);
        this.cluster = cluster;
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
        return List.of(this);
    }

    @Override
    public Relay relay() {
        return cluster.relay();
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
        return new LinkedDevice(new SimPort(cluster, cluster.client()), this, seed, link, wallOffsetMs, watcher);
    }

    @Override
    public long takeLagNs() {
        return 0;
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

    private record SimPort(SimCluster cluster, SimProcess process) implements Port {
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
            process.moveTo(cluster.freshAddress());
            haunt(old, ghost);
        }

        @Override
        public void close(Machine ghost) {
            process.kill();
            haunt(process.address(), ghost);
        }

        private void haunt(Address address, Machine ghost) {
            SimProcess haunted = cluster.world().spawn(address);
            haunted.run(ghost);
            cluster.world().after(HAUNT_NS, haunted::kill);
        }
    }
}
