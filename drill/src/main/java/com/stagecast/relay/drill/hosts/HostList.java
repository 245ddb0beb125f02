package com.stagecast.relay.drill.hosts;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.drill.access.AccessNetwork;
import com.stagecast.relay.server.config.Table;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The hosts that an operator lends to a drill.
 *
 * @param firstPort the hosts' clocks use it and trunks the next two, and each node the next eight that are free on its host
 * @param localShare of the listeners on a host with voice servers, the share that sit on those servers
 * @param asymmetry the share of the best round trip between hosts by which its two directions may differ
 * @param framesPerDatagram for every voice server, or 0 to leave it to the scenario
 * @param trunkBytes the size of the packets in which listeners' datagrams cross between hosts, or 0 if each goes alone
 * @param trunkWaitMs how long a trunk that is not full waits for more datagrams
 * @param cellsPerHost of how many cells a host without voice servers plays listeners, or 0 for all of its region
 * @param outside the host whose fault the operator makes, by the fault's number in the order of firing, from 1
 */
public record HostList(
        List<Host> hosts,
        int firstPort,
        double localShare,
        double asymmetry,
        int framesPerDatagram,
        int trunkBytes,
        int trunkWaitMs,
        int cellsPerHost,
        Map<Integer, String> outside) {
    private static final Pattern RANGE = Pattern.compile("(.*)\\{([0-9]{1,5})\\.\\.([0-9]{1,5})}(.*)");
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    /** What a host may be given. */
    public enum Duty {
        /** Brokers, and the registry's members unless some host takes those. */
        CORE,
        REGISTRY,
        /** A cell's directory members and bridges. */
        CONTROL,
        VOICE,
        LISTENERS,
        /** The speakers, the calls to the registry and the reference clock. */
        SPEAKERS
    }

    /** One host. Its address is an IP address or a name that every host can resolve. Its region may be empty. */
    public record Host(String name, String address, int cores, String region, Set<Duty> takes) {
        boolean takes(Duty duty) {
            return takes.contains(duty);
        }

        /** Whether it has no node, whose stall would excuse nothing. */
        boolean onlyPlaysClients() {
            return Set.of(Duty.LISTENERS, Duty.SPEAKERS).containsAll(takes);
        }

        /** Some cores are left to the kernel. Beside voice servers each thread then has enough slack to share its core. */
        int listenerThreads() {
            return takes(Duty.LISTENERS) ? Math.max(1, cores * 3 / 4) : 0;
        }
    }

    /** Throws {@link IllegalArgumentException}, with the cause, for a list that cannot be used. */
    public static HostList parse(String toml) {
        return Table.parse(toml, HostList::read);
    }

    public Host host(String name) {
        return hosts.stream()
                .filter(host -> host.name.equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the host list has no host named \"" + name + "\""));
    }

    List<Host> taking(Duty duty) {
        return hosts.stream().filter(host -> host.takes(duty)).toList();
    }

    private static HostList read(Table in) {
        in.require("hosts");
        List<Host> hosts = in.tables("hosts", HostList::readHosts).stream()
                .flatMap(List::stream)
                .toList();
        Set<String> seen = new HashSet<>();
        for (Host host : hosts) {
            if (!seen.add("name " + host.name) || !seen.add("address " + host.address)) {
                throw in.bad("hosts", "has the name or address of " + host.name + " twice");
            }
        }
        if (hosts.stream().map(host -> host.region.isEmpty()).distinct().count() > 1) {
            throw in.bad("hosts", "must give a region to every host or to none");
        }
        Map<Integer, String> outside = new TreeMap<>();
        in.tables("outside", table -> {
                    table.require("fault", "host");
                    return Map.entry(table.whole("fault", 1, 1, 100_000), table.text("host", ""));
                })
                .forEach(each -> outside.put(each.getKey(), each.getValue()));
        return new HostList(
                hosts,
                in.whole("first_port", 14_000, 1024, 60_000),
                in.share("local_share"),
                in.number("asymmetry", 1, 1),
                in.whole("frames_per_datagram", 0, 1, 6),
                in.whole("trunk_bytes", 0, AccessNetwork.MIN_TRUNK_BYTES, AccessNetwork.MAX_TRUNK_BYTES),
                in.whole("trunk_wait_ms", 0, 0, 50),
                in.whole("cells_per_host", 0, 1, 1000),
                outside);
    }

    private static List<Host> readHosts(Table in) {
        in.require("name", "cores", "takes");
        List<String> names = expand(in.text("name", ""));
        List<String> addresses = expand(in.text("address", in.text("name", "")));
        if (names.isEmpty() || names.size() != addresses.size()) {
            throw in.bad("name", "must stand for at least one host, and for as many as the address does");
        }
        Set<Duty> takes = EnumSet.noneOf(Duty.class);
        for (JsonNode duty : in.list("takes")) {
            takes.add(in.choice("takes", duty.asText(), Duty.class));
        }
        List<Host> hosts = new ArrayList<>();
        for (int i = 0; i < names.size(); i++) {
            if (!NAME.matcher(names.get(i)).matches()) {
                throw in.bad("name", "must be letters, digits, '.', '_' or '-', not \"" + names.get(i) + "\"");
            }
            hosts.add(new Host(
                    names.get(i), addresses.get(i), in.whole("cores", 1, 1, 1024), in.text("region", ""), takes));
        }
        return hosts;
    }

    /** As a shell would expand {@code voice{1..40}}. */
    private static List<String> expand(String pattern) {
        Matcher range = RANGE.matcher(pattern);
        if (!range.matches()) {
            return List.of(pattern);
        }
        return IntStream.rangeClosed(Integer.parseInt(range.group(2)), Integer.parseInt(range.group(3)))
                .mapToObj(number -> range.group(1) + number + range.group(4))
                .toList();
    }
}
