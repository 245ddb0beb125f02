package com.stagecast.relay.drill.rig.real;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.core.KeySet;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.JwksTokens;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.drill.fault.Harness;
import com.stagecast.relay.host.linux.Syscall;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.node.RunningNode;
import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The main class of a node in a drill: the production node, inside a {@link Harness} that obeys {@link Order}s. */
public final class DrillNode {
    private static final int PR_SET_PDEATHSIG = 1;
    private static final long COUNTERS_EVERY_MS = 500;

    private final ClusterDir dir;
    private final BufferedReader orders = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    private final PrintStream replies = new PrintStream(new FileOutputStream(FileDescriptor.out), true, UTF_8);
    private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor();

    private DrillNode(ClusterDir dir) {
        this.dir = dir;
    }

    /** Takes a cluster's folder and a node's name. */
    public static void main(String[] args) {
        // The end of the orders also ends this process, but only the kernel can end one that a fault has stopped.
        Syscall.PRCTL.call(PR_SET_PDEATHSIG, Signal.KILL.number(), 0);
        System.setOut(System.err);
        try {
            new DrillNode(new ClusterDir(Path.of(args[0]))).run(args[1]);
            Runtime.getRuntime().halt(0);
        } catch (IOException | RuntimeException e) {
            die(e);
        }
    }

    private void run(String name) throws IOException {
        String line = orders.readLine();
        if (line == null) {
            return;
        }
        Order first = Order.read(line, Order.class);
        List<Node> nodes = dir.read().seeds();
        Node self = nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow();
        Harness harness = harness(self, nodes, first);
        RunningNode node = RunningNode.start(dir, name, harness);
        var _ = node.failure().thenAccept(DrillNode::die);
        var _ = writer.scheduleWithFixedDelay(
                () -> reply(new Order.Reply(0, harness.counters())), 0, COUNTERS_EVERY_MS, TimeUnit.MILLISECONDS);
        while ((line = orders.readLine()) != null) {
            Order order = Order.read(line, Order.class);
            if (order.nodes() > nodes.size()) {
                nodes = dir.read().seeds();
                harness.meet(Harness.ports(nodes));
            }
            harness.impose(order.conditions());
            if (order.room() != null) {
                var _ = harness.report(order.room())
                        .thenAcceptAsync(status -> reply(new Order.Reply(order.id(), status)), writer);
            }
        }
    }

    /** Makes contexts with a node's credentials, for machines that its {@link RunningNode} does not run. */
    public static Function<Env, NodeContext> contexts(ClusterDir dir, Node self, List<Node> seeds) throws IOException {
        KeySet keys = dir.keys(self.name()).read(self);
        Tokens tokens = new JwksTokens(Files.readString(dir.jwksFile()));
        return env -> new NodeContext(env, self, new Keyring(keys), seeds, tokens);
    }

    private Harness harness(Node self, List<Node> seeds, Order first) throws IOException {
        Harness harness = new Harness(
                self, peer -> first.scale().oneWayNs(self.region(), peer.region()), contexts(dir, self, seeds));
        harness.meet(Harness.ports(seeds));
        harness.impose(first.conditions());
        return harness;
    }

    private void reply(Order.Reply reply) {
        replies.println(Order.write(reply));
    }

    private static void die(Throwable cause) {
        cause.printStackTrace();
        System.err.println(cause);
        Runtime.getRuntime().halt(1);
    }
}
