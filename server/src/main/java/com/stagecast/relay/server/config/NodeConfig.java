package com.stagecast.relay.server.config;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's entry in the cluster file.
 *
 * @param node what the rest of the cluster knows of it
 * @param bind the address that its sockets listen on
 * @param hostNames DNS names that lead to it, for its TLS certificate and for URLs
 * @param metrics where its metrics and probes listen and are reached, if not beside its other ports
 */
public record NodeConfig(
        Node node,
        InetAddress bind,
        List<String> hostNames,
        VoiceTuning tuning,
        EdgeSettings edge,
        @Nullable Address metrics) {
    /** How many ports a node owns, counting from its first. */
    public static final int PORTS = Node.PORTS;

    /** What a node serves beside its roles' own ports, each at a distance from its first port. */
    public enum Service {
        EDGE(0),
        METRICS(1),
        API(2),
        WEBRTC(5),
        RTP(6),
        CANARY(7);

        private final int offset;

        Service(int offset) {
            this.offset = offset;
        }

        /** Where a node has it, unless its settings put it elsewhere. */
        public Address at(Node node) {
            return node.address().withPort(node.address().port() + offset);
        }
    }

    public NodeConfig(Node node, InetAddress bind, List<String> hostNames, VoiceTuning tuning, EdgeSettings edge) {
        this(node, bind, hostNames, tuning, edge, null);
    }

    /** A node that binds the address that it advertises. */
    public static NodeConfig of(Node node) {
        return new NodeConfig(node, usualBind(node), List.of(), VoiceTuning.DEFAULT, EdgeSettings.DEFAULT);
    }

    /** From the keys of a {@code [[node]]} table. Throws {@link BadFileException}, whose message begins with the key at fault. */
    public static NodeConfig of(Map<String, Object> settings) {
        return Table.of(settings, in -> NodeTable.read(in, new HostNames()));
    }

    /** Its own address, or if it has several, all that its host has. */
    public static InetAddress usualBind(Node node) {
        if (node.otherAddresses().isEmpty() && node.privateAddress().isEmpty()) {
            return node.address().toSocketAddress().getAddress();
        }
        return InetAddress.ofLiteral(node.allAddresses().stream().allMatch(Address::isIpv4) ? "0.0.0.0" : "::");
    }

    public NodeConfig with(VoiceTuning newTuning) {
        return new NodeConfig(node, bind, hostNames, newTuning, edge, metrics);
    }

    public NodeConfig with(EdgeSettings newEdge) {
        return new NodeConfig(node, bind, hostNames, tuning, newEdge, metrics);
    }

    public NodeConfig with(Node newNode) {
        return new NodeConfig(newNode, bind, hostNames, tuning, edge, metrics);
    }

    public NodeConfig withMetricsAt(Address address) {
        return new NodeConfig(node, bind, hostNames, tuning, edge, address);
    }

    public String name() {
        return node.name();
    }

    public InetAddress advertisedIp() {
        return node.address().toSocketAddress().getAddress();
    }

    public List<InetAddress> advertisedIps() {
        return node.allAddresses().stream()
                .map(each -> each.toSocketAddress().getAddress())
                .toList();
    }

    /** Those that its TLS certificate must name. */
    public List<InetAddress> certifiedIps() {
        return Stream.concat(
                        advertisedIps().stream(),
                        Stream.of(node.peerAddress().toSocketAddress().getAddress()))
                .distinct()
                .toList();
    }

    /** For a relay URL: its first DNS name, or else each of its addresses. */
    public List<String> hosts() {
        return hostNames.isEmpty()
                ? advertisedIps().stream().map(InetAddress::getHostAddress).toList()
                : List.of(host());
    }

    /** Its first DNS name, or else its address. */
    public String host() {
        return hostNames.isEmpty() ? advertisedIp().getHostAddress() : hostNames.getFirst();
    }

    public Address bindOf(Role role) {
        return Address.of(new InetSocketAddress(bind, node.addressOf(role).port()));
    }

    public InetSocketAddress bindOf(Service service) {
        Address apart = apart(service);
        return apart != null
                ? apart.toSocketAddress()
                : new InetSocketAddress(bind, addressOf(service).port());
    }

    public Address addressOf(Service service) {
        Address apart = apart(service);
        return apart != null ? apart : service.at(node);
    }

    /** Browsers trust plain HTTP to their own machine, and would warn about the cluster's own certificate. */
    public boolean servesEdgeOverTls() {
        return !bind.isLoopbackAddress();
    }

    /** Where an HTTP service is reached from outside, without a final slash. */
    public String url(Service service) {
        if (service == Service.EDGE && !edge.publicUrl().isEmpty()) {
            return edge.publicUrl();
        }
        boolean tls = service == Service.API || (service == Service.EDGE && servesEdgeOverTls());
        Address address = addressOf(service);
        return (tls ? "https://" : "http://")
                + (hostNames.isEmpty() || apart(service) != null
                        ? address
                        : hostNames.getFirst() + ":" + address.port());
    }

    /** Where a joined server reaches the API. A DNS name comes first, since an operator's own certificate may have no IP. */
    public String apiUrlForPeers() {
        return hostNames.isEmpty()
                ? "https://"
                        + node.peerAddress().withPort(addressOf(Service.API).port())
                : url(Service.API);
    }

    private @Nullable Address apart(Service service) {
        return service == Service.METRICS ? metrics : null;
    }
}
