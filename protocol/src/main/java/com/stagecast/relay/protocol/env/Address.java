package com.stagecast.relay.protocol.env;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A UDP address: the two halves of an IPv6 address, with IPv4 mapped into it, and a port.
 *
 * @param via for the sender of a datagram, which of this host's addresses it called, if the socket has several. What is
 *     sent to it leaves from there, since a NAT or a connected socket drops anything else. Equality ignores it
 */
public record Address(
        long high, long low, int port, @Nullable Address via) {
    /** What {@code low} has above an IPv4 address. */
    public static final long IPV4_PREFIX = 0xffffL << 32;

    public Address(long high, long low, int port) {
        this(high, low, port, null);
    }

    public static Address ipv4(int ip, int port) {
        return new Address(0, IPV4_PREFIX | Integer.toUnsignedLong(ip), port);
    }

    public static Address of(InetSocketAddress resolved) {
        ByteBuffer ip = ByteBuffer.wrap(resolved.getAddress().getAddress());
        return ip.remaining() == 4
                ? ipv4(ip.getInt(), resolved.getPort())
                : new Address(ip.getLong(), ip.getLong(), resolved.getPort());
    }

    public boolean isIpv4() {
        return high == 0 && (low >>> 32) == 0xffff;
    }

    /** Whether it is 0.0.0.0 or ::, which stand for all of a host's addresses. */
    public boolean isWildcard() {
        return high == 0 && (low == 0 || low == IPV4_PREFIX);
    }

    public Address withPort(int newPort) {
        return new Address(high, low, newPort);
    }

    /** What all the addresses of one host have in common. An IPv6 host is given a whole /64, and may use any of it. */
    public Address host() {
        return new Address(high, isIpv4() ? low : 0, 0);
    }

    public InetSocketAddress toSocketAddress() {
        byte[] ip = ByteBuffer.allocate(16).putLong(high).putLong(low).array();
        try {
            return new InetSocketAddress(InetAddress.getByAddress(ip), port);
        } catch (UnknownHostException e) {
            throw new AssertionError("16 bytes are always an address", e);
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Address that && high == that.high && low == that.low && port == that.port;
    }

    @Override
    public int hashCode() {
        return 31 * (31 * Long.hashCode(high) + Long.hashCode(low)) + port;
    }

    @Override
    public String toString() {
        InetAddress ip = toSocketAddress().getAddress();
        return (ip instanceof Inet6Address ? "[" + ip.getHostAddress() + "]" : ip.getHostAddress()) + ":" + port;
    }
}
