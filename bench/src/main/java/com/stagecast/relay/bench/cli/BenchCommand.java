package com.stagecast.relay.bench.cli;

import com.stagecast.relay.bench.CatalogBench;
import picocli.CommandLine.Command;

@Command(
        name = "bench",
        description = "Measure what the relay costs on this machine.",
        subcommands = {
            FanOutCommand.class,
            RoomsCommand.class,
            RecordingBenchCommand.class,
            IdleBench.class,
            CatalogBench.class,
            JoinsCommand.class,
            StartCommand.class,
            SdkCommand.class,
            DirectoryBench.class,
            ApiBench.class,
            StagesCommand.class,
            TalkCommand.class,
            HandoffsCommand.class
        })
public final class BenchCommand {}
