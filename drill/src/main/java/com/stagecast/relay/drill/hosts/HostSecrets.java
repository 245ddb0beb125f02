package com.stagecast.relay.drill.hosts;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.hosts.HostList.Host;
import com.stagecast.relay.drill.rig.real.Disks;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.keys.SafeFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Makes a drill's throwaway keys, and gives each host those of its own nodes and the key that mints tokens. */
final class HostSecrets {
    /** 198.18.0.0/15 is set aside for tests. It stands in a certificate for a name that only the hosts can resolve. */
    private static final int UNRESOLVED_IP = 0xc6120001;

    private HostSecrets() {}

    static ClusterDir of(Path planFolder, String host) {
        return new ClusterDir(planFolder.resolve("hosts").resolve(host));
    }

    static void issue(Plan plan, Path folder) throws IOException {
        HostList list = plan.hosts();
        List<Node> nodes = plan.allNodes(host ->
                literal(host).orElse(Address.ipv4(UNRESOLVED_IP + list.hosts().indexOf(host), 0)));
        List<NodeConfig> configs = nodes.stream()
                .map(node -> config(node, list.host(node.machine())))
                .toList();
        ClusterDir all = ClusterDir.create(folder.resolve("all"), new ClusterFile(configs));
        for (Host host : list.hosts()) {
            ClusterDir own = of(folder, host.name());
            SafeFiles.writeSecret(
                    own.secrets().tokenKeyFile(), Files.readString(all.secrets().tokenKeyFile()));
            for (Path file : List.of(all.jwksFile(), all.authorityFile(), all.relayUrlFile())) {
                Files.copy(file, own.path().resolve(file.getFileName()));
            }
        }
        for (Node node : nodes) {
            Path keys = of(folder, node.machine()).keys(node.name()).folder();
            Files.createDirectories(keys.getParent());
            Files.move(all.keys(node.name()).folder(), keys);
        }
        Disks.remove(all.path());
    }

    static NodeConfig config(Node node, Host host) {
        NodeConfig plain = NodeConfig.of(node);
        return new NodeConfig(
                node,
                plain.bind(),
                literal(host).isPresent() ? List.of() : List.of(host.address()),
                plain.tuning(),
                plain.edge());
    }

    private static Optional<Address> literal(Host host) {
        try {
            return Optional.of(Address.of(new InetSocketAddress(InetAddress.ofLiteral(host.address()), 0)));
        } catch (IllegalArgumentException isName) {
            return Optional.empty();
        }
    }
}
