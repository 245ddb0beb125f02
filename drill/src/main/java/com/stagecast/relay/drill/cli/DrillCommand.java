package com.stagecast.relay.drill.cli;

import com.stagecast.relay.cli.cluster.DirOption;
import com.stagecast.relay.drill.isolation.Cpus;
import com.stagecast.relay.drill.judge.Judge;
import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.judge.Verdict;
import com.stagecast.relay.drill.play.Player;
import com.stagecast.relay.drill.rig.Rig;
import com.stagecast.relay.drill.rig.real.DeployedRig;
import com.stagecast.relay.drill.rig.real.Disks;
import com.stagecast.relay.drill.rig.real.LocalRig;
import com.stagecast.relay.drill.rig.real.VoiceSetup;
import com.stagecast.relay.drill.rig.sim.SimRig;
import com.stagecast.relay.drill.scenario.Bursts;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.node.BoringSsl;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code stagecast drill}. */
@Command(
        name = "drill",
        description = "Play a scenario against a cluster, inject its faults, and judge what the listeners heard.",
        subcommands = {
            PlanCommand.class,
            MeetCommand.class,
            HostCommand.class,
            MergeCommand.class,
            FuzzCommand.class,
            RandomCommand.class,
            SoakCommand.class
        },
        exitCodeListHeading = "Exit status:%n",
        exitCodeList = {
            "0:passed",
            "1:a limit was broken",
            "2:bad input",
            "3:void: a fault missed, the load fell short, or a simulated client fell behind"
        })
public final class DrillCommand implements Callable<Integer> {
    private static final String RESTARTED = "stagecast.drill.restarted";

    @Parameters(arity = "0..1", paramLabel = "FILE", description = "The scenario; see docs/drills.md.")
    private @Nullable Path file;

    @Option(names = "--sim", description = "Run the same roles in seeded virtual time, instead of as processes.")
    private boolean simulated;

    @Option(names = "--seed", paramLabel = "N", description = "Use this seed instead of the scenario's.")
    private @Nullable Long seed;

    @Option(
            names = "--bursts",
            paramLabel = "packets|time",
            description = "Count the listeners' bursts of loss in this way, at 20 ms a packet.")
    private @Nullable Bursts bursts;

    @Option(
            names = "--against",
            paramLabel = "URL",
            description = "Play against the running cluster with this stagecast:// URL, whose keys are in --dir."
                    + " No fault touches its nodes.")
    private @Nullable String against;

    @Option(
            names = "--voice-cpus",
            paramLabel = "LIST",
            description = "Deal the voice servers round these cores, one each, and keep all else off them.")
    private @Nullable String voiceCpus;

    @Mixin
    private SendingOptions sending = new SendingOptions();

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private DirOption cluster = new DirOption();

    @Mixin
    private ReportOptions output = new ReportOptions();

    /** Starts a cluster of real processes in a folder. */
    interface Launcher {
        Rig start(Scenario scenario, Path folder) throws IOException;
    }

    @Override
    public Integer call() throws IOException {
        if (file == null) {
            throw new IllegalArgumentException("name a scenario, such as scenarios/example.toml");
        }
        Scenario written = Scenario.read(file);
        Scenario seeded = seed == null ? written : written.withSeed(seed);
        Scenario scenario = bursts == null ? seeded : seeded.withBursts(bursts);
        output.check();
        if (against != null && simulated) {
            throw new IllegalArgumentException("--sim and --against exclude each other");
        }
        VoiceSetup voice = new VoiceSetup(
                sending.framesPerDatagram(),
                sending.isXdp(),
                voiceCpus == null ? VoiceSetup.DEFAULT.cpus() : Cpus.parse(voiceCpus));
        if (!voice.equals(VoiceSetup.DEFAULT) && (against != null || simulated)) {
            throw new IllegalArgumentException(
                    "--voice-cpus, --transport and --frames-per-datagram go with neither --sim nor --against");
        }
        if (!Boolean.getBoolean(RESTARTED) && !voice.prefix().isEmpty()) {
            return restartUnder(voice.prefix());
        }
        Report report;
        try {
            report = play(scenario, voice);
        } catch (IOException | UncheckedIOException e) {
            // Status 1 would say that the relay broke a limit.
            System.err.println("VOID: the drill could not be played: " + e.getMessage());
            return Verdict.VOID.exitStatus();
        }
        return output.publish(report);
    }

    /** A JVM can neither enter a network namespace nor size itself for other cores once it runs. */
    private int restartUnder(List<String> prefix) throws IOException {
        return new Jvm("", prefix, ManagementFactory.getRuntimeMXBean().getInputArguments(), DrillMain.class)
                .with("-D" + RESTARTED + "=true")
                .run(spec.root().commandLine().getParseResult().originalArgs().toArray(String[]::new));
    }

    private Report play(Scenario scenario, VoiceSetup voice) throws IOException {
        if (against == null && !simulated) {
            System.out.println("Starting the cluster...");
            return playForReal(scenario, (_, folder) -> LocalRig.start(scenario, folder, voice));
        }
        BoringSsl.install();
        try (Rig rig = against == null ? SimRig.of(scenario) : DeployedRig.connect(scenario, against, cluster.dir())) {
            return play(scenario, rig);
        }
    }

    /** The nodes' logs and data are kept unless the drill passes. */
    static Report playForReal(Scenario scenario, Launcher launcher) throws IOException {
        Path folder = Files.createTempDirectory("stagecast-drill-");
        Report report;
        try (Rig rig = launcher.start(scenario, folder)) {
            report = play(scenario, rig);
        }
        if (report.verdict() == Verdict.PASSED) {
            Disks.remove(folder);
        } else {
            System.out.println("The nodes' logs and data are in " + folder);
        }
        return report;
    }

    static Report play(Scenario scenario, Rig rig) {
        return Judge.judge(scenario, List.of(Player.play(scenario, rig, System.out::println)), 0);
    }
}
