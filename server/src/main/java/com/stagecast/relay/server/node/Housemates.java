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
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The nodes that share this one's public IP, and so sit behind the same NAT. */
final class Housemates {
    private static final Logger LOG = LoggerFactory.getLogger(Housemates.class);

    private Housemates() {}

    /** Has this process reach them where they bind, if the NAT does not turn its traffic round. Call it before any port is bound. */
    static void reachDirectlyIfNeeded(NodeConfig self, ClusterFile file) throws IOException {
        Role role = self.node().roles().getFirst();
        InetAddress ip = self.advertisedIp();
        if (ip.equals(self.bind())
                || ip.isLoopbackAddress()
                || NetworkInterface.getByInetAddress(ip) != null
                || !Hairpin.isMissing(self.bindOf(role), self.node().addressOf(role))) {
            return;
        }
        LOG.info(
                "{} is unreachable from this host itself, so the nodes at that address are reached where they bind",
                ip.getHostAddress());
        InetAddress loopback = InetAddress.ofLiteral(self.node().address().isIpv4() ? "127.0.0.1" : "::1");
        Address own = Address.of(new InetSocketAddress(self.bind().isAnyLocalAddress() ? loopback : self.bind(), 0));
        Map<Integer, Address> byPort = new HashMap<>();
        for (NodeConfig other : file.nodes()) {
            if (other.advertisedIp().equals(ip) && !other.bind().isAnyLocalAddress()) {
                other.node()
                        .roles()
                        .forEach(each -> byPort.put(other.bindOf(each).port(), other.bindOf(each)));
            }
        }
        Hairpin.emulate(self.node().address(), port -> byPort.getOrDefault(port, own.withPort(port)));
    }
}
