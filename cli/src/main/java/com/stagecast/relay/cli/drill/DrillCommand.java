package com.stagecast.relay.cli.drill;

import com.stagecast.relay.cli.cluster.DirOption;
import com.stagecast.relay.drill.judge.Judge;
import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.judge.Verdict;
import com.stagecast.relay.drill.play.Player;
import com.stagecast.relay.drill.rig.Rig;
import com.stagecast.relay.drill.rig.real.DeployedRig;
import com.stagecast.relay.drill.rig.real.Disks;
import com.stagecast.relay.drill.rig.real.LocalRig;
import com.stagecast.relay.drill.rig.sim.SimRig;
import com.stagecast.relay.drill.scenario.Scenario;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stagecast drill}. */
@Command(
        name = "drill",
        description = "Play a scenario against a cluster, inject its faults, and judge what the listeners heard.",
        subcommands = {
            PlanCommand.class,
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
    @Parameters(arity = "0..1", paramLabel = "FILE", description = "The scenario; see docs/drills.md.")
    private @Nullable Path file;

    @Option(names = "--sim", description = "Run the same roles in seeded virtual time, instead of as processes.")
    private boolean simulated;

    @Option(names = "--seed", paramLabel = "N", description = "Use this seed instead of the scenario's.")
    private @Nullable Long seed;

    @Option(
            names = "--against",
            paramLabel = "URL",
            description = "Play against the running cluster with this stagecast:// URL, whose keys are in --dir."
                    + " No fault touches its nodes.")
    private @Nullable String against;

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
        Scenario scenario = seed == null ? written : written.withSeed(seed);
        output.check();
        if (against != null && simulated) {
            throw new IllegalArgumentException("--sim and --against exclude each other");
        }
        Report report;
        try {
            report = play(scenario);
        } catch (IOException | UncheckedIOException e) {
            // Status 1 would say that the relay broke a limit.
            System.err.println("VOID: the drill could not be played: " + e.getMessage());
            return Verdict.VOID.exitStatus();
        }
        return output.publish(report);
    }

    private Report play(Scenario scenario) throws IOException {
        if (against == null && !simulated) {
            System.out.println("Starting the cluster...");
            return playForReal(scenario, LocalRig::start);
        }
        try (Rig rig = against == null
                ? new SimRig(scenario.scale(), scenario.seed())
                : DeployedRig.connect(scenario, against, cluster.dir())) {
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
