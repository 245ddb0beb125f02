package com.stagecast.relay.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.stagecast.relay.drill.isolation.Network;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.node.BoringSsl;
import com.stagecast.relay.server.node.NodeMain;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Gives a benchmark of one voice server its process, its network and its cluster. */
public final class Bench {
    static final Jvm LOAD = Jvm.LOADED.with("-Xmx3g", "-XX:SoftMaxHeapSize=2g");

    private Bench() {}

    /** Runs the trial in a process of its own, on the load's cores and in its own network, and returns its status. */
    public static int run(Trial trial) throws IOException {
        return run(trial, 0);
    }

    /** The same, but it measures how soon a new server serves a crowd. */
    public static int runStarts(Trial trial, int crowd, String settled) throws IOException {
        return run(trial, crowd, "-D" + StartBench.SETTLES + "=" + settled);
    }

    private static int run(Trial trial, int startCrowd, String... options) throws IOException {
        Jvm jvm = LOAD.with(options)
                .running(Bench.class)
                .under(trial.loadCpus().pin())
                .owned();
        if (trial.veth()) {
            jvm = jvm.under(Network.enterFresh());
        }
        return jvm.run(new ObjectMapper().writeValueAsString(trial), Integer.toString(startCrowd));
    }

    public static void main(String[] args) {
        NodeMain.exitWithOwner();
        BoringSsl.install();
        try {
            runHere(new ObjectMapper().readValue(args[0], Trial.class), Integer.parseInt(args[1]));
        } catch (IOException | UncheckedIOException e) {
            System.err.println("stagecast bench: " + e.getMessage());
            System.exit(1);
        }
        System.exit(0);
    }

    private static void runHere(Trial trial, int startCrowd) throws IOException {
        try (Network network =
                trial.veth() ? Network.veth(trial.servers(), 2 * trial.cpusOf(0).count()) : Network.loopback()) {
            System.out.print(
                    trial.peer().isEmpty()
                            ? runOurs(trial, network, startCrowd)
                            : new PeerBench(trial, network).play());
        }
    }

    private static String runOurs(Trial trial, Network network, int startCrowd) throws IOException {
        try (Testbed testbed = new Testbed(trial, network)) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(testbed)));
            System.err.println("Starting the cluster...");
            testbed.start();
            if (startCrowd > 0) {
                return new StartBench(testbed, startCrowd).play();
            }
            if (trial.server().messages()) {
                return new MessagesBench(trial, testbed).play();
            }
            return trial.joins().rates().isEmpty()
                    ? new FanOutBench(trial, testbed).play()
                    : new JoinBench(trial, testbed).play();
        }
    }

    private static void cleanUp(Testbed testbed) {
        try {
            testbed.close();
        } catch (IOException e) {
            System.err.println("stagecast bench: " + e.getMessage());
        }
    }
}
