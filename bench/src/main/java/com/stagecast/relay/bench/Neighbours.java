package com.stagecast.relay.bench;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Harness;
import com.stagecast.relay.drill.rig.real.DrillNode;
import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.host.send.Outlet;
import com.stagecast.relay.host.send.Sending;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Budgets;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.node.NodeMain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Voice servers of one seat each, which share one process. They cost the measured server what the peers of a full cell
 * do: their links, their reports, and their places in its lists. They have no edges and no metrics.
 */
final class Neighbours {
    static final String PREFIX = "neighbour-";

    private Neighbours() {}

    /** Takes a cluster's folder, and runs all of its neighbours. */
    public static void main(String[] args) throws IOException {
        NodeMain.exitWithOwner();
        ClusterDir dir = new ClusterDir(Path.of(args[0]));
        List<Node> nodes = dir.read().seeds();
        List<Node> here =
                nodes.stream().filter(node -> node.name().startsWith(PREFIX)).toList();
        Set<Address> ports = Harness.ports(here).keySet();
        Sending aloof = (socket, counters) -> new Aloof(Sending.UDP.open(socket, counters), ports);
        for (Node node : here) {
            var contexts = DrillNode.contexts(dir, node, nodes);
            MachineLoop.bind(node.name(), node.addressOf(Role.VOICE), aloof)
                    .start(env -> new Drowsy(env, new VoiceServer(contexts.apply(env))));
        }
        while (true) {
            LockSupport.park();
        }
    }

    /** Sends nothing to the other neighbours. Their links to each other would take a core, and cost the measured server nothing. */
    private record Aloof(Outlet real, Set<Address> neighbours) implements Outlet {
        @Override
        public void send(Socket from, Address to, byte[] datagram, int offset, int length) {
            if (!neighbours.contains(to)) {
                real.send(from, to, datagram, offset, length);
            }
        }

        @Override
        public void flush() {
            real.flush();
        }

        @Override
        public void close() {
            real.close();
        }
    }

    /** Reads its socket twice in a roll call, or the neighbours' own wake-ups would take more cores than all else. */
    private record Drowsy(Env env, Machine server) implements Machine {
        @Override
        public void onDatagram(Address from, Reader datagram) {
            env.gatherUntil(env.nowNs() + Budgets.ROLL_CALL_NS / 2);
            server.onDatagram(from, datagram);
        }

        @Override
        public long onTick() {
            return server.onTick();
        }
    }
}
