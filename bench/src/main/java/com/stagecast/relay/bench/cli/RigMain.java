package com.stagecast.relay.bench.cli;

import com.stagecast.relay.cli.Main;
import com.stagecast.relay.drill.cli.DemoCommand;
import com.stagecast.relay.drill.cli.DrillCommand;
import picocli.CommandLine;

/** The {@code stagecast} command with the rig's subcommands. The launcher starts no node this way. */
public final class RigMain {
    private RigMain() {}

    public static void main(String[] args) {
        System.exit(commandLine().execute(args));
    }

    public static CommandLine commandLine() {
        return Main.commandLine(new DemoCommand(), new DrillCommand(), new BenchCommand());
    }
}
