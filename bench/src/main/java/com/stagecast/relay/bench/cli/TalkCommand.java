package com.stagecast.relay.bench.cli;

import com.stagecast.relay.bench.TalkBench;
import com.stagecast.relay.bench.TalkTrial;
import com.stagecast.relay.core.catalog.Stage;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "talk",
        description = "Many stages whose voices take turns, each heard as tracks by one listener. The added delay is"
                + " that over rooms with a lone holder, in the same run.",
        showDefaultValues = true,
        sortOptions = false)
final class TalkCommand implements Callable<Integer> {
    @Option(names = "--stages", paramLabel = "N", description = "Rooms with a stage.")
    private int stages = 500;

    @Option(names = "--voices", paramLabel = "N", description = "On each stage.")
    private int voices = 4;

    @Option(names = "--brokers", paramLabel = "N", description = "In each lane.")
    private int brokers = 1;

    @Option(names = "--bridges", paramLabel = "N", description = "In each lane.")
    private int bridges = 1;

    @Option(names = "--servers", paramLabel = "N", description = "Voice servers.")
    private int servers = 2;

    @Option(names = "--threads", paramLabel = "N", description = "The send_threads of each.")
    private int threads = 1;

    @Option(names = "--one-lane", description = "Leave lane B out, so that this machine can carry more stages.")
    private boolean oneLane;

    @Option(names = "--seconds", paramLabel = "S", description = "How long to measure.")
    private int seconds = 20;

    @Option(names = "--warm-up", paramLabel = "S", description = "Seconds before that.")
    private int warmUpS = 20;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Load this running cluster instead, with rooms named room-0 and up, which stay.")
    private String dir = "";

    @Override
    public Integer call() throws IOException {
        if (IntStream.of(stages, brokers, bridges, servers, threads, seconds).anyMatch(each -> each < 1)
                || warmUpS < 0) {
            throw new IllegalArgumentException(
                    "--stages, --brokers, --bridges, --servers, --threads and --seconds must be at least 1, and --warm-up at least 0");
        }
        if (voices < 2 || voices > Stage.MAX_VOICES) {
            throw new IllegalArgumentException("--voices must be 2 to " + Stage.MAX_VOICES);
        }
        return TalkBench.run(
                new TalkTrial(stages, voices, brokers, bridges, servers, threads, oneLane, warmUpS, seconds, dir));
    }
}
