package com.stagecast.relay.server.node;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.join.JoinSettings;
import com.stagecast.relay.server.join.Membership;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node as a whole process. */
public final class NodeMain {
    /** A system property: the id of a process that this one must not outlive. */
    public static final String OWNER = "stagecast.owner";

    private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);

    private NodeMain() {}

    /** Takes a cluster's folder and a node's name. It spares a local cluster's nodes the command line's start-up. */
    public static void main(String[] args) {
        try {
            run(new ClusterDir(Path.of(args[0])), args[1]);
            System.exit(0);
        } catch (IOException | IllegalArgumentException e) {
            System.err.println(e);
            System.exit(1);
        }
    }

    /** Runs until the process is told to stop or the node is drained, or throws because the node cannot go on. */
    public static void run(ClusterDir dir, String name) throws IOException {
        exitWithOwner();
        run(RunningNode.start(dir, name, Hooks.NONE), name);
    }

    /** The same for a voice server that is in no cluster file. */
    public static void run(JoinSettings settings) throws IOException, InterruptedException {
        exitWithOwner();
        Membership member = Membership.join(settings);
        Node self = member.config().node();
        LOG.info("joined {} as {}, at {} on the machine {}", self.cell(), self.name(), self.address(), self.machine());
        run(RunningNode.start(member, Hooks.NONE), self.name());
    }

    private static void run(RunningNode node, String name) throws IOException {
        Runnable stop = () -> {
            node.leave();
            node.close();
        };
        Runtime.getRuntime().addShutdownHook(new Thread(stop, "shutdown"));
        if (CompletableFuture.anyOf(node.failure(), node.drained()).join() instanceof Throwable cause) {
            throw new IOException(name + " cannot go on: " + cause, cause);
        }
        LOG.info("{} is drained, and exits. It takes work again after a start and 'stagecast cluster undrain'", name);
    }

    /** Ends this process within seconds of the {@link #OWNER}'s end, if it has one. */
    public static void exitWithOwner() {
        whenOwnerDies(() -> Runtime.getRuntime().halt(1));
    }

    /** The same, with another way to end. */
    public static void whenOwnerDies(Runnable halt) {
        Long owner = Long.getLong(OWNER);
        if (owner != null) {
            ProcessHandle.of(owner)
                    .ifPresentOrElse(
                            process -> {
                                var _ = process.onExit().thenRun(halt);
                            },
                            halt);
        }
    }
}
