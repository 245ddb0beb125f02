package com.stagecast.relay.server.config;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.media.voice.load.PacketBudget;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads and writes one {@code [[node]]} table. */
final class NodeTable {
    private static final List<String> KEYS = List.of(
            "name",
            "roles",
            "address",
            "other_addresses",
            "private_address",
            "bind",
            "metrics_address",
            "host_names",
            "cell",
            "lane",
            "spare",
            "region",
            "machine",
            "seats",
            "frames_per_datagram",
            "packets_per_second",
            "send_threads",
            "xdp_interface",
            "public_url",
            "rtp_from",
            "demo_backend");
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
    private static final Pattern HOST_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9.-]{0,252}");
    /** Its last label begins with a letter, which tells it from every form of an IP address. */
    private static final Pattern ADDRESS_NAME =
            Pattern.compile("([A-Za-z0-9][A-Za-z0-9.-]{0,188}\\.)?[A-Za-z][A-Za-z0-9-]{0,62}");

    private static final Pattern IP_AND_PORT = Pattern.compile("(\\[.*]|[^:]*):([0-9]{1,5})");
    private static final Pattern IP = Pattern.compile(".*:.*|((0|[1-9][0-9]{0,2})\\.){3}(0|[1-9][0-9]{0,2})");

    private NodeTable() {}

    static NodeConfig read(Table in, HostNames names) {
        in.allow(KEYS);
        List<Role> roles = in.texts("roles").stream()
                .map(role -> in.choice("roles", role, Role.class))
                .distinct()
                .toList();
        if (roles.isEmpty()) {
            throw in.bad("roles", "must name at least one of " + words(Role.values()));
        }
        if (roles.contains(Role.RECORDER) && roles.size() > 1) {
            throw in.bad("roles", "cannot have recorder beside another role. Give the recorder a node of its own");
        }
        onlyFor(in, roles, List.of("cell"), Role.VOICE, Role.BRIDGE, Role.DIRECTORY, Role.RECORDER);
        onlyFor(in, roles, List.of("lane"), Role.BRIDGE, Role.BROKER);
        onlyFor(in, roles, List.of("spare"), Role.BROKER);
        onlyFor(
                in,
                roles,
                List.of("seats", "frames_per_datagram", "packets_per_second", "send_threads", "xdp_interface"),
                Role.VOICE);
        onlyFor(in, roles, List.of("public_url", "rtp_from", "demo_backend"), Role.VOICE);
        Address address = address(in, names, "address", 0x10000 - NodeConfig.PORTS);
        InetAddress ip = address.toSocketAddress().getAddress();
        Node node = new Node(
                        name(in, "name"),
                        roles,
                        isInCell(roles) ? name(in, "cell") : "",
                        isInLane(roles) ? in.choice("lane", in.text("lane"), Lane.class) : Lane.A,
                        in.flag("spare"),
                        in.text("region", ClusterFile.DEFAULT_REGION),
                        in.text("machine", ip.getHostAddress()),
                        address,
                        roles.contains(Role.VOICE) ? in.whole("seats", ClusterFile.DEFAULT_SEATS, 1, 1_000_000) : 0,
                        0)
                .withOtherAddresses(in.texts("other_addresses").stream()
                        .map(text -> address(in, names, "other_addresses", text, 0xffff, !address.isIpv4()))
                        .toList())
                .withPrivateAddress(privateAddress(in, names, address));
        if (!node.hasSoundPrivateAddress()) {
            throw in.bad("private_address", "must be one host's address, in the same IP family as address");
        }
        if (!node.hasSoundAddresses()) {
            throw in.bad("other_addresses", "takes one address, in the other IP family and with the same port");
        }
        VoiceTuning tuning = new VoiceTuning(
                wholeOrAuto(in, "frames_per_datagram", VoiceTuning.MOST_FRAMES),
                wholeOrAuto(in, "send_threads", 64),
                in.text("xdp_interface", ""),
                wholeOrAuto(in, "packets_per_second", 100_000_000));
        long leastPackets = PacketBudget.leastFor(node.seats());
        if (tuning.packetsPerSecond() != VoiceTuning.AUTO && tuning.packetsPerSecond() < leastPackets) {
            throw in.bad(
                    "packets_per_second",
                    "is too low for %d seats, which need %d. Lower the seats".formatted(node.seats(), leastPackets));
        }
        InetAddress bind = in.has("bind") ? ip(in, "bind", in.text("bind")) : NodeConfig.usualBind(node);
        if (!node.otherAddresses().isEmpty() && !bind.equals(NodeConfig.usualBind(node))) {
            throw in.bad("bind", "must be \"::\", or left out, for a node with other_addresses");
        }
        if (!node.privateAddress().isEmpty()
                && !bind.isAnyLocalAddress()
                && !bind.getHostAddress().equals(node.privateAddress())) {
            throw in.bad("bind", "must be the private_address or a wildcard, or be left out");
        }
        return new NodeConfig(
                node,
                bind,
                hostNames(in),
                tuning,
                EdgeSettings.read(in),
                in.has("metrics_address") ? address(in, names, "metrics_address", 0xffff) : null);
    }

    /** Leaves out what is at its default. */
    static ObjectNode write(NodeConfig config) {
        Node node = config.node();
        ObjectNode out = JsonNodeFactory.instance.objectNode().put("name", node.name());
        node.roles().stream().map(Spelling::of).forEach(out.putArray("roles")::add);
        out.put("address", node.address().toString());
        node.otherAddresses()
                .forEach(other -> out.withArrayProperty("other_addresses").add(other.toString()));
        putUnless(out, "private_address", node.privateAddress(), "");
        putUnless(
                out,
                "bind",
                config.bind().getHostAddress(),
                NodeConfig.usualBind(node).getHostAddress());
        putUnless(out, "metrics_address", Objects.toString(config.metrics(), ""), "");
        config.hostNames().forEach(name -> out.withArrayProperty("host_names").add(name));
        putUnless(out, "cell", isInCell(node.roles()) ? node.cell() : "", "");
        putUnless(out, "lane", isInLane(node.roles()) ? Spelling.of(node.lane()) : "", "");
        putUnless(out, "spare", node.spare(), false);
        putUnless(out, "region", node.region(), ClusterFile.DEFAULT_REGION);
        putUnless(out, "machine", node.machine(), config.advertisedIp().getHostAddress());
        if (node.has(Role.VOICE)) {
            out.put("seats", node.seats());
            putUnless(out, "frames_per_datagram", config.tuning().framesPerDatagram(), VoiceTuning.AUTO);
            putUnless(out, "packets_per_second", config.tuning().packetsPerSecond(), VoiceTuning.AUTO);
            putUnless(out, "send_threads", config.tuning().sendThreads(), VoiceTuning.AUTO);
            putUnless(out, "xdp_interface", config.tuning().xdpInterface(), "");
            config.edge()
                    .rtpFrom()
                    .forEach(network -> out.withArrayProperty("rtp_from").add(network));
            putUnless(out, "public_url", config.edge().publicUrl(), "");
            putUnless(out, "demo_backend", config.edge().demoBackend(), false);
        }
        return out;
    }

    private static void putUnless(ObjectNode out, String key, Object value, Object usual) {
        if (!value.equals(usual)) {
            out.putPOJO(key, value);
        }
    }

    private static boolean isInCell(List<Role> roles) {
        return roles.contains(Role.VOICE)
                || roles.contains(Role.BRIDGE)
                || roles.contains(Role.DIRECTORY)
                || roles.contains(Role.RECORDER);
    }

    private static boolean isInLane(List<Role> roles) {
        return roles.contains(Role.BRIDGE) || roles.contains(Role.BROKER);
    }

    private static void onlyFor(Table in, List<Role> roles, List<String> keys, Role... users) {
        for (String key : keys) {
            if (in.has(key) && Arrays.stream(users).noneMatch(roles::contains)) {
                throw in.bad(key, "is only for nodes with one of the roles " + words(users));
            }
        }
    }

    private static String name(Table in, String key) {
        String name = in.text(key);
        if (!NAME.matcher(name).matches()) {
            throw in.bad(key, "must be 1 to 40 ASCII letters, digits, '.', '_' or '-', not \"" + name + "\"");
        }
        return name;
    }

    private static List<String> hostNames(Table in) {
        for (String name : in.texts("host_names")) {
            if (!HOST_NAME.matcher(name).matches()) {
                throw in.bad("host_names", "must be DNS names, not \"" + name + "\"");
            }
        }
        Stream<String> ofAddress =
                Stream.of(in.text("address").replaceFirst(":[0-9]+$", "")).filter(ADDRESS_NAME.asMatchPredicate());
        return Stream.concat(in.texts("host_names").stream(), ofAddress)
                .distinct()
                .toList();
    }

    private static Address address(Table in, HostNames names, String key, int highestPort) {
        return address(in, names, key, in.text(key), highestPort, true);
    }

    private static Address address(
            Table in, HostNames names, String key, String text, int highestPort, boolean prefersIpv4) {
        Matcher parts = IP_AND_PORT.matcher(text);
        int port = parts.matches() ? Integer.parseInt(parts.group(2)) : 0;
        if (port < 1 || port > highestPort) {
            throw in.bad(
                    key,
                    "must be IP:PORT, [IPV6]:PORT or NAME:PORT with a port from 1 to " + highestPort + ", not \"" + text
                            + "\"");
        }
        String host = parts.group(1);
        InetAddress ip =
                ADDRESS_NAME.matcher(host).matches() ? lookUp(in, key, host, names, prefersIpv4) : ip(in, key, host);
        if (ip.isAnyLocalAddress()) {
            throw in.bad(key, "is what others send to, so it cannot be " + parts.group(1) + "; bind can");
        }
        return Address.of(new InetSocketAddress(ip, port));
    }

    private static String privateAddress(Table in, HostNames names, Address address) {
        String key = "private_address";
        if (!in.has(key)) {
            return "";
        }
        String host = in.text(key);
        if (IP_AND_PORT.matcher(host).matches()) {
            throw in.bad(key, "takes no port, since it has those of address");
        }
        return (ADDRESS_NAME.matcher(host).matches()
                        ? lookUp(in, key, host, names, address.isIpv4())
                        : ip(in, key, host))
                .getHostAddress();
    }

    private static InetAddress lookUp(Table in, String key, String name, HostNames names, boolean prefersIpv4) {
        List<InetAddress> ips = names.addressesOf(name);
        if (ips.isEmpty()) {
            throw in.bad(key, "has the name \"" + name + "\", which does not resolve");
        } else if (ips.stream().map(Object::getClass).distinct().count() < ips.size()) {
            throw in.bad(
                    key,
                    "needs a name for this node's host alone, and \"" + name
                            + "\" has several addresses of one IP family");
        }
        return prefersIpv4 ? ips.getFirst() : ips.getLast();
    }

    /** Refuses the short and octal forms of IPv4, which different programs read differently. */
    private static InetAddress ip(Table in, String key, String text) {
        try {
            return InetAddress.ofLiteral(IP.matcher(text).matches() ? text : "");
        } catch (IllegalArgumentException e) {
            throw in.bad(
                    key,
                    "needs an IP address" + (key.equals("bind") ? "" : " or a DNS name") + ", not \"" + text + "\"");
        }
    }

    private static int wholeOrAuto(Table in, String key, int max) {
        if (in.get(key).isTextual() && !in.text(key).equals("auto")) {
            throw in.bad(key, "must be \"auto\" or a whole number from 1 to " + max + ", not " + in.get(key));
        }
        return in.get(key).isTextual() ? VoiceTuning.AUTO : in.whole(key, VoiceTuning.AUTO, 1, max);
    }

    private static List<String> words(Enum<?>[] choices) {
        return Arrays.stream(choices).map(Spelling::of).toList();
    }
}
