package com.stagecast.relay.drill.cli;

import com.stagecast.relay.drill.fuzz.Campaign;
import com.stagecast.relay.drill.fuzz.RandomCaps;
import com.stagecast.relay.drill.fuzz.RandomLosses;
import com.stagecast.relay.drill.fuzz.RandomMessages;
import com.stagecast.relay.drill.fuzz.RandomRecordings;
import com.stagecast.relay.drill.fuzz.RandomScenario;
import com.stagecast.relay.drill.fuzz.RandomSources;
import com.stagecast.relay.drill.fuzz.RandomStages;
import com.stagecast.relay.drill.fuzz.RandomUpgrades;
import com.stagecast.relay.drill.fuzz.SeedRun;
import com.stagecast.relay.drill.rig.sim.BaseBuild;
import com.stagecast.relay.drill.rig.sim.seam.Build;
import com.stagecast.relay.drill.scenario.Bursts;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.server.config.Spelling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs many seeds in the simulation. */
@Command(name = "fuzz", description = "Simulates many random schedules, or scenarios with many seeds, in parallel.")
public final class FuzzCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "Scenarios, in place of random ones.")
    private List<Path> files = new ArrayList<>();

    @Option(names = "--seeds", defaultValue = "100", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private long seeds;

    @Option(names = "--from", defaultValue = "1", paramLabel = "SEED", description = "Default: ${DEFAULT-VALUE}.")
    private long from;

    @Option(names = "--harsh", description = "Piles faults up, and judges only the counts that must always be 0.")
    private boolean harsh;

    @Option(names = "--failover", description = RandomCommand.FAILOVER)
    private boolean failover;

    @Option(names = "--handoffs", description = RandomCommand.HANDOFFS)
    private boolean handoffs;

    @Option(names = "--stolen-time", description = RandomCommand.STOLEN)
    private boolean stolen;

    @Option(names = "--shared-link", description = RandomCommand.SHARED)
    private boolean shared;

    @Option(names = "--browsers", description = RandomCommand.BROWSERS)
    private boolean browsers;

    @Option(names = "--messages", description = RandomCommand.MESSAGES)
    private boolean messages;

    @Option(names = "--moves", description = RandomCommand.MOVES)
    private boolean moves;

    @Option(
            names = "--sources",
            description = "Has stages and second sources on three hosts, which fail or are cut, also one way.")
    private boolean sources;

    @Option(
            names = "--stages",
            description = "Has conversations that are heard as tracks, on the same hosts, while their stages change.")
    private boolean stages;

    @Option(names = "--recordings", description = "Records short shows with one fault each, and judges their files.")
    private boolean recordings;

    @Option(names = "--caps", description = "Keeps a capped room full under piled-up faults, and counts who hears.")
    private boolean caps;

    @Option(
            names = "--upgrades",
            description = "Rolls from the base build to this one, back and forward, under a show.")
    private boolean upgrades;

    @Option(
            names = "--bursts",
            split = ",",
            paramLabel = "packets|time",
            description = "Count each FILE's bursts of loss in this way, or with packets,time in both.")
    private List<Bursts> bursts = new ArrayList<>();

    @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
    private int threads = Runtime.getRuntime().availableProcessors();

    private record Series(String title, LongFunction<Scenario> scenarios, String replay) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (seeds < 1 || threads < 1) {
            throw new IllegalArgumentException("--seeds and --threads must be at least 1");
        }
        if (Stream.of(!files.isEmpty(), harsh, failover, sources, stages, recordings, caps, upgrades)
                        .filter(chosen -> chosen)
                        .count()
                > 1) {
            throw new IllegalArgumentException(
                    "FILE, --harsh, --failover, --sources, --stages, --recordings, --caps and --upgrades exclude each other");
        }
        if (handoffs && (harsh || !files.isEmpty())) {
            throw new IllegalArgumentException("--handoffs goes with neither FILE nor --harsh");
        }
        boolean judgesItself = sources || stages || recordings || caps || upgrades;
        if ((stolen || shared || moves) && (failover || judgesItself || !files.isEmpty())) {
            throw new IllegalArgumentException(
                    "--stolen-time, --shared-link and --moves go only with the default schedules and --harsh");
        }

        if (browsers && (failover || sources || recordings || upgrades || !files.isEmpty())) {
            throw new IllegalArgumentException(
                    "--browsers goes with none of FILE, --failover, --sources, --recordings and --upgrades");
        }
        if (messages && (judgesItself || !files.isEmpty())) {
            throw new IllegalArgumentException(
                    "--messages goes only with the default schedules, --harsh and --failover");
        }
        if (files.isEmpty() && !bursts.isEmpty()) {
            throw new IllegalArgumentException("--bursts needs a FILE");
        }
        if (judgesItself) {
            String kind = sources
                    ? "--sources"
                    : stages ? "--stages" : caps ? "--caps" : upgrades ? "--upgrades" : "--recordings";
            if (handoffs) {
                throw new IllegalArgumentException("--handoffs does not go with " + kind);
            }
            System.out.println("== random " + kind);
            Campaign campaign = Campaign.of(selfJudging(), from, seeds, threads, FuzzCommand::print);
            return sumUp(campaign, "fuzz " + kind + " --seeds 1 --from SEED") ? 0 : 1;
        }
        boolean passed = true;
        for (Series series : files.isEmpty() ? List.of(random()) : written()) {
            passed &= run(series);
        }
        return passed ? 0 : 1;
    }

    private LongFunction<SeedRun> selfJudging() throws IOException, InterruptedException {
        if (upgrades) {
            Build base = BaseBuild.load(Path.of(System.getProperty("stagecast.home")));
            return seed -> RandomUpgrades.run(seed, base);
        }
        return sources
                ? RandomSources::run
                : stages ? RandomStages::run : caps ? RandomCaps::run : RandomRecordings::run;
    }

    private Series random() {
        String kind = (failover ? " --failover" : harsh ? " --harsh" : "")
                + (handoffs ? " --handoffs" : "")
                + (stolen ? " --stolen-time" : "")
                + (shared ? " --shared-link" : "")
                + (moves ? " --moves" : "")
                + (browsers ? " --browsers" : "")
                + (messages ? " --messages" : "");
        return new Series(
                "random" + kind,
                seed -> {
                    String toml = failover
                            ? RandomLosses.toToml(seed, handoffs)
                            : RandomScenario.usual(seed, harsh).toToml(handoffs);
                    toml = shared ? RandomScenario.usual(seed, harsh).withSharedLink(toml) : toml;
                    toml = moves ? RandomScenario.withMoves(toml) : toml;
                    toml = browsers ? RandomScenario.withBrowsers(toml) : toml;
                    toml = stolen ? RandomScenario.withStolenTime(toml) : toml;
                    return Scenario.parse(messages ? RandomMessages.addTo(toml, seed) : toml);
                },
                "random --seed SEED" + kind + " >s.toml && stagecast drill s.toml --sim");
    }

    /** Reads every file before any is run. */
    private List<Series> written() throws IOException {
        List<Series> all = new ArrayList<>();
        for (Path file : files) {
            Scenario scenario = Scenario.read(file);
            if (bursts.isEmpty()
                    || scenario.listenerLinks().stream()
                            .allMatch(each -> each.link().loss() == 0)) {
                all.add(new Series(file.toString(), scenario::withSeed, file + " --sim --seed SEED"));
                continue;
            }
            for (Bursts way : bursts) {
                String title = file + " --bursts " + Spelling.of(way);
                all.add(new Series(
                        title, seed -> scenario.withSeed(seed).withBursts(way), title + " --sim --seed SEED"));
            }
        }
        return all;
    }

    private boolean run(Series series) throws InterruptedException {
        System.out.println("== " + series.title);
        return sumUp(Campaign.run(series.scenarios, from, seeds, threads, FuzzCommand::print), series.replay);
    }

    private static void print(SeedRun run) {
        run.violations().forEach(line -> System.out.println("seed " + run.seed() + ": " + line));
    }

    private static boolean sumUp(Campaign campaign, String replay) {
        campaign.summary().forEach(System.out::println);
        if (!campaign.passed()) {
            System.out.println("Replay one: stagecast drill " + replay);
        }
        return campaign.passed();
    }
}
