package com.stagecast.relay.host;

import com.stagecast.relay.protocol.env.Address;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Naming a datagram's source makes it 3% dearer to send (journal/decisions/reply-address.md). A container or a machine with one
 * IPv4 address is spared that, since the kernel has no other to choose.
 */
final class DefaultSource {
    private DefaultSource() {}

    /** The host's only IPv4 address outside loopback, or null if it has several or none. */
    static @Nullable Address find() throws SocketException {
        List<Address> all = NetworkInterface.networkInterfaces()
                .flatMap(NetworkInterface::inetAddresses)
                .filter(ip -> ip instanceof Inet4Address && !ip.isLoopbackAddress())
                .map(ip -> Address.of(new InetSocketAddress(ip, 0)))
                .toList();
        return all.size() == 1 ? all.getFirst() : null;
    }
}
