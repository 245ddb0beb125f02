package com.stagecast.relay.server.node;

import com.stagecast.relay.host.Hairpin;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes that share this one's public IP, and so sit behind the same NAT.
 *
 * @param own the host's own address
 * @param bound the ports that are bound to an address of their own
 */
record Housemates(Address publicIp, Address own, List<Address> bound) {
    private static final Logger LOG = LoggerFactory.getLogger(Housemates.class);

    /** Empty unless the NAT fails to turn this host's traffic round. Call it before any port is bound. */
    static Optional<Housemates> ifUnreachable(NodeConfig self, ClusterFile file) throws IOException {
        Role role = self.node().roles().getFirst();
        InetAddress ip = self.advertisedIp();
        if (ip.equals(self.bind())
                || ip.isLoopbackAddress()
                || NetworkInterface.getByInetAddress(ip) != null
                || !Hairpin.isMissing(self.bindOf(role), self.node().addressOf(role))) {
            return Optional.empty();
        }
        LOG.info(
                "{} is unreachable from this host itself, so the nodes at that address are reached where they bind",
                ip.getHostAddress());
        InetAddress loopback = InetAddress.ofLiteral(self.node().address().isIpv4() ? "127.0.0.1" : "::1");
        Address own = Address.of(new InetSocketAddress(self.bind().isAnyLocalAddress() ? loopback : self.bind(), 0));
        List<Address> bound = new ArrayList<>();
        for (NodeConfig other : file.nodes()) {
            if (other.advertisedIp().equals(ip) && !other.bind().isAnyLocalAddress()) {
                other.node().roles().forEach(each -> bound.add(other.bindOf(each)));
            }
        }
        return Optional.of(new Housemates(self.node().address(), own, bound));
    }

    /** Has this process reach them where they bind. */
    void reachDirectly() {
        Map<Integer, Address> byPort = new HashMap<>();
        bound.forEach(address -> byPort.put(address.port(), address));
        Hairpin.emulate(publicIp, port -> byPort.getOrDefault(port, own.withPort(port)));
    }
}
