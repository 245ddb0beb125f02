package com.stagecast.relay.drill.rig.real;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.config.VoiceTuning;
import com.stagecast.relay.server.local.Jvm;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/** Where a drill's nodes live on this machine, and which of them do. */
public interface Premises {
    ClusterDir dir();

    boolean isHere(Node node);

    /** Whether other hosts run the rest. */
    boolean isSpread();

    /** Brings the cluster file and the keys into line with these nodes. */
    void describe(List<Node> nodes) throws IOException;

    /** The node with the DNS name that its certificate has, if any. */
    default NodeConfig configOf(Node node) {
        return NodeConfig.of(node);
    }

    /** The same JVM, where the node is to run. */
    default Jvm place(Node node, Jvm jvm) {
        return jvm;
    }

    /** How many nodes of a kind share this machine's cores. */
    default long sharing(List<Node> nodes, Predicate<Node> kind) {
        return nodes.stream().filter(this::isHere).filter(kind).count();
    }

    /** The voice servers here divide the cores between them, where each alone would start a sender for every core. */
    default ClusterFile clusterFile(List<Node> nodes, int framesPerDatagram, int cores) {
        long servers = sharing(nodes, node -> node.has(Role.VOICE));
        VoiceTuning tuning = tune(framesPerDatagram, Math.clamp(cores / Math.max(1, servers), 1, 8));
        return new ClusterFile(nodes.stream()
                .map(node -> node.has(Role.VOICE) ? configOf(node).with(tuning) : configOf(node))
                .toList());
    }

    default VoiceTuning tune(int framesPerDatagram, int sendThreads) {
        return new VoiceTuning(framesPerDatagram, sendThreads, "");
    }
}
