package com.stagecast.relay.system.web;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.edge.Edge;
import com.stagecast.relay.edge.EdgeConfig;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.ingest.Ledger;
import com.stagecast.relay.edge.ingest.Ports;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.SimProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Gives every voice server of a simulated cluster its edges. */
final class SimEdges {
    private final SimCluster cluster;
    private final Map<String, Edge> edges = new HashMap<>();
    private final Map<String, List<SimProcess>> sockets = new HashMap<>();
    private final Map<String, Disk> disks = new HashMap<>();
    private int lastPort = 30_000;

    /** How far behind every sender thread is. */
    long sendQueueNs;

    SimEdges(SimCluster cluster) throws IOException {
        this.cluster = cluster;
        for (SimNode node : cluster.nodes(Role.VOICE)) {
            equip(node);
        }
    }

    /** Starts a node that was killed. */
    void start(Node node) throws IOException {
        cluster.fleet().start(node);
        equip(cluster.node(node.name()));
    }

    private void equip(SimNode node) throws IOException {
        sockets.put(node.node().name(), new ArrayList<>());
        EdgeConfig config = new EdgeConfig(node.node().address(), _ -> null, _ -> true);
        edges.put(
                node.node().name(),
                new Edge(
                        node.context(),
                        node.machine(VoiceServer.class),
                        config,
                        new DtlsIdentity(),
                        port -> open(node, port),
                        disks.computeIfAbsent(node.node().name(), _ -> new Disk()),
                        new Counters()));
    }

    Edge on(Node node) {
        return edges.get(node.name());
    }

    void kill(Node node) {
        cluster.fleet().kill(node);
        sockets.get(node.name()).forEach(SimProcess::kill);
    }

    void pause(Node node, long durationNs) {
        cluster.fleet().pause(node);
        sockets.get(node.name()).forEach(SimProcess::pause);
        cluster.world().after(durationNs, () -> {
            cluster.fleet().resume(node);
            sockets.get(node.name()).forEach(SimProcess::resume);
        });
    }

    /** Runs until a handshake has had this effect, or for 3 s. */
    void shakeHandsUntil(BooleanSupplier done) {
        cluster.world().runFor(10 * Timing.MS);
        for (int step = 0; step < 3000 && !done.getAsBoolean(); step++) {
            cluster.world().runFor(Timing.MS);
        }
    }

    private Ports.Opened open(SimNode node, int port) {
        SimProcess socket = cluster.world().spawn(node.node().address().withPort(port == 0 ? ++lastPort : port));
        sockets.get(node.node().name()).add(socket);
        return new Ports.Opened(
                new SharedThread(node.process(), socket),
                machine -> socket.run(ticked(machine, socket)),
                socket::kill,
                shardsOf(node.process(), socket));
    }

    private List<Env> shardsOf(SimProcess hub, SimProcess socket) {
        return hub.branches().isEmpty()
                ? List.of(new SendingThread(hub, socket, Runnable::run))
                : hub.branches().stream()
                        .<Env>map(shard -> new SendingThread(hub, socket, shard::post))
                        .toList();
    }

    /** A real loop ticks all of its machines in every turn, whichever of them had work. */
    private static Machine ticked(Machine machine, SimProcess socket) {
        return new Machine() {
            @Override
            public void onDatagram(Address from, Reader datagram) {
                machine.onDatagram(from, datagram);
            }

            @Override
            public long onTick() {
                machine.onTick();
                return socket.nowNs() + 2 * Timing.MS;
            }
        };
    }

    private static final class Disk implements Ledger.Store {
        private String text = "";

        @Override
        public String found() {
            return text;
        }

        @Override
        public void replace(String next, Consumer<Boolean> done) {
            text = next;
            done.accept(true);
        }
    }

    /** A shard that sends from the socket. */
    private final class SendingThread extends SharedThread {
        private final Executor thread;

        SendingThread(SimProcess owner, SimProcess socket, Executor thread) {
            super(owner, socket);
            this.thread = thread;
        }

        @Override
        public void post(Runnable task) {
            if (sendQueueNs == 0) {
                thread.execute(task);
            } else {
                cluster.world().after(sendQueueNs, () -> thread.execute(task));
            }
        }
    }

    /** A socket that lives on the clock of another process. */
    private static class SharedThread implements Env {
        private final SimProcess owner;
        private final SimProcess socket;

        SharedThread(SimProcess owner, SimProcess socket) {
            this.owner = owner;
            this.socket = socket;
        }

        @Override
        public long nowNs() {
            return owner.nowNs();
        }

        @Override
        public long wallMs() {
            return owner.wallMs();
        }

        @Override
        public Random random() {
            return owner.random();
        }

        @Override
        public void send(Address to, byte[] datagram, int length) {
            socket.send(to, datagram, length);
        }

        @Override
        public void post(Runnable task) {
            socket.post(task);
        }

        @Override
        public long waitedNs() {
            return socket.waitedNs();
        }

        @Override
        public Counters counters() {
            return owner.counters();
        }
    }
}
