package com.stagecast.relay.bench.cli;

import com.stagecast.relay.bench.SdkBench;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "sdk", description = "Measure what a frame costs a listener's SDK, without sockets.")
final class SdkCommand implements Callable<Integer> {
    private static final int MAX_LISTENERS = 5000;
    private static final int ROUNDS = 3;
    private static final long FRAMES_A_ROUND = 1_000_000;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(
            names = "--listeners",
            paramLabel = "N",
            description = "Thousands do not fit the processor's cache (default: ${DEFAULT-VALUE}).")
    private int listeners = 100;

    @Option(names = "--bundled", description = "The servers are busy, and send three frames a datagram.")
    private boolean bundled;

    @Override
    public Integer call() {
        if (listeners < 1 || listeners > MAX_LISTENERS) {
            throw new IllegalArgumentException("--listeners must be 1 to " + MAX_LISTENERS);
        }
        SdkBench bench = new SdkBench(listeners, bundled);
        bench.play(FRAMES_A_ROUND); // for the compiler
        PrintWriter out = spec.commandLine().getOut();
        for (int round = 0; round < ROUNDS; round++) {
            out.printf("listeners=%d %s%n", listeners, bench.play(FRAMES_A_ROUND));
        }
        return 0;
    }
}
