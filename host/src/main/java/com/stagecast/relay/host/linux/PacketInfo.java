package com.stagecast.relay.host.linux;

import com.stagecast.relay.protocol.env.Address;
import java.nio.ByteBuffer;

/**
 * The control message that names a datagram's local address, on its way in or out.
 *
 * <pre>
 * IP_PKTINFO    | length 8 | level 4 | type 4 | interface 4 | local address 4 | destination 4 |
 * IPV6_PKTINFO  | length 8 | level 4 | type 4 | local address 16 | interface 4 |
 * </pre>
 */
final class PacketInfo {
    /** The longer one, with the padding that the kernel wants room for. */
    static final int MAX_BYTES = 40;

    private static final int IPV4_BYTES = 28;
    private static final int IPV6_BYTES = 36;
    private static final int LEVEL = 8;
    private static final int TYPE = 12;
    private static final int DATA = 16;
    private static final int IPPROTO_IP = 0;
    private static final int IPPROTO_IPV6 = 41;
    private static final int IP_PKTINFO = 8;
    private static final int IPV6_RECVPKTINFO = 49;
    private static final int IPV6_PKTINFO = 50;

    private PacketInfo() {}

    /** Has one come with every datagram. An IPv6 socket gives IPv4 addresses mapped. */
    static void request(Socket socket) {
        socket.set(socket.isIpv4() ? IPPROTO_IP : IPPROTO_IPV6, socket.isIpv4() ? IP_PKTINFO : IPV6_RECVPKTINFO, 1);
    }

    /** Returns {@code usual} if it is that address, which saves making one. */
    static Address read(ByteBuffer memory, int at, Address usual) {
        boolean ipv4 = memory.getInt(at + LEVEL) == IPPROTO_IP;
        long high = ipv4 ? 0 : Long.reverseBytes(memory.getLong(at + DATA));
        long low = ipv4
                ? Address.IPV4_PREFIX | Integer.toUnsignedLong(readIpv4(memory, at))
                : Long.reverseBytes(memory.getLong(at + DATA + 8));
        return usual.high() == high && usual.low() == low ? usual : new Address(high, low, 0);
    }

    static int readIpv4(ByteBuffer memory, int at) {
        return Integer.reverseBytes(memory.getInt(at + DATA + 4));
    }

    /** Returns the length without padding, since the kernel allocates for more than 36 bytes. */
    static int write(ByteBuffer memory, int at, Address local) {
        if (local.isIpv4()) {
            return writeIpv4(memory, at, (int) local.low());
        }
        memory.putLong(at, IPV6_BYTES).putInt(at + LEVEL, IPPROTO_IPV6).putInt(at + TYPE, IPV6_PKTINFO);
        memory.putLong(at + DATA, Long.reverseBytes(local.high()));
        memory.putLong(at + DATA + 8, Long.reverseBytes(local.low())).putInt(at + DATA + 16, 0);
        return IPV6_BYTES;
    }

    static int writeIpv4(ByteBuffer memory, int at, int localIp) {
        memory.putLong(at, IPV4_BYTES).putInt(at + LEVEL, IPPROTO_IP).putInt(at + TYPE, IP_PKTINFO);
        memory.putInt(at + DATA, 0).putInt(at + DATA + 4, Integer.reverseBytes(localIp));
        return IPV4_BYTES;
    }
}
