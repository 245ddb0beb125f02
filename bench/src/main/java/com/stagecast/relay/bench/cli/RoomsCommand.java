package com.stagecast.relay.bench.cli;

import com.stagecast.relay.bench.RoomsBench;
import com.stagecast.relay.bench.RoomsTrial;
import com.stagecast.relay.drill.isolation.Cpus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "rooms",
        description =
                "One real broker and one real bridge under many rooms: 80-byte frames, 50 a second, each checked behind"
                        + " the bridge. Held means that 99.9%% arrived on this one lane, with p99 under 100 ms.",
        sortOptions = false)
final class RoomsCommand implements Callable<Integer> {
    @Option(names = "--rooms", paramLabel = "N", description = "Rooms that talk (default: ${DEFAULT-VALUE}).")
    private int rooms = 1000;

    @Option(names = "--silent", paramLabel = "N", description = "More rooms, whose holders are connected and quiet.")
    private int silent;

    @Option(
            names = "--bridges",
            paramLabel = "N",
            description = "Bridges that share the rooms (default: ${DEFAULT-VALUE}).")
    private int bridges = 1;

    @Option(
            names = "--servers",
            paramLabel = "N",
            description = "Subscribers that share the rooms, a thread each (default: ${DEFAULT-VALUE}).")
    private int servers = 4;

    @Option(names = "--seconds", paramLabel = "S", description = "How long to measure (default: ${DEFAULT-VALUE}).")
    private int seconds = 20;

    @Option(names = "--warm-up", paramLabel = "S", description = "Seconds before that (default: ${DEFAULT-VALUE}).")
    private int warmUpS = 10;

    @Option(names = "--broker-cpus", paramLabel = "LIST", description = "The broker's cores (default: the first).")
    private String brokerCpus = "";

    @Option(
            names = "--bridge-cpus",
            paramLabel = "LIST",
            description = "The bridges' own cores (default: they share the others with the load).")
    private String bridgeCpus = "";

    @Option(names = "--takeover", description = "Then kill the broker, and time a spare on its cores.")
    private boolean takeover;

    @Option(names = "-J", paramLabel = "OPTION", description = "An option for the broker's and the bridge's JVM.")
    private List<String> jvmOptions = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        if (rooms < 1 || bridges < 1 || servers < 1 || seconds < 1 || silent < 0 || warmUpS < 0) {
            throw new IllegalArgumentException(
                    "--rooms, --bridges, --servers and --seconds must be at least 1, and --silent and --warm-up at least 0");
        }
        Cpus allowed = Cpus.allowed();
        Cpus broker = brokerCpus.isEmpty() ? new Cpus(allowed.numbers().subList(0, 1)) : Cpus.parse(brokerCpus);
        Cpus rest = allowed.without(broker);
        Cpus bridge = bridgeCpus.isEmpty() ? rest : Cpus.parse(bridgeCpus);
        Cpus load = bridgeCpus.isEmpty() ? rest : rest.without(bridge);
        if (broker.count() == 0 || bridge.count() == 0 || load.count() == 0) {
            throw new IllegalArgumentException("the broker, the bridge and the load each need a core");
        }
        return RoomsBench.run(new RoomsTrial(
                rooms, silent, bridges, servers, warmUpS, seconds, broker, bridge, load, takeover, jvmOptions));
    }
}
