package com.stagecast.relay.drill.hosts;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Audience;
import com.stagecast.relay.drill.fault.Fault;
import com.stagecast.relay.drill.fault.Injection;
import com.stagecast.relay.drill.hosts.HostList.Duty;
import com.stagecast.relay.drill.hosts.HostList.Host;
import com.stagecast.relay.drill.rig.Share;
import com.stagecast.relay.drill.rig.real.Director;
import com.stagecast.relay.drill.rig.real.ProcessFleet;
import com.stagecast.relay.drill.rig.real.RealRig;
import com.stagecast.relay.drill.rig.real.SwarmShard;
import com.stagecast.relay.drill.scenario.TimedFault;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** One host's part of a drill. It knows the whole cluster, and runs and harms only its own nodes. */
final class HostRig extends RealRig implements Share {
    private static final long LOOK_EVERY_NS = 250 * Timing.MS;

    private final Plan plan;
    private final Host self;
    private final ProcessFleet fleet;
    private final List<Integer> serverFaultNumbers;
    private volatile List<Node> localServers = List.of();
    private int injected;

    HostRig(Plan plan, Host self, Parts parts, Director director) throws IOException {
        super(parts, director);
        this.plan = plan;
        this.self = self;
        fleet = parts.fleet();
        List<TimedFault> faults = plan.scenario().faults();
        serverFaultNumbers = IntStream.rangeClosed(1, faults.size())
                .filter(number -> faults.get(number - 1).fault().target() != Fault.Target.SPEAKER)
                .boxed()
                .toList();
    }

    /** Gets ready to play. Call it when the clock is set, just before the start. */
    void open(Address ip) throws IOException {
        // Some cores are left to the kernel's share of the traffic, and half to any voice servers.
        int threads = !self.takes(Duty.LISTENERS)
                ? 0
                : Math.max(1, self.takes(Duty.VOICE) ? self.cores() / 2 : self.cores() * 3 / 4);
        for (int i = 1; i <= threads + 1; i++) {
            add(new SwarmShard(Swarm.onPorts("clients-" + i, ip), this, SwarmShard.GHOSTS_ON_PORTS, this::steer));
        }
        injector().copyDisks();
        lookAtLocalServers(List.copyOf(nodes()));
        List<String> awaited = directs() ? awaited() : fleet.starting();
        if (!awaited.isEmpty()) {
            trouble("the cluster was not ready at the start, for want of " + awaited);
        }
    }

    @Override
    public Injection inject(Fault fault, Audience audience) {
        String victim = plan.hosts().outside().get(serverFaultNumbers.get(injected++));
        if (victim == null) {
            return super.inject(fault, audience);
        }
        return injector()
                .witness(
                        fault,
                        nodes().stream()
                                .filter(node -> node.machine().equals(victim))
                                .toList());
    }

    /** The oldest go. New servers are dealt round the hosts again, so they take those hosts and not a survivor's. */
    @Override
    protected void orderForReplacing(List<Node> servers) {}

    @Override
    public Share share() {
        return this;
    }

    @Override
    public boolean directs() {
        return plan.allotment().director().name().equals(self.name());
    }

    @Override
    public boolean plays(long listener) {
        return plan.allotment().hostOf(listener).name().equals(self.name());
    }

    private Machine steer(Machine device) {
        boolean local = self.takes(Duty.VOICE)
                && ThreadLocalRandom.current().nextDouble() < plan.hosts().localShare();
        return local ? new Usher(device, () -> localServers) : device;
    }

    /** Nobody is steered to a replacement: when it takes listeners, and how many, is for the doors to say. */
    private void lookAtLocalServers(List<Node> firstNodes) {
        localServers = firstNodes.stream()
                .filter(node -> node.has(Role.VOICE) && fleet.isRunning(node))
                .toList();
        at(nowNs() + LOOK_EVERY_NS, () -> lookAtLocalServers(firstNodes));
    }
}
