package com.stagecast.relay.host.send;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Datagram;
import java.nio.ByteBuffer;

/** Wraps a datagram in UDP, IPv4 or IPv6, and Ethernet headers, with their checksums. */
final class EthernetFrame {
    private static final int IP = 14;
    private static final int IPV4_BYTES = 20;
    private static final int IPV6_BYTES = 40;
    private static final int UDP_BYTES = 8;
    private static final short ETHERTYPE_IPV4 = 0x0800;
    private static final short ETHERTYPE_IPV6 = (short) 0x86dd;
    private static final int DONT_FRAGMENT = 0x4000;
    private static final int HOP_LIMIT = 64;
    private static final int UDP = 17;

    private final byte[] bytes = new byte[IP + IPV6_BYTES + UDP_BYTES + Datagram.MAX_BYTES + Long.BYTES];
    private final ByteBuffer out = ByteBuffer.wrap(bytes);

    EthernetFrame(byte[] ownEthernetAddress) {
        out.put(6, ownEthernetAddress);
    }

    byte[] bytes() {
        return bytes;
    }

    /** Returns the frame's length. */
    int wrap(long nextHop, Address from, int sourcePort, Address to, byte[] datagram, int offset, int length) {
        out.putShort(0, (short) (nextHop >>> 32)).putInt(2, (int) nextHop);
        int udpLength = UDP_BYTES + length;
        int udp = to.isIpv4() ? writeIpv4(from, to, udpLength) : writeIpv6(from, to, udpLength);
        out.putInt(udp, sourcePort << 16 | to.port()).putInt(udp + 4, udpLength << 16);
        System.arraycopy(datagram, offset, bytes, udp + UDP_BYTES, length);
        int end = udp + udpLength;
        out.putLong(end, 0);
        // In both versions the two addresses come just before the UDP header.
        int addresses = udp - (to.isIpv4() ? 8 : 32);
        short checksum = complement(sum(addresses, end) + UDP + udpLength);
        out.putShort(udp + 6, checksum == 0 ? (short) 0xffff : checksum); // 0 would mean that there is none
        return end;
    }

    private int writeIpv4(Address from, Address to, int udpLength) {
        out.putShort(IP - 2, ETHERTYPE_IPV4);
        out.putInt(IP, 0x4500 << 16 | (IPV4_BYTES + udpLength)).putInt(IP + 4, DONT_FRAGMENT);
        out.putInt(IP + 8, HOP_LIMIT << 24 | UDP << 16);
        out.putInt(IP + 12, (int) from.low()).putInt(IP + 16, (int) to.low()).putInt(IP + IPV4_BYTES, 0);
        out.putShort(IP + 10, complement(sum(IP, IP + IPV4_BYTES)));
        return IP + IPV4_BYTES;
    }

    private int writeIpv6(Address from, Address to, int udpLength) {
        out.putShort(IP - 2, ETHERTYPE_IPV6);
        out.putInt(IP, 6 << 28).putInt(IP + 4, udpLength << 16 | UDP << 8 | HOP_LIMIT);
        out.putLong(IP + 8, from.high()).putLong(IP + 16, from.low());
        out.putLong(IP + 24, to.high()).putLong(IP + 32, to.low());
        return IP + IPV6_BYTES;
    }

    /** RFC 1071's sum, eight bytes at a time. What follows {@code end}, up to a multiple of eight, must be zero. */
    private long sum(int start, int end) {
        long sum = 0;
        for (int at = start; at < end; at += Long.BYTES) {
            long word = out.getLong(at);
            sum += (word >>> 32) + (word & 0xffffffffL);
        }
        return sum;
    }

    private static short complement(long sum) {
        long folded = sum;
        while (folded > 0xffff) {
            folded = (folded & 0xffff) + (folded >>> 16);
        }
        return (short) ~folded;
    }
}
