package com.stagecast.relay.host.linux;

import com.stagecast.relay.protocol.env.Address;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Asks the kernel how it would reach an address, as {@code ip route get} and {@code ip neigh get} do. Ports are 0. */
public final class Netlink implements AutoCloseable {
    /** No Ethernet address, since those have 48 bits. */
    public static final long UNRESOLVED = -1;

    private static final int AF_NETLINK = 16;
    private static final int SOCK_RAW = 3;
    private static final short NLM_F_REQUEST = 1;
    private static final short NLMSG_ERROR = 2;
    private static final short RTM_GETLINK = 18;
    private static final short RTM_GETROUTE = 26;
    private static final short RTM_GETNEIGH = 30;
    private static final int RTN_UNICAST = 1;
    private static final int DESTINATION = 1;
    private static final int RTA_SRC = 2;
    private static final int RTA_OIF = 4;
    private static final int RTA_GATEWAY = 5;
    private static final int RTA_PREFSRC = 7;
    private static final int RTA_VIA = 18;
    private static final int RTA_ENCAP = 22;
    private static final int NDA_LLADDR = 2;
    private static final int IFLA_NUM_TX_QUEUES = 31;

    /** After the {@code nlmsghdr} comes an {@code rtmsg} or an {@code ndmsg}, which are equally long. */
    private static final int BODY = 16;

    private static final int ATTRIBUTES = BODY + 12;

    /** An {@code ifinfomsg} is longer. */
    private static final int LINK_ATTRIBUTES = BODY + 16;

    /** The first hop towards an address, and the address to send from. */
    public record Route(int interfaceIndex, Address nextHop, Address source) {}

    private final Memory memory = Memory.allocate(4096);
    private final ByteBuffer bytes = memory.bytes();
    private final Socket socket;
    private int length;

    public Netlink() throws IOException {
        socket = Socket.open(AF_NETLINK, SOCK_RAW, "a netlink socket");
    }

    /** Null unless it is a plain route to another host. Without {@code from}, the kernel chooses the source. */
    public @Nullable Route route(Address to, @Nullable Address from) {
        boolean ipv4 = to.isIpv4();
        if (from != null && from.isIpv4() != ipv4) {
            return null;
        }
        byte prefixBits = (byte) (ipv4 ? 32 : 128);
        begin(RTM_GETROUTE, to);
        bytes.put(BODY + 1, prefixBits);
        if (from != null) {
            bytes.put(BODY + 2, prefixBits);
            append(RTA_SRC, from);
        }
        if (!exchange() || bytes.get(BODY + 7) != RTN_UNICAST || find(RTA_VIA) > 0 || find(RTA_ENCAP) > 0) {
            return null;
        }
        int device = find(RTA_OIF);
        int gateway = find(RTA_GATEWAY);
        int preferred = find(RTA_PREFSRC);
        Address source = from == null && preferred > 0 ? readIp(preferred, ipv4) : from;
        return device < 0 || source == null
                ? null
                : new Route(bytes.getInt(device), gateway > 0 ? readIp(gateway, ipv4) : to.withPort(0), source);
    }

    /** A neighbour's Ethernet address in the low 48 bits, or {@link #UNRESOLVED}. */
    public long neighbour(int interfaceIndex, Address ip) {
        begin(RTM_GETNEIGH, ip);
        bytes.putInt(BODY + 4, interfaceIndex);
        int found = exchange() ? find(NDA_LLADDR) : -1;
        return found < 0 ? UNRESOLVED : Long.reverseBytes(bytes.getLong(found)) >>> 16;
    }

    /** The queues that the driver has made room for, of which some may be switched off. */
    public int sendQueues(int interfaceIndex) throws IOException {
        begin(RTM_GETLINK);
        bytes.putInt(BODY + 4, interfaceIndex).putInt(BODY + 12, 0);
        length = LINK_ATTRIBUTES;
        int found = exchange() ? find(IFLA_NUM_TX_QUEUES, LINK_ATTRIBUTES) : -1;
        if (found < 0) {
            throw new IOException("the kernel does not say how many queues the network interface has");
        }
        return bytes.getInt(found);
    }

    @Override
    public void close() {
        socket.close();
    }

    private void begin(short type) {
        bytes.putShort(4, type)
                .putShort(6, NLM_F_REQUEST)
                .putLong(8, 0)
                .putLong(BODY, 0)
                .putInt(BODY + 8, 0);
    }

    private void begin(short type, Address destination) {
        begin(type);
        bytes.put(BODY, (byte) (destination.isIpv4() ? SockAddr.INET : SockAddr.INET6));
        length = ATTRIBUTES;
        append(DESTINATION, destination);
    }

    private void append(int type, Address ip) {
        int size = ip.isIpv4() ? 8 : 20;
        bytes.putShort(length, (short) size).putShort(length + 2, (short) type);
        if (ip.isIpv4()) {
            bytes.putInt(length + 4, Integer.reverseBytes((int) ip.low()));
        } else {
            bytes.putLong(length + 4, Long.reverseBytes(ip.high())).putLong(length + 12, Long.reverseBytes(ip.low()));
        }
        length += size;
    }

    /** The kernel has queued its answer by the time that the send returns. */
    private boolean exchange() {
        bytes.putInt(0, length);
        Syscall.SENDTO.call(socket.fd(), memory.address(), length);
        length = (int)
                Syscall.RECVFROM.call(socket.fd(), memory.address(), bytes.capacity(), Syscall.MSG_DONTWAIT, 0, 0);
        return length >= ATTRIBUTES && bytes.getShort(4) != NLMSG_ERROR;
    }

    /** Where an attribute's value is in the answer, or -1. */
    private int find(int type) {
        return find(type, ATTRIBUTES);
    }

    private int find(int type, int first) {
        for (int at = first; at + 4 <= length; at += Math.max(4, (bytes.getShort(at) + 3) & ~3)) {
            if (bytes.getShort(at + 2) == type) {
                return at + 4;
            }
        }
        return -1;
    }

    private Address readIp(int at, boolean ipv4) {
        return ipv4
                ? Address.ipv4(Integer.reverseBytes(bytes.getInt(at)), 0)
                : new Address(Long.reverseBytes(bytes.getLong(at)), Long.reverseBytes(bytes.getLong(at + 8)), 0);
    }
}
