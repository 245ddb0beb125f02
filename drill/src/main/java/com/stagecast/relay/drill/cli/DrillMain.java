package com.stagecast.relay.drill.cli;

import com.stagecast.relay.cli.Main;

/** Where a drill starts again inside its own network namespace. */
public final class DrillMain {
    private DrillMain() {}

    public static void main(String[] args) {
        System.exit(Main.commandLine(new DrillCommand()).execute(args));
    }
}
