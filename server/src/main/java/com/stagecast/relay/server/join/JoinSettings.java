package com.stagecast.relay.server.join;

import com.stagecast.relay.host.http.TlsFiles;
import com.stagecast.relay.server.config.BadFileException;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.config.VoiceTuning;
import com.stagecast.relay.server.local.FreePorts;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a server is told in order to join.
 *
 * @param registry the API's URLs
 * @param node the keys that its {@code [[node]]} table would have, but for its name and roles. The address, or its port, may be missing
 * @param tls the files of a certificate that browsers trust, if it has one
 */
public record JoinSettings(
        List<URI> registry,
        Path tokenFile,
        Map<String, Object> node,
        @Nullable Tls tls) {
    /** A PEM chain and its PKCS#8 key. */
    public record Tls(Path certificate, Path key) {}

    public JoinSettings {
        for (URI url : registry) {
            if (url.getHost() == null || !"https".equals(url.getScheme())) {
                throw new IllegalArgumentException("--join takes the API's URL, such as https://host:7402, not " + url);
            }
        }
    }

    /** Checks all that can be checked on this host. The node's machine is empty unless one was named. */
    NodeConfig configure(String name) throws IOException {
        Map<String, Object> table = new HashMap<>(node);
        table.put("name", name);
        table.put("roles", List.of("voice"));
        table.putIfAbsent("machine", "");
        table.putIfAbsent("seats", VoiceTuning.seatsFor(Runtime.getRuntime().availableProcessors()));
        String address = node.containsKey("address") ? node.get("address").toString() : addressTowardsRegistry();
        NodeConfig config = read(table, address, ClusterFile.DEFAULT_PORT);
        if (!hasPort(address) && config.advertisedIp().isLoopbackAddress()) {
            config = read(table, address, FreePorts.forNodes(1));
        }
        requirePorts(config);
        if (tls != null) {
            var _ = new TlsFiles(tls.certificate(), tls.key());
        }
        boolean takesBrowsers = tls != null
                || !config.servesEdgeOverTls()
                || !config.edge().publicUrl().isEmpty();
        return config.with(config.node().withEdgeUrl(takesBrowsers ? config.url(NodeConfig.Service.EDGE) : ""));
    }

    private static NodeConfig read(Map<String, Object> table, String address, int usualPort) {
        String host = address.contains(":") && !address.startsWith("[") ? "[" + address + "]" : address;
        table.put("address", hasPort(address) ? address : host + ":" + usualPort);
        try {
            return NodeConfig.of(table);
        } catch (BadFileException e) {
            String[] keyAndFault = String.valueOf(e.getMessage()).split(" ", 2);
            throw new IllegalArgumentException("--" + keyAndFault[0].replace('_', '-') + " " + keyAndFault[1], e);
        }
    }

    private static boolean hasPort(String address) {
        return address.matches("(\\[.*]|[^:]*):[^:]*");
    }

    /** Connecting a UDP socket sends nothing: it only picks a route. */
    private String addressTowardsRegistry() throws IOException {
        for (URI member : registry) {
            try (DatagramSocket socket = new DatagramSocket()) {
                socket.connect(
                        new InetSocketAddress(InetAddress.getByName(member.getHost()), ClusterFile.DEFAULT_PORT));
                return socket.getLocalAddress().getHostAddress();
            } catch (IOException _) {
                // The next may have a name that resolves, and a route.
            }
        }
        throw new IOException("this host has no route to " + registry + ", or cannot resolve it. Check --join");
    }

    private static void requirePorts(NodeConfig config) {
        String ip = config.bind().getHostAddress();
        try {
            new DatagramSocket(0, config.bind()).close();
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "this host does not have the address " + ip + ". Behind a NAT, give --bind one that it has", e);
        }
        int port = config.node().address().port();
        if (!FreePorts.areFree(config.bind(), port, 1)) {
            throw new IllegalArgumentException("the ports %d to %d of %s are not all free. Give --address another port"
                    .formatted(port, port + NodeConfig.PORTS - 1, ip));
        }
    }
}
