package com.stagecast.relay.host.send;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Copies;
import com.stagecast.relay.protocol.wire.Datagram;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Wraps a datagram in UDP, IPv4 or IPv6, and Ethernet headers, with their checksums. The datagram is copied and summed
 * once, and the headers for any number of addresses are then written in front of it in turn.
 */
final class EthernetFrame {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int ETHERNET_BYTES = 14;
    private static final int IPV4_BYTES = 20;
    private static final int IPV6_BYTES = 40;
    private static final int UDP_BYTES = 8;
    private static final int UDP_AT = ETHERNET_BYTES + IPV6_BYTES;
    private static final int PAYLOAD_AT = UDP_AT + UDP_BYTES;
    private static final int SHARED_AT = PAYLOAD_AT + Copies.OWN_BYTES;
    private static final long ETHERTYPE_IPV4 = 0x0800;
    private static final long ETHERTYPE_IPV6 = 0x86dd;
    private static final long DONT_FRAGMENT = 0x4000;
    private static final long HOP_LIMIT = 64;
    private static final long UDP = 17;
    private static final long LOW_HALF = 0xffffffffL;

    private final byte[] bytes = new byte[SHARED_AT + Datagram.MAX_BYTES];
    private final long ownEthernetAddress;
    private int length;
    private long sharedSum;

    EthernetFrame(byte[] ownEthernetAddress) {
        this.ownEthernetAddress = (long) LONGS.get(Arrays.copyOf(ownEthernetAddress, Long.BYTES), 0) >>> 16;
    }

    byte[] bytes() {
        return bytes;
    }

    int end() {
        return PAYLOAD_AT + length;
    }

    void setDatagram(byte[] datagram, int offset, int newLength) {
        length = newLength;
        System.arraycopy(datagram, offset, bytes, PAYLOAD_AT, length);
        Arrays.fill(bytes, end(), end() + Copies.OWN_BYTES, (byte) 0); // the sums read whole words
        sharedSum = sum(SHARED_AT, end());
    }

    /** Makes it another of the same {@link Copies}. */
    void setOwnBytes(byte[] copy) {
        System.arraycopy(copy, 0, bytes, PAYLOAD_AT, Math.min(length, Copies.OWN_BYTES));
    }

    /** Writes the headers for an address of the hop's family, and returns where the frame starts. */
    int address(NextHops.Hop hop, int sourcePort, long toHigh, long toLow, int toPort) {
        Address from = hop.source();
        boolean ipv4 = from.isIpv4();
        long udpLength = (long) UDP_BYTES + length;
        int start = UDP_AT - (ipv4 ? IPV4_BYTES : IPV6_BYTES) - ETHERNET_BYTES;
        put(start, hop.ethernetAddress() << 16);
        put(start + 6, ownEthernetAddress << 16 | (ipv4 ? ETHERTYPE_IPV4 : ETHERTYPE_IPV6));
        long addressSum = ipv4 ? writeIpv4(from, toLow, udpLength) : writeIpv6(from, toHigh, toLow, udpLength);
        long udp = (long) sourcePort << 48 | (long) toPort << 32 | udpLength << 16;
        long checksum = complement(addressSum + UDP + udpLength + halves(udp) + sum(PAYLOAD_AT, SHARED_AT) + sharedSum);
        put(UDP_AT, udp | (checksum == 0 ? 0xffff : checksum)); // 0 would mean that there is none
        return start;
    }

    /** Returns the sum of the two addresses. */
    private long writeIpv4(Address from, long to, long udpLength) {
        long first = 0x4500L << 48 | (IPV4_BYTES + udpLength) << 32 | DONT_FRAGMENT;
        long second = HOP_LIMIT << 24 | UDP << 16;
        long addresses = from.low() << 32 | (to & LOW_HALF);
        put(UDP_AT - IPV4_BYTES, first);
        put(UDP_AT - IPV4_BYTES + 8, (second | complement(halves(first) + second + halves(addresses))) << 32);
        put(UDP_AT - 8, addresses);
        return halves(addresses);
    }

    /** Returns the sum of the two addresses. */
    private long writeIpv6(Address from, long toHigh, long toLow, long udpLength) {
        put(UDP_AT - IPV6_BYTES, 6L << 60 | udpLength << 16 | UDP << 8 | HOP_LIMIT);
        put(UDP_AT - 32, from.high());
        put(UDP_AT - 24, from.low());
        put(UDP_AT - 16, toHigh);
        put(UDP_AT - 8, toLow);
        return sum(UDP_AT - 32, UDP_AT);
    }

    private void put(int at, long word) {
        LONGS.set(bytes, at, word);
    }

    /** RFC 1071's sum, eight bytes at a time. */
    private long sum(int start, int end) {
        long sum = 0;
        for (int at = start; at < end; at += Long.BYTES) {
            sum += halves((long) LONGS.get(bytes, at));
        }
        return sum;
    }

    private static long halves(long word) {
        return (word >>> 32) + (word & LOW_HALF);
    }

    /** For a sum that is not 0. */
    private static long complement(long sum) {
        return 0xfffe - (sum - 1) % 0xffff;
    }
}
