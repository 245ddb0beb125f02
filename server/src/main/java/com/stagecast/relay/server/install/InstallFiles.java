package com.stagecast.relay.server.install;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.keys.SafeFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What puts a cluster on its hosts: systemd units, the list of files that each host gets, and Prometheus's targets. */
public final class InstallFiles {
    private static final String SERVICE = "stagecast@.service";
    private static final String SCRIPT = "install.sh";
    private static final String TARGET = "stagecast.target";
    private static final String FILES = "files";

    private record Target(List<String> targets, Map<String, String> labels) {}

    private InstallFiles() {}

    public static Path folder(ClusterDir dir) {
        return dir.path().resolve("install");
    }

    /** By each host's first DNS name, or else its address. */
    public static Map<String, List<NodeConfig>> nodesByHost(ClusterFile file) {
        Map<String, List<NodeConfig>> hosts = new LinkedHashMap<>();
        file.nodes().stream()
                .collect(Collectors.groupingBy(NodeConfig::advertisedIp, LinkedHashMap::new, Collectors.toList()))
                .forEach((_, nodes) -> hosts.computeIfAbsent(nodes.getFirst().host(), _ -> new ArrayList<>())
                        .addAll(nodes));
        return hosts;
    }

    public static void write(ClusterDir dir) throws IOException {
        ClusterFile file = dir.read();
        Path folder = folder(dir);
        for (String name : List.of(SERVICE, SCRIPT)) {
            try (InputStream in = Objects.requireNonNull(InstallFiles.class.getResourceAsStream(name))) {
                SafeFiles.writePublic(folder.resolve(name), new String(in.readAllBytes(), StandardCharsets.UTF_8));
            }
        }
        for (Map.Entry<String, List<NodeConfig>> host : nodesByHost(file).entrySet()) {
            Path target = folder.resolve(host.getKey()).resolve(TARGET);
            SafeFiles.writePublic(target, target(host.getValue()));
            SafeFiles.writePublic(target.resolveSibling(FILES), files(dir, host.getValue(), target));
        }
        deleteFormerHosts(folder, nodesByHost(file).keySet());
        List<Target> targets = file.nodes().stream()
                .map(node -> new Target(
                        List.of(node.addressOf(NodeConfig.Service.METRICS).toString()),
                        Map.of("instance", node.name())))
                .toList();
        SafeFiles.writePublic(
                folder.resolve("prometheus-targets.json"),
                new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(targets) + "\n");
    }

    /** A list that is out of date would send its host the wrong nodes' keys. Files that the operator added stay. */
    private static void deleteFormerHosts(Path folder, Set<String> hosts) throws IOException {
        for (Path host : childrenOf(folder)) {
            if (!hosts.contains(host.getFileName().toString()) && Files.exists(host.resolve(TARGET))) {
                Files.deleteIfExists(host.resolve(FILES));
                Files.delete(host.resolve(TARGET));
                if (childrenOf(host).isEmpty()) {
                    Files.delete(host);
                }
            }
        }
    }

    private static List<Path> childrenOf(Path folder) throws IOException {
        try (Stream<Path> children = Files.list(folder)) {
            return children.toList();
        }
    }

    private static String target(List<NodeConfig> nodes) {
        return "[Unit]\nDescription=The Stagecast nodes of this host\n"
                + nodes.stream()
                        .map(node -> "Wants=stagecast@" + node.name() + ".service\n")
                        .collect(Collectors.joining())
                + "\n[Install]\nWantedBy=multi-user.target\n";
    }

    /** For {@code rsync --files-from}: the public files, and the keys of this host's nodes and no others. */
    private static String files(ClusterDir dir, List<NodeConfig> nodes, Path target) {
        List<Path> files = new ArrayList<>(List.of(
                dir.clusterFile(),
                dir.jwksFile(),
                dir.authorityFile(),
                folder(dir).resolve(SERVICE),
                folder(dir).resolve(SCRIPT),
                target));
        if (Files.exists(dir.addressesFile())) {
            files.add(dir.addressesFile());
        }
        for (NodeConfig node : nodes) {
            var keys = dir.keys(node.name());
            files.addAll(List.of(keys.identityFile(), keys.certificateFile(), keys.tlsKeyFile()));
            files.addAll(keys.enrolment().clusterKeyFiles());
        }
        return files.stream().map(file -> dir.path().relativize(file) + "\n").collect(Collectors.joining());
    }
}
