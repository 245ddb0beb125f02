package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;

/**
 * One process of the cluster.
 *
 * @param cell empty unless it is a voice server, a bridge or a directory member
 * @param lane matters for a broker or a bridge
 * @param spare whether it is a broker that starts without a slot
 * @param machine names what it would fail together with
 * @param address its advertised address, with the first of its ports
 * @param seats how many listeners it takes as a voice server
 * @param drainByMs the Unix time by which its listeners must have moved, or 0 if it is not draining
 * @param otherAddresses the same ports in the other IP family, for clients alone. There is one at most
 * @param edgeUrl where browsers reach a {@link Joined} server, or empty. The cluster file says that of the others
 * @param privateAddress the IP at which other nodes reach it, with the same ports, or empty if they use its address
 */
public record Node(
        String name,
        List<Role> roles,
        String cell,
        Lane lane,
        boolean spare,
        String region,
        String machine,
        Address address,
        int seats,
        long drainByMs,
        List<Address> otherAddresses,
        String edgeUrl,
        String privateAddress)
        implements Entry {
    /** How many ports a node owns, counting from its first. */
    public static final int PORTS = 8;

    /** How long a voice server that is told to stop gives its listeners to move. Supervisors usually kill after 30 s. */
    public static final long LEAVES_WITHIN_MS = 20_000;

    public Node(
            String name,
            List<Role> roles,
            String cell,
            Lane lane,
            boolean spare,
            String region,
            String machine,
            Address address,
            int seats,
            long drainByMs) {
        this(name, roles, cell, lane, spare, region, machine, address, seats, drainByMs, List.of(), "", "");
    }

    public Node withDrain(long byMs) {
        return new Node(
                name,
                roles,
                cell,
                lane,
                spare,
                region,
                machine,
                address,
                seats,
                byMs,
                otherAddresses,
                edgeUrl,
                privateAddress);
    }

    public Node withOtherAddresses(List<Address> others) {
        return new Node(
                name,
                roles,
                cell,
                lane,
                spare,
                region,
                machine,
                address,
                seats,
                drainByMs,
                others,
                edgeUrl,
                privateAddress);
    }

    public Node withEdgeUrl(String url) {
        return new Node(
                name,
                roles,
                cell,
                lane,
                spare,
                region,
                machine,
                address,
                seats,
                drainByMs,
                otherAddresses,
                url,
                privateAddress);
    }

    public Node withPrivateAddress(String ip) {
        return new Node(
                name,
                roles,
                cell,
                lane,
                spare,
                region,
                machine,
                address,
                seats,
                drainByMs,
                otherAddresses,
                edgeUrl,
                ip);
    }

    public Node withPlace(String newRegion, String newMachine) {
        return new Node(
                name,
                roles,
                cell,
                lane,
                spare,
                newRegion,
                newMachine,
                address,
                seats,
                drainByMs,
                otherAddresses,
                edgeUrl,
                privateAddress);
    }

    /** Those that clients use. */
    public List<Address> allAddresses() {
        return Stream.concat(Stream.of(address), otherAddresses.stream()).toList();
    }

    /** Whether it has one address in each family at most, all with the same ports. */
    public boolean hasSoundAddresses() {
        return otherAddresses.size() <= 1
                && otherAddresses.stream()
                        .allMatch(other -> other.isIpv4() != address.isIpv4()
                                && other.port() == address.port()
                                && !other.isWildcard());
    }

    /** Whether its private address is empty, or an IP that can be sent to, in the family of its address. */
    public boolean hasSoundPrivateAddress() {
        try {
            return privateAddress.isEmpty()
                    || (peerAddress().isIpv4() == address.isIpv4()
                            && !peerAddress().isWildcard());
        } catch (IllegalArgumentException notAnIp) {
            return false;
        }
    }

    /** Where other nodes reach its first port. */
    public Address peerAddress() {
        return privateAddress.isEmpty()
                ? address
                : Address.of(new InetSocketAddress(InetAddress.ofLiteral(privateAddress), address.port()));
    }

    public Address peerAddressOf(Role role) {
        return peerAddress().withPort(address.port() + role.tag());
    }

    /** Where to send a client: in the family by which it came, if this node has that. */
    public Address addressFor(Address client, Role role) {
        boolean takesOther = client.isIpv4() != address.isIpv4() && !otherAddresses.isEmpty();
        return (takesOther ? otherAddresses.getFirst() : address).withPort(address.port() + role.tag());
    }

    public boolean has(Role role) {
        return roles.contains(role);
    }

    public Address addressOf(Role role) {
        return address.withPort(address.port() + role.tag());
    }

    void write(Writer out) {
        out.text(name).list(roles, Writer::choice).text(cell).choice(lane).bool(spare);
        out.text(region).text(machine).address(address).varint(seats).varint(drainByMs);
    }

    static Node read(Reader in) {
        return new Node(
                in.text(),
                in.list(each -> each.choice(Role.values())),
                in.text(),
                in.choice(Lane.values()),
                in.bool(),
                in.text(),
                in.text(),
                in.address(),
                in.count(),
                in.varint());
    }
}
