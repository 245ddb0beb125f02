package com.stagecast.relay.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.drill.isolation.Cpus;
import com.stagecast.relay.drill.isolation.Network;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.config.VoiceTuning;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.local.LocalCluster;
import com.stagecast.relay.server.local.ScratchFolder;
import com.stagecast.relay.server.node.BoringSsl;
import com.stagecast.relay.server.node.NodeMain;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Measures many conversations from end to end: real voices, real nodes, and in each room one real listener who takes tracks. */
public final class TalkBench {
    private static final String CELL = "cell";

    /** Each call may open a TLS connection, and a cold registry on few cores cannot take hundreds at once. */
    private static final int CALLS_AT_ONCE = 32;

    private final TalkTrial trial;
    private final ClusterDir dir;

    /** The CPU time of the nodes whose names start so, which is known only in a cluster of the benchmark's own. */
    private final ToLongFunction<String> cpuNs;

    private TalkBench(TalkTrial trial, ClusterDir dir, ToLongFunction<String> cpuNs) {
        this.trial = trial;
        this.dir = dir;
        this.cpuNs = cpuNs;
    }

    /** Runs the trial in a process of its own, and returns its status. */
    public static int run(TalkTrial trial) throws IOException {
        return Bench.LOAD
                .with(
                        "-Xmx" + (3 + trial.stages() / 1000) + "g",
                        "-XX:SoftMaxHeapSize=" + (2 + trial.stages() / 1000) + "g")
                .running(TalkBench.class)
                .owned()
                .run(new ObjectMapper().writeValueAsString(trial));
    }

    public static void main(String[] args) {
        NodeMain.exitWithOwner();
        BoringSsl.install();
        try {
            TalkTrial trial = new ObjectMapper().readValue(args[0], TalkTrial.class);
            System.out.print(
                    trial.dir().isEmpty()
                            ? playOnOwnCluster(trial)
                            : new TalkBench(trial, new ClusterDir(Path.of(trial.dir())), _ -> 0).play());
        } catch (IOException | UncheckedIOException e) {
            System.err.println("stagecast bench: " + e.getMessage());
            System.exit(1);
        }
        System.exit(0);
    }

    private static String playOnOwnCluster(TalkTrial trial) throws IOException {
        System.err.println("Starting the cluster...");
        ClusterFile file = layOut(trial);
        try (ScratchFolder folder = ScratchFolder.create("stagecast-bench")) {
            ClusterDir dir = ClusterDir.create(folder.path(), file);
            try (LocalCluster nodes = new LocalCluster(dir)) {
                Map<String, Process> processes = new HashMap<>();
                for (String name : file.names()) {
                    processes.put(name, nodes.start(name, Jvm.LOADED.owned()));
                }
                nodes.found();
                nodes.awaitReady(Duration.ofMinutes(3));
                if (trial.oneLane()) {
                    Objects.requireNonNull(processes.remove("broker-b-0")).destroyForcibly();
                }
                return new TalkBench(
                                trial,
                                dir,
                                prefix -> processes.keySet().stream()
                                        .filter(name -> name.startsWith(prefix))
                                        .mapToLong(name -> nodes.cpuTime(name).toNanos())
                                        .sum())
                        .play();
            }
        }
    }

    private String play() throws IOException {
        Minter minter = dir.minter();
        Relay relay = Relay.resolve(dir.relayUrl());
        System.err.println("Opening the rooms...");
        try (ApiClient api = dir.adminClient()) {
            IntStream.range(0, trial.rooms())
                    .boxed()
                    .gather(Gatherers.mapConcurrent(CALLS_AT_ONCE, room -> openRoom(api, room)))
                    .forEach(_ -> {});
        }
        int ofStages = trial.stages() * trial.voices();
        int speakers = ofStages + trial.loneRooms();
        try (Network network = Network.loopback();
                Casters casters = new Casters(
                        network,
                        false,
                        speakers / 2,
                        Cpus.allowed(),
                        relay,
                        speaker -> Testbed.token(
                                minter, voiceName(voiceOf(speaker)), roomOf(speaker), Claims.Access.SPEAKER));
                TalkAudience audience = new TalkAudience(network, trial)) {
            System.err.println("Seating the listeners...");
            audience.seat(relay, room -> Testbed.token(minter, "fan", room, Claims.Access.LISTENER));
            System.err.println("Connecting the voices...");
            casters.connect(
                    speakers,
                    (env, machine, speaker) -> new TurnTaker(
                            env, machine, roomOf(speaker), voiceOf(speaker), trial.voicesIn(roomOf(speaker))));
            System.err.println(
                    "Warming up for " + trial.warmUpS() + " s, then measuring for " + trial.seconds() + " s...");
            if (!trial.dir().isEmpty()) {
                System.out.println("The load is on.");
            }
            Testbed.sleepUntil(System.nanoTime() + trial.warmUpS() * Timing.SECOND);
            return measure(casters, audience);
        }
    }

    private int roomOf(int speaker) {
        int ofStages = trial.stages() * trial.voices();
        return speaker < ofStages ? speaker / trial.voices() : trial.stages() + speaker - ofStages;
    }

    private int voiceOf(int speaker) {
        return roomOf(speaker) < trial.stages() ? speaker % trial.voices() : 0;
    }

    private long openRoom(ApiClient api, int room) {
        String name = Testbed.roomName(room);
        Testbed.write(api, new Write.CreateRoom(name));
        if (room >= trial.stages()) {
            return Testbed.write(api, new Write.GrantFloor(name, voiceName(0))).id();
        }
        List<StageVoice> voices = IntStream.range(0, trial.voices())
                .mapToObj(voice -> new StageVoice(voiceName(voice)))
                .toList();
        return Testbed.write(api, new Write.SetStage(name, voices)).id();
    }

    private String measure(Casters casters, TalkAudience audience) {
        long fromNs = System.nanoTime() + Timing.SECOND / 2;
        long spanNs = trial.seconds() * Timing.SECOND;
        audience.watch(fromNs, fromNs + spanNs);
        Testbed.sleepUntil(fromNs);
        casters.takeLagNs();
        audience.takeLagNs();
        Map<String, Double> cores = new LinkedHashMap<>();
        List.of("broker-a", "broker-b", "bridge", "voice", "control")
                .forEach(nodes -> cores.put(nodes, (double) cpuNs.applyAsLong(nodes)));
        Testbed.sleepUntil(fromNs + spanNs);
        cores.replaceAll((nodes, before) -> (cpuNs.applyAsLong(nodes) - before) / spanNs);
        long lagNs = casters.takeLagNs();
        long listenersLagNs = audience.takeLagNs();
        Testbed.sleepUntil(fromNs + spanNs + Timing.MAX_AGE_NS);

        long due = IntStream.range(0, trial.stages() * trial.voices())
                .mapToLong(each ->
                        TurnTaker.loudFrames(roomOf(each), voiceOf(each), trial.voices(), fromNs, fromNs + spanNs))
                .sum();
        Tally stages = audience.sum(true);
        Tally lone = audience.sum(false);
        StringBuilder report = new StringBuilder(String.format(
                Locale.ROOT,
                "stages=%d voices=%d seconds=%d delivered=%.5f wrong=%d speaker_lag_ms=%d listener_lag_ms=%d%n"
                        + "p50_ms=%.1f p99_ms=%.1f added_p50_ms=%.1f added_p99_ms=%.1f%n",
                trial.stages(),
                trial.voices(),
                trial.seconds(),
                (double) stages.latencyUs.getTotalCount() / due,
                stages.wrong + lone.wrong,
                lagNs / Timing.MS,
                listenersLagNs / Timing.MS,
                ms(stages.latencyUs, 50),
                ms(stages.latencyUs, 99),
                ms(stages.latencyUs, 50) - ms(lone.latencyUs, 50),
                ms(stages.latencyUs, 99) - ms(lone.latencyUs, 99)));
        if (trial.dir().isEmpty()) {
            cores.forEach((nodes, used) ->
                    report.append(String.format(Locale.ROOT, "%s_cores=%.2f ", nodes.replace('-', '_'), used)));
            double busier = Math.max(cores.getOrDefault("broker-a", 0.0), cores.getOrDefault("broker-b", 0.0));
            report.append(
                    String.format(Locale.ROOT, "lane_cores_per_1000_stages=%.3f%n", 1000 * busier / trial.stages()));
        }
        return report.toString();
    }

    private static double ms(Histogram latencyUs, double percentile) {
        return latencyUs.getValueAtPercentile(percentile) / 1e3;
    }

    private static String voiceName(int voice) {
        return "voice-" + voice;
    }

    private static ClusterFile layOut(TalkTrial trial) throws IOException {
        InetAddress ip = InetAddress.getLoopbackAddress();
        int nodes = 1 + 2 * (trial.brokers() + trial.bridges()) + trial.servers();
        Layout layout = new Layout(FreePorts.forNodes(nodes), ClusterFile.DEFAULT_SEATS)
                .add("control", ip, CELL, Lane.A, false, List.of(Role.REGISTRY, Role.DIRECTORY));
        for (Lane lane : Lane.values()) {
            boolean isIdle = trial.oneLane() && lane == Lane.B;
            String infix = "-" + lane.name().toLowerCase(Locale.ROOT) + "-";
            for (int i = 0; i < (isIdle ? 1 : trial.brokers()); i++) {
                layout.add("broker" + infix + i, ip, "", lane, false, List.of(Role.BROKER));
            }
            for (int i = 0; i < (isIdle ? 1 : trial.bridges()); i++) {
                layout.add("bridge" + infix + i, ip, CELL, lane, false, List.of(Role.BRIDGE));
            }
        }
        for (int i = 0; i < trial.servers(); i++) {
            layout.add("voice-" + i, ip, CELL, Lane.A, false, List.of(Role.VOICE));
        }
        VoiceTuning tuning = new VoiceTuning(VoiceTuning.AUTO, trial.threads(), "");
        return new ClusterFile(layout.nodes().stream()
                .map(node -> node.has(Role.VOICE) ? NodeConfig.of(node).with(tuning) : NodeConfig.of(node))
                .toList());
    }
}
