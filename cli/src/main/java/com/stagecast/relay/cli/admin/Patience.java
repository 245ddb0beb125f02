package com.stagecast.relay.cli.admin;

import picocli.CommandLine.Option;

/** How long a check watches a cell, as a picocli mixin. */
final class Patience {
    /** The default is a little longer than the canary takes to join again. */
    @Option(
            names = "--for-s",
            paramLabel = "SECONDS",
            description = "How long a cell must be well without a break (default: ${DEFAULT-VALUE}).")
    int forS = 35;

    @Option(
            names = "--within-s",
            paramLabel = "SECONDS",
            description = "How long it has to become well (default: ${DEFAULT-VALUE}).")
    int withinS = 60;

    void check() {
        if (forS < 1 || withinS < 0) {
            throw new IllegalArgumentException("--for-s must be at least 1, and --within-s at least 0");
        }
    }
}
