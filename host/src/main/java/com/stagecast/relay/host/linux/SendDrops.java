package com.stagecast.relay.host.linux;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The UDP datagrams that the kernel has dropped on their way out, in this whole network namespace. It reports those that a
 * full queueing discipline drops to their senders as sent, so only this count shows them.
 */
public final class SendDrops {
    private static final Path IPV6 = Path.of("/proc/net/snmp6");

    private SendDrops() {}

    public static long count() throws IOException {
        // A kernel that was started without IPv6 lacks that file.
        return count(
                Files.readAllLines(Path.of("/proc/net/snmp")),
                Files.exists(IPV6) ? Files.readAllLines(IPV6) : List.of());
    }

    /** IPv4's file has a row of names and a row of values, and IPv6's a name and a value in each line. */
    static long count(List<String> ipv4, List<String> ipv6) {
        List<List<String>> udp = ipv4.stream()
                .filter(line -> line.startsWith("Udp: "))
                .map(line -> List.of(line.split(" ")))
                .toList();
        return Long.parseLong(udp.getLast().get(udp.getFirst().indexOf("SndbufErrors")))
                + ipv6.stream()
                        .filter(line -> line.startsWith("Udp6SndbufErrors"))
                        .mapToLong(line -> Long.parseLong(line.split("\\s+", -1)[1]))
                        .sum();
    }
}
