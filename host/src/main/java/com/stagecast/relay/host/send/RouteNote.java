package com.stagecast.relay.host.send;

import com.stagecast.relay.protocol.env.Address;

/**
 * All that it takes to address a frame to an IPv4 listener, in one number that lies beside its neighbours' in memory.
 *
 * <pre>hop's number (8 bits) | period (8) | port (16) | the address's low half (32)</pre>
 */
final class RouteNote {
    static final int MOST_HOPS = 255;

    private RouteNote() {}

    static long of(Address to, int hop, long nowNs) {
        long ip = ipv4(to.low());
        return (long) hop << 56 | period(ip, nowNs) << 48 | (long) to.port() << 32 | ip;
    }

    static boolean isFresh(long note, long nowNs) {
        return hop(note) != 0 && (note >>> 48 & 0xff) == period(ipv4(note), nowNs);
    }

    static int hop(long note) {
        return (int) (note >>> 56);
    }

    static int port(long note) {
        return (int) (note >>> 32) & 0xffff;
    }

    static long ipv4(long note) {
        return note & 0xffffffffL;
    }

    /** A period lasts 4.3 s. It ends at another moment for each address, so that no round of sending renews them all. */
    private static long period(long ip, long nowNs) {
        return ((nowNs + ((ip * 0x9E3779B97F4A7C15L) >>> 32)) >>> 32) & 0xff;
    }
}
