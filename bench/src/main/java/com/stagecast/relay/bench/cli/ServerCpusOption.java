package com.stagecast.relay.bench.cli;

import com.stagecast.relay.drill.isolation.Cpus;
import java.io.IOException;
import picocli.CommandLine.Option;

/** Divides this process's cores between a voice server and its load, as a picocli mixin. */
final class ServerCpusOption {
    @Option(
            names = "--server-cpus",
            paramLabel = "LIST",
            description = "The voice server's cores (default: the first).")
    private String list = "";

    Cpus server() throws IOException {
        return list.isEmpty() ? new Cpus(Cpus.allowed().numbers().subList(0, 1)) : Cpus.parse(list);
    }

    Cpus load() throws IOException {
        Cpus rest = Cpus.allowed().without(server());
        if (rest.count() == 0) {
            throw new IllegalArgumentException("the server and the load each need a core");
        }
        return rest;
    }
}
