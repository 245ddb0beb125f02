package com.stagecast.relay.cli.records;

import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Role;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The brokers that a restore or a recovery is not to wait for. */
final class FencedOption {
    @Option(
            names = "--fenced",
            split = ",",
            paramLabel = "BROKER",
            description =
                    "Do not wait for this broker. It is your word that it is stopped, and never starts again on its old disk.")
    private List<String> brokers = new ArrayList<>();

    String[] brokers(Target target) {
        if (!brokers.isEmpty() && target.group().role() != Role.REGISTRY) {
            throw new IllegalArgumentException("a directory waits for no broker: leave --fenced out");
        }
        return brokers.stream().map(Names::node).toArray(String[]::new);
    }
}
