package com.stagecast.relay.drill.hosts;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.access.AccessNetwork;
import com.stagecast.relay.drill.fault.Audience;
import com.stagecast.relay.drill.fault.Fault;
import com.stagecast.relay.drill.fault.Injection;
import com.stagecast.relay.drill.fault.Status;
import com.stagecast.relay.drill.hosts.HostList.Duty;
import com.stagecast.relay.drill.hosts.HostList.Host;
import com.stagecast.relay.drill.isolation.Cpus;
import com.stagecast.relay.drill.play.Player;
import com.stagecast.relay.drill.rig.Share;
import com.stagecast.relay.drill.rig.Span;
import com.stagecast.relay.drill.rig.real.Director;
import com.stagecast.relay.drill.rig.real.ProcessFleet;
import com.stagecast.relay.drill.rig.real.RealRig;
import com.stagecast.relay.drill.rig.real.SwarmShard;
import com.stagecast.relay.drill.scenario.TimedFault;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.drill.swarm.Wire;
import com.stagecast.relay.host.Loop;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.server.warm.Rehearsal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One host's part of a drill. It knows the whole cluster, and runs and harms only its own nodes. */
final class HostRig extends RealRig implements Share {
    private static final long LOOK_EVERY_NS = 250 * Timing.MS;

    /** A host that loses most of its cores has none to spare for wake-ups. The added wait counts against the relay. */
    private static final long CROWD_LOOKS_EVERY_NS = 3 * Timing.MS;

    private final Plan plan;
    private final Host self;
    private final ProcessFleet fleet;
    private final List<Integer> serverFaultNumbers;
    private volatile List<Node> localServers = List.of();
    private @Nullable AccessNetwork trunks;
    private volatile @Nullable StallWatch watchdog;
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
        if (directs()) {
            found();
        }
    }

    /** The nodes that are not ready: this host's, and for the director everybody's. */
    List<String> unready() {
        return directs() ? awaited() : fleet.starting();
    }

    /** Whether a node of this host has yet to warm up, as an operator would wait for before a show. */
    boolean hasColdNodes() {
        return Arrays.stream(Role.values()).anyMatch(role -> fleet.total(Status.key(role, Rehearsal.COLD_GAUGE)) > 0);
    }

    /** For a start that was fixed beforehand. */
    void requireReady() {
        List<String> awaited = unready();
        if (!awaited.isEmpty()) {
            trouble("the cluster was not ready at the start, for want of " + awaited);
        }
    }

    /** Gets ready to play. Call it when the clock is set, just before the start. Returns the clients' threads. */
    List<Swarm> open(Address ip, @Nullable AccessNetwork access, StallWatch watch) throws IOException {
        watchdog = self.onlyPlaysClients() ? watch : null;
        trunks = access;
        List<Swarm> swarms = new ArrayList<>();
        // The last thread, which has the large rooms' speakers, keeps its sockets.
        for (int i = 0; i <= self.listenerThreads(); i++) {
            String name = "clients-" + (i + 1);
            Wire line = access != null && i < self.listenerThreads() ? access.line(i) : null;
            swarms.add(line == null ? Swarm.onPorts(name, ip) : new Swarm(name, line));
            if (line != null || (access != null && !self.takes(Duty.SPEAKERS))) {
                swarms.getLast().lookEvery(CROWD_LOOKS_EVERY_NS);
            }
            int ghosts = line == null ? SwarmShard.GHOSTS_ON_PORTS : Integer.MAX_VALUE;
            add(new SwarmShard(swarms.getLast(), this, ghosts, this::steer));
        }
        keepApart(swarms.subList(0, self.listenerThreads()));
        // A core that the hypervisor stops would hold up a thread's clients, or all of this host's trunks.
        List<Loop> loops = new ArrayList<>(swarms);
        loops.addAll(access == null ? List.of() : access.threads());
        Loop.makeSiblings(loops);
        injector().copyDisks();
        lookAtLocalServers(List.copyOf(nodes()));
        at(Player.leadNs(plan.scenario()) + plan.scenario().runNs() - 1, this::checkTrunks);
        return swarms;
    }

    /**
     * Two busy threads that the scheduler puts together both fall behind. None may use the kernel's cores, since one that is behind would
     * outrank the network's threads there all the time. A host that is part of a machine cannot tell which cores are its own.
     */
    private void keepApart(List<Swarm> swarms) throws IOException {
        List<Integer> cores = Cpus.allowed().numbers();
        if (cores.size() == self.cores()) {
            List<Integer> ofClients = cores.subList(0, swarms.size());
            IntStream.range(0, swarms.size()).forEach(i -> swarms.get(i).keepTo(ofClients.get(i), ofClients));
        }
    }

    /** Of the nodes here, up to half a second ago. */
    long total(String counter) {
        return fleet.total(counter);
    }

    private void checkTrunks() {
        if (trunks != null) {
            trunks.troubles().forEach(what -> trouble(self.name() + ": " + what));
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
    public List<Span> stalls() {
        StallWatch watch = watchdog;
        return watch == null ? List.of() : watch.stalls();
    }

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
