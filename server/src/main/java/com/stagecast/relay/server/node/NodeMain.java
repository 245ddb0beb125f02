package com.stagecast.relay.server.node;

import com.stagecast.relay.server.ClusterDir;
import java.io.IOException;
import java.nio.file.Path;

/** A node as a whole process. */
public final class NodeMain {
    /** A system property: the id of a process that this one must not outlive. */
    public static final String OWNER = "stagecast.owner";

    private NodeMain() {}

    /** Takes a cluster's folder and a node's name. It spares a local cluster's nodes the command line's start-up. */
    public static void main(String[] args) {
        try {
            run(new ClusterDir(Path.of(args[0])), args[1]);
        } catch (IOException | IllegalArgumentException e) {
            System.err.println(e);
            System.exit(1);
        }
    }

    /** Runs until the process is told to stop, or throws because the node cannot go on. */
    public static void run(ClusterDir dir, String name) throws IOException {
        exitWithOwner();
        RunningNode node = RunningNode.start(dir, name, Hooks.NONE);
        Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));
        Throwable cause = node.failure().join();
        throw new IOException(name + " cannot go on: " + cause, cause);
    }

    /** Ends this process within seconds of the {@link #OWNER}'s end, if it has one. */
    public static void exitWithOwner() {
        Long owner = Long.getLong(OWNER);
        if (owner != null) {
            Runnable halt = () -> Runtime.getRuntime().halt(1);
            ProcessHandle.of(owner)
                    .ifPresentOrElse(
                            process -> {
                                var _ = process.onExit().thenRun(halt);
                            },
                            halt);
        }
    }
}
