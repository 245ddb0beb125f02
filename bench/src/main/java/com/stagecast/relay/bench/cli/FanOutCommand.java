package com.stagecast.relay.bench.cli;

import com.stagecast.relay.bench.Bench;
import com.stagecast.relay.bench.CrowdPlan;
import com.stagecast.relay.bench.ServerPlan;
import com.stagecast.relay.bench.Trial;
import com.stagecast.relay.drill.cli.SendingOptions;
import com.stagecast.relay.drill.isolation.Cpus;
import com.stagecast.relay.drill.scenario.StolenTime;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "fanout",
        description = "One real voice server behind real brokers and bridges: 80-byte frames, 50 a second, each checked"
                + " at every listener. Held means that 99.9%% arrived, with p99 under 100 ms.",
        sortOptions = false)
final class FanOutCommand implements Callable<Integer> {
    private static final int MAX_SOCKETS = 18_000;

    @Option(names = "--listeners", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int listeners = 1000;

    @Option(names = "--client", paramLabel = "sdk|whep|websocket", description = "Default: sdk.")
    private Trial.Client client = Trial.Client.SDK;

    @Option(names = "--wave", paramLabel = "N", description = "More listeners, who join during the measurement.")
    private int wave;

    @Option(names = "--seconds", paramLabel = "S", description = "How long to measure (default: ${DEFAULT-VALUE}).")
    private int seconds = 20;

    @Option(names = "--warm-up", paramLabel = "S", description = "Seconds before that (default: ${DEFAULT-VALUE}).")
    private int warmUpS = 10;

    @Option(
            names = "--server-cpus",
            paramLabel = "LIST",
            description = "The voice server's cores (default: the first).")
    private String serverCpus = "";

    @Option(names = "--load-cpus", paramLabel = "LIST", description = "The cores of all else (default: the others).")
    private String loadCpus = "";

    @Mixin
    private SendingOptions sending = new SendingOptions();

    @Option(
            names = "--veth",
            description = "Put the server in a network namespace behind a veth pair, not on loopback.")
    private boolean veth;

    @Option(
            names = "--standbys",
            description = "Add a second server with as many listeners, so that all have standbys.")
    private boolean standbys;

    @Option(names = "--send-only", description = "Also measure with the far end dropping everything. Implies --veth.")
    private boolean sendOnly;

    @Option(
            names = "--crowd",
            description = "Most listeners join, ping and keep standbys, but their audio is dropped past the veth pair."
                    + " Implies --veth.")
    private boolean crowd;

    @Option(
            names = "--sample",
            paramLabel = "N",
            description = "With --crowd: each server's real listeners (default: 200, or 2000 with --fault).")
    private int sample;

    @Option(
            names = "--servers",
            paramLabel = "N",
            description =
                    "With --crowd: fill this many servers with --listeners each. They share --server-cpus equally.")
    private int servers = 1;

    @Option(
            names = "--fault",
            paramLabel = "kill|pause|cut",
            description = "With --servers: do this to the first after a second, and measure the gaps instead.")
    private CrowdPlan.Fault fault = CrowdPlan.Fault.NONE;

    @Option(names = "--memory", description = "Measure the server's live heap for each listener instead. Needs a JDK.")
    private boolean memory;

    @Option(
            names = "--rush",
            description = "The listeners all come at once. Also print how long it takes until all hear.")
    private boolean rush;

    @Option(
            names = "--peer",
            paramLabel = "mumble|PROGRAM",
            description = "Measure Mumble 1.3, or a build of tools/fanout/loop.c, in the voice server's place.")
    private String peer = "";

    @Option(names = "--shared-sockets", description = "Give each listener only an address, not a socket, of its own.")
    private boolean sharedSockets;

    @Option(
            names = "--rooms",
            paramLabel = "N",
            description = "Deal the listeners round this many rooms, all speaking.")
    private int rooms = 1;

    @Option(names = "--threads", paramLabel = "N", description = "The server's send_threads (default: by its cores).")
    private int threads;

    @Option(
            names = "--neighbours",
            paramLabel = "N",
            description = "Add this many voice servers of one seat to the cell, all in one process.")
    private int neighbours;

    @Option(
            names = "--stolen-time",
            paramLabel = "HOST",
            description = "Stop the server's threads as the cores of this machine of the trace were stopped (1 to "
                    + StolenTime.HOSTS + "; 64 is the worst), and measure the gaps too.")
    private int stolenHost;

    @Option(names = "--warm", description = "Let the server warm up before any listener comes, as before a show.")
    private boolean warm;

    @Option(names = "--beside", paramLabel = "N", description = "Seat this many apps before a --rush.")
    private int beside;

    @Option(names = "--stall", paramLabel = "N", description = "After a --rush, this many WebSockets stop reading.")
    private int stalling;

    @Option(
            names = "--messages",
            description =
                    "Measure in turns what five messages of 200 bytes a second, and a reaction of every listener, add to the server's CPU.")
    private boolean messages;

    @Option(names = "-J", paramLabel = "OPTION", description = "An option for the voice server's JVM.")
    private List<String> serverOptions = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        require(rooms >= 1 && listeners >= rooms, "--listeners and --rooms must be at least 1, with a listener a room");
        require(
                seconds >= 1 && warmUpS >= 0 && wave >= 0,
                "--seconds must be at least 1, and --warm-up and --wave at least 0");
        require(
                crowd
                        || sharedSockets
                        || client == Trial.Client.WEBSOCKET
                        || listeners <= MAX_SOCKETS / (standbys ? 2 : 1),
                "over " + MAX_SOCKETS + " listeners in all need --shared-sockets");
        require(
                peer.isEmpty()
                        || !(crowd || standbys || sharedSockets || memory || sending.isXdp() || rooms > 1 || wave > 0),
                "a peer has one room of listeners with a socket each, over UDP");
        require(
                !rush || (rooms == 1 && !memory && peer.isEmpty()),
                "--rush is into one room: leave out --rooms, --memory and --peer");
        require(
                !messages
                        || (client == Trial.Client.SDK
                                && rooms == 1
                                && wave == 0
                                && peer.isEmpty()
                                && !(crowd || rush || memory || sendOnly)),
                "--messages is for one room of real sdk listeners");
        require(beside == 0 || (beside > 0 && rush), "--beside must be at least 0, and needs --rush");
        require(
                stalling == 0 || (stalling > 0 && rush && client == Trial.Client.WEBSOCKET),
                "--stall must be at least 0, and needs --rush and --client websocket");
        require(threads >= 0 && neighbours >= 0, "--threads and --neighbours must be at least 0");
        require(
                stolenHost >= 0 && stolenHost <= StolenTime.HOSTS,
                "--stolen-time must be from 1 to " + StolenTime.HOSTS);
        Cpus allowed = Cpus.allowed();
        Cpus server = serverCpus.isEmpty()
                ? new Cpus(allowed.numbers().subList(0, Math.clamp(servers, 1, allowed.count())))
                : Cpus.parse(serverCpus);
        Cpus load = loadCpus.isEmpty() ? allowed.without(server) : Cpus.parse(loadCpus);
        require(server.count() > 0 && load.count() > 0, "the server and the load each need a core");
        return Bench.run(new Trial(
                client,
                listeners,
                wave,
                rooms,
                warmUpS,
                seconds,
                server,
                load,
                sending.framesPerDatagram(),
                sending.isXdp(),
                veth || crowd || sendOnly || sending.isXdp(),
                standbys,
                !crowd && !sharedSockets && client != Trial.Client.WEBSOCKET,
                sendOnly,
                memory,
                rush,
                peer,
                serverOptions,
                new ServerPlan(threads, neighbours, stolenHost, warm, beside, stalling, messages),
                Trial.Joins.NONE,
                crowdPlan(server)));
    }

    private @Nullable CrowdPlan crowdPlan(Cpus serverCores) {
        boolean harms = fault != CrowdPlan.Fault.NONE;
        if (!crowd) {
            require(sample == 0 && servers == 1 && !harms, "--sample, --servers and --fault need --crowd");
            return null;
        }
        require(
                client != Trial.Client.WEBSOCKET && rooms == 1 && !sendOnly && !memory && !rush,
                "--crowd is one room of sdk or whep listeners: leave out --rooms, --send-only, --memory and --rush");
        require(
                client == Trial.Client.SDK || !(standbys || harms),
                "a crowd of whep players takes no --fault, and gets its standbys from --servers 2, not --standbys");
        require(
                servers >= 1 && servers <= serverCores.count(),
                "--servers must be from 1 to the number of --server-cpus");
        require(servers == 1 || !standbys, "several --servers stand by for each other: leave out --standbys");
        require(!harms || (servers > 1 && seconds > 2), "--fault needs at least 2 --servers and 3 --seconds");
        require(sample >= 0 && sample <= listeners, "--sample must be from 1 to --listeners");
        return new CrowdPlan(sample > 0 ? sample : Math.min(listeners, harms ? 2000 : 200), servers, fault);
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
