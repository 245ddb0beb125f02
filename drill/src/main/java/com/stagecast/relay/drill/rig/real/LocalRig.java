package com.stagecast.relay.drill.rig.real;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.isolation.Cpus;
import com.stagecast.relay.drill.isolation.Network;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Share;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.VoiceTuning;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.Jvm;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;

/** A drill's rig of real processes on this machine. Only a power loss needs root. */
public final class LocalRig extends RealRig {
    private static final long READY_WITHIN_NS = 240 * Timing.SECOND;
    private static final long POLL_NS = 200 * Timing.MS;

    /** At 50 datagrams a second and up to 20 microseconds each, these leave a thread half of its time for handshakes. */
    private static final int LISTENERS_PER_SHARD = 400;

    private final VoiceSetup voice;

    private LocalRig(Parts parts, Director director, VoiceSetup voice) throws IOException {
        super(parts, director);
        this.voice = voice;
    }

    /** Starts the scenario's cluster in an empty folder, and returns when it is ready. Call it on the director. */
    public static LocalRig start(Scenario scenario, Path folder) throws IOException {
        return start(scenario, folder, VoiceSetup.DEFAULT);
    }

    /** This process must have been started under the setup's {@link VoiceSetup#prefix}. Its end ends the network. */
    public static LocalRig start(Scenario scenario, Path folder, VoiceSetup voice) throws IOException {
        Network network =
                voice.network(scenario.scale().cells() * scenario.scale().voiceServersPerCell());
        return start(
                scenario,
                layout(scenario, network),
                new Alone(
                        new ClusterDir(folder.toAbsolutePath()),
                        voice.or(scenario.scale().servers()),
                        network));
    }

    /** The same with several roles in each process, for a small machine. A fault then takes all roles of its victim. */
    public static LocalRig startCompact(Scenario scenario, Path folder) throws IOException {
        Scale scale = scenario.scale();
        int processes = 3 + scale.cells() * scale.voiceServersPerCell();
        List<Node> nodes = com.stagecast.relay.server.config.Layout.quickToStart(
                scale.cells(), scale.voiceServersPerCell(), scale.seatsPerServer(), FreePorts.forNodes(processes));
        return start(scenario, new Layout(scale, nodes), new Alone(new ClusterDir(folder.toAbsolutePath())));
    }

    private static LocalRig start(Scenario scenario, Layout layout, Alone premises) throws IOException {
        ClusterDir dir = premises.dir();
        ProcessFleet fleet = new ProcessFleet(scenario, layout, premises);
        Director director = new Director();
        Runnable stop = fleet::close;
        try {
            layout.nodes().forEach(fleet::start);
            LocalRig rig = new LocalRig(
                    new Parts(layout, fleet, dir, dir.apiUrls(), scenario.seed()), director, premises.voice());
            stop = rig::close;
            rig.found();
            rig.awaitReady(fleet, director);
            rig.injector().copyDisks();
            director.setZero(System.nanoTime());
            rig.addShards(scenario, director, premises);
            return rig;
        } catch (IOException | RuntimeException e) {
            stop.run();
            throw e;
        }
    }

    /** Each node has a loopback address of its own, in a block that another drill is unlikely to have drawn. */
    private static Layout layout(Scenario scenario, Network network) throws IOException {
        int port = FreePorts.forNodes(1);
        AtomicInteger ip =
                new AtomicInteger(0x7f000001 + (ThreadLocalRandom.current().nextInt(1, 200) << 8));
        return new Layout(
                scenario.scale(),
                (role, cell, rank, region) -> Layout.Site.shared(
                        cell,
                        scenario.scale().machineOf(role, rank),
                        region,
                        network.isVeth() ? onVeth(network, role, port) : Address.ipv4(ip.getAndIncrement(), port)));
    }

    private static Address onVeth(Network network, Role role, int port) {
        try {
            return Address.of(new InetSocketAddress(network.addIp(role == Role.VOICE), port));
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    private void awaitReady(ProcessFleet fleet, Director director) throws IOException {
        for (List<String> awaited = awaited(); !awaited.isEmpty(); awaited = awaited()) {
            if (!fleet.deaths().isEmpty()) {
                throw new IOException(fleet.deaths().getFirst());
            }
            if (director.nowNs() > READY_WITHIN_NS) {
                throw new IOException("the cluster never became ready; it still lacks " + awaited);
            }
            director.runUntil(director.nowNs() + POLL_NS);
        }
    }

    /** How many threads of this machine carry a scenario's clients. */
    static int shardsFor(Scenario scenario) {
        return shardsFor(scenario, Runtime.getRuntime().availableProcessors() / 2);
    }

    private static int shardsFor(Scenario scenario, int cores) {
        long listeners = ProcessFleet.listeners(scenario);
        return Math.clamp(Math.ceilDiv(listeners, LISTENERS_PER_SHARD), 1, Math.max(1, cores)) + 1;
    }

    private void addShards(Scenario scenario, Director director, Alone premises) throws IOException {
        // Voice servers that have cores of their own leave most of these to the clients.
        boolean pinned = premises.voice().isPinned();
        List<Integer> cores = Cpus.allowed().numbers();
        int shards = pinned ? shardsFor(scenario, cores.size() * 9 / 10) : shardsFor(scenario);
        for (int i = 0; i < shards; i++) {
            Swarm swarm = premises.network().swarm("clients-" + (i + 1), false);
            add(new SwarmShard(swarm, director, Integer.MAX_VALUE, UnaryOperator.identity()));
            if (pinned && i < shards - 1) { // the last has only speakers
                swarm.keepTo(cores.get(i), cores);
            }
        }
    }

    @Override
    public List<String> troubles() {
        List<String> all = new ArrayList<>(super.troubles());
        if (voice.xdp()) {
            all.addAll(VoiceSetup.fallbacks(usage()));
        }
        return all;
    }

    @Override
    public Share share() {
        return Share.ALL;
    }

    record Alone(ClusterDir dir, VoiceSetup voice, Network network, List<String> servers) implements Premises {
        Alone(ClusterDir dir) {
            this(dir, VoiceSetup.DEFAULT, Network.loopback());
        }

        Alone(ClusterDir dir, VoiceSetup voice, Network network) {
            this(dir, voice, network, new ArrayList<>());
        }

        /** A server that restarts gets the core that it had. */
        @Override
        public Jvm place(Node node, Jvm jvm) {
            if (!node.has(Role.VOICE)) {
                return jvm;
            }
            if (!servers.contains(node.name())) {
                servers.add(node.name());
            }
            return voice.pin(jvm.under(network.enterServer()), servers.indexOf(node.name()));
        }

        @Override
        public VoiceTuning tune(int framesPerDatagram, int sendThreads) {
            return voice.tuning(sendThreads);
        }

        @Override
        public boolean isHere(Node node) {
            return true;
        }

        @Override
        public boolean isSpread() {
            return false;
        }

        @Override
        public void describe(List<Node> nodes) throws IOException {
            int cores = Runtime.getRuntime().availableProcessors() / 2;
            ClusterDir.create(dir.path(), clusterFile(nodes, VoiceTuning.AUTO, cores));
        }
    }
}
