package com.stagecast.relay.cli.cluster;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.EdgeSettings;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.config.StoreSettings;
import com.stagecast.relay.server.config.Table;
import com.stagecast.relay.server.config.VoiceTuning;
import com.stagecast.relay.server.install.HostPlan;
import com.stagecast.relay.server.install.InstallFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "init", description = "Write the cluster file, secrets and systemd units for a list of hosts.")
public final class InitCommand implements Callable<Integer> {
    /** As many nodes as one host can be given. */
    private static final int MAX_PORTS = 5 * NodeConfig.PORTS;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private final DirOption cluster = new DirOption();

    @Option(names = "--cells", description = "Default: ${DEFAULT-VALUE}.")
    private int cells = 1;

    @Option(names = "--cores", description = "How many each host has (default: as many as this machine).")
    private int cores = Runtime.getRuntime().availableProcessors();

    @Option(names = "--seats", description = "On each voice server (default: 4,000 for each core, up to 50,000).")
    private @Nullable Integer seats;

    @Option(names = "--port", description = "The first port on each host (default: ${DEFAULT-VALUE}).")
    private int port = ClusterFile.DEFAULT_PORT;

    @Option(
            names = "--behind-nat",
            description = "The hosts do not have their addresses themselves: bind all that they have.")
    private boolean behindNat;

    @Option(
            names = "--dev",
            description = "For development: allow two hosts for a cell. Such a cluster does not keep the promises.")
    private boolean development;

    @Option(
            names = "--recordings",
            paramLabel = "FILE",
            description = "A file with a [recordings] table. It adds two recorders, which use that store.")
    private @Nullable Path recordings;

    @Parameters(
            arity = "1..*",
            paramLabel = "HOST",
            description =
                    "An IP address or a DNS name that clients can reach. With HOST=PRIVATE, other nodes use the second.")
    private List<String> hosts = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        ClusterDir dir = cluster.dir();
        if (dir.exists()) {
            throw new IllegalArgumentException(
                    dir.clusterFile() + " exists. Edit it and run 'stagecast keys issue', or name a new --dir.");
        }
        if (port < 1 || port > 0x10000 - MAX_PORTS) {
            throw new IllegalArgumentException("--port must be from 1 to " + (0x10000 - MAX_PORTS));
        }
        if (cores < 1) {
            throw new IllegalArgumentException("--cores must be at least 1");
        }
        List<InetAddress> ips =
                hosts.stream().map(host -> resolve(publicPart(host)).getFirst()).toList();
        if (!development && ips.size() < HostPlan.leastHosts(cells)) {
            throw new IllegalArgumentException(
                    "with --cells " + cells + " a cluster needs " + HostPlan.leastHosts(cells) + " hosts, and this is "
                            + ips.size() + ". Add hosts, or give --dev to run without the promises");
        }
        ClusterFile file = new ClusterFile(
                HostPlan.deal(ips, cells, seats == null ? VoiceTuning.seatsFor(cores) : seats, port, recordings != null)
                        .stream()
                        .map(node -> configure(node, ips))
                        .toList(),
                development);
        if (recordings != null) {
            file = file.with(Table.parse(Table.load(recordings), top -> {
                top.allow(List.of("recordings"));
                return top.table("recordings", StoreSettings::read);
            }));
        }
        InstallFiles.write(ClusterDir.create(dir.path(), file));
        printNextSteps(dir, file);
        return 0;
    }

    private NodeConfig configure(Node planned, List<InetAddress> ips) {
        InetAddress ip = NodeConfig.of(planned).advertisedIp();
        String given = hosts.get(ips.indexOf(ip));
        String host = publicPart(given);
        boolean takesClients = planned.has(Role.VOICE) || planned.has(Role.BROKER);
        Node node = planned.withOtherAddresses(resolve(host).stream()
                        .filter(other -> takesClients && !other.isLoopbackAddress() && !other.isLinkLocalAddress())
                        .map(other -> Address.of(
                                new InetSocketAddress(other, planned.address().port())))
                        .filter(other -> other.isIpv4() != planned.address().isIpv4())
                        .limit(1)
                        .toList())
                .withPrivateAddress(given.equals(host) ? "" : privateIp(given.substring(host.length() + 1), ip));
        boolean onlyIpv4 = node.allAddresses().stream().allMatch(Address::isIpv4);
        InetAddress bind = behindNat ? InetAddress.ofLiteral(onlyIpv4 ? "0.0.0.0" : "::") : NodeConfig.usualBind(node);
        boolean isName = !host.contains(":") && !host.equals(ip.getHostAddress());
        return new NodeConfig(
                node, bind, isName ? List.of(host) : List.of(), VoiceTuning.DEFAULT, EdgeSettings.DEFAULT);
    }

    private static String publicPart(String host) {
        return host.split("=", -1)[0];
    }

    private static String privateIp(String host, InetAddress publicIp) {
        return resolve(host).stream()
                .filter(ip -> !host.isEmpty() && ip instanceof Inet4Address == publicIp instanceof Inet4Address)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "the private address '" + host + "' must be in the IP family of " + publicIp.getHostAddress()))
                .getHostAddress();
    }

    private static List<InetAddress> resolve(String host) {
        try {
            return List.of(InetAddress.getAllByName(host));
        } catch (UnknownHostException e) {
            throw new IllegalArgumentException("'" + host + "' is neither an IP address nor a name that resolves", e);
        }
    }

    private void printNextSteps(ClusterDir dir, ClusterFile file) throws IOException {
        PrintWriter out = spec.commandLine().getOut();
        InstallFiles.nodesByHost(file)
                .forEach((host, nodes) -> out.printf(
                        "%-20s %s%n",
                        host,
                        String.join(", ", nodes.stream().map(NodeConfig::name).toList())));
        if (recordings == null) {
            out.println("There are no recorders, since they need a store: see --recordings, and docs/recording.md.");
        }
        for (Lane lane : Lane.values()) {
            if (file.seeds().stream().noneMatch(node -> node.spare() && node.lane() == lane)) {
                out.printf(
                        "Lane %s has no spare broker, so rooms run on one lane while its broker is down. Add one on another host.%n",
                        lane);
            }
        }
        if (seats == null) {
            out.printf(
                    "Each voice server has %d seats, for a host of %d cores. For other hosts, change seats in cluster.toml.%n",
                    VoiceTuning.seatsFor(cores), cores);
        }
        out.printf("""

                Wrote %1$s. Keep %1$s/secrets safe, and off the hosts.
                Unpack a release ('stagecast package') as /opt/stagecast on each HOST, and then:

                  rsync -a --files-from=%1$s/install/HOST/files %1$s root@HOST:/var/lib/stagecast
                  ssh root@HOST sh /var/lib/stagecast/install/install.sh HOST
                Once all hosts run, found the cluster:
                  stagecast cluster found --dir %1$s

                Prometheus gets nothing from a node until cluster.toml gives it a metrics_address.
                Clients connect to %2$s
                """, dir.path(), dir.relayUrl());
        out.flush();
    }
}
