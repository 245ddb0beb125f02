package com.stagecast.relay.cli.cluster;

import com.stagecast.relay.server.join.JoinSettings;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code stagecast node --join}. Most stand for the key of the same name in a cluster file. */
final class JoiningOptions {
    @Option(
            names = "--join",
            required = true,
            split = ",",
            paramLabel = "URL",
            description = "The API's URL. Name several members of the registry, in case one is down.")
    private List<URI> registry = new ArrayList<>();

    @Option(
            names = "--token-file",
            required = true,
            paramLabel = "FILE",
            description = "Holds a token from 'stagecast keys join-token'.")
    private Path tokenFile = Path.of("");

    @Option(names = "--cell", required = true, paramLabel = "CELL", description = "The cell to join.")
    private String cell = "";

    @Option(
            names = "--address",
            paramLabel = "HOST[:PORT]",
            description =
                    "Where others reach it (default: the address by which it reaches the registry, and port 7400, or on loopback any free port).")
    private @Nullable String address;

    @Option(names = "--other-addresses", paramLabel = "IP:PORT", description = "The same in the other IP family.")
    private @Nullable List<String> otherAddresses;

    @Option(
            names = "--private-address",
            paramLabel = "IP",
            description = "Where other nodes reach it, if not at --address.")
    private @Nullable String privateAddress;

    @Option(names = "--bind", paramLabel = "IP", description = "The IP to listen on, behind a NAT.")
    private @Nullable String bind;

    @Option(
            names = "--machine",
            paramLabel = "NAME",
            description = "What it fails together with (default: the machine of any node at its IP, or else that IP).")
    private @Nullable String machine;

    @Option(names = "--seats", paramLabel = "N", description = "Default: 4,000 for each core, up to 50,000.")
    private @Nullable Integer seats;

    @Option(names = "--packets-per-second", paramLabel = "N", description = "The most that its network lets it send.")
    private @Nullable Integer packetsPerSecond;

    @Option(
            names = "--metrics-address",
            paramLabel = "IP:PORT",
            description = "A private address for its metrics and probes.")
    private @Nullable String metricsAddress;

    @Option(names = "--public-url", paramLabel = "URL", description = "Where browsers reach it.")
    private @Nullable String publicUrl;

    @Option(
            names = "--tls-cert",
            paramLabel = "PEM",
            description = "A certificate chain that browsers trust. It needs --tls-key.")
    private @Nullable Path certificate;

    @Option(names = "--tls-key", paramLabel = "PEM", description = "That certificate's PKCS#8 key.")
    private @Nullable Path key;

    JoinSettings settings() {
        if ((certificate == null) != (key == null)) {
            throw new IllegalArgumentException("give both --tls-cert and --tls-key, or neither");
        }
        Map<String, Object> node = new HashMap<>(Map.of("cell", cell));
        putIfGiven(node, "address", address);
        putIfGiven(node, "other_addresses", otherAddresses);
        putIfGiven(node, "private_address", privateAddress);
        putIfGiven(node, "bind", bind);
        putIfGiven(node, "machine", machine);
        putIfGiven(node, "seats", seats);
        putIfGiven(node, "packets_per_second", packetsPerSecond);
        putIfGiven(node, "metrics_address", metricsAddress);
        putIfGiven(node, "public_url", publicUrl);
        return new JoinSettings(
                registry,
                tokenFile,
                node,
                certificate == null || key == null ? null : new JoinSettings.Tls(certificate, key));
    }

    private static void putIfGiven(Map<String, Object> node, String key, @Nullable Object value) {
        if (value != null) {
            node.put(key, value);
        }
    }
}
