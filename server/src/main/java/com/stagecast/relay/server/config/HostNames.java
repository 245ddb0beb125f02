package com.stagecast.relay.server.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The addresses of the DNS names in a cluster file. They are looked up when keys are issued, and recorded beside that file. So all
 * hosts agree on them, and a node starts while DNS is down, or when a lost host's name has gone.
 */
public final class HostNames {
    private final Map<String, List<InetAddress>> known = new TreeMap<>();

    /** One that looks every name up afresh. */
    HostNames() {}

    public static Path fileBeside(Path clusterFile) {
        return clusterFile.resolveSibling("addresses");
    }

    static HostNames recordedBeside(Path clusterFile) throws IOException {
        HostNames names = new HostNames();
        Path file = fileBeside(clusterFile);
        for (String line : Files.exists(file) ? Files.readAllLines(file, ISO_8859_1) : List.<String>of()) {
            int space = line.indexOf(' ');
            try {
                InetAddress ip = InetAddress.ofLiteral(line.substring(0, Math.max(0, space)));
                names.known
                        .computeIfAbsent(line.substring(space + 1), _ -> new ArrayList<>())
                        .add(ip);
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(file + " is damaged. Delete it, and run 'stagecast keys issue'", e);
            }
        }
        return names;
    }

    /** The name's IPv4 addresses first, or none if it does not resolve. */
    List<InetAddress> addressesOf(String name) {
        return known.computeIfAbsent(name, HostNames::lookUp);
    }

    /** In the form of a hosts file. */
    String record() {
        StringBuilder lines = new StringBuilder();
        known.forEach((name, ips) -> ips.forEach(ip -> lines.append(ip.getHostAddress() + " " + name + "\n")));
        return lines.toString();
    }

    private static List<InetAddress> lookUp(String name) {
        try {
            return Stream.of(InetAddress.getAllByName(name))
                    .distinct()
                    .sorted(Comparator.comparing(ip -> ip instanceof Inet6Address))
                    .toList();
        } catch (UnknownHostException e) {
            return List.of();
        }
    }
}
