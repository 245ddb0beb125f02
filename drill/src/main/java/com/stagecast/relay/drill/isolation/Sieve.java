package com.stagecast.relay.drill.isolation;

import com.stagecast.relay.protocol.wire.Datagram;
import java.util.List;

/**
 * Classic BPF programs with which {@code tc} drops Ethernet frames as they arrive. The sender's core runs them, and an
 * nftables rule there took a tenth of a full server's time.
 */
final class Sieve {
    private static final String DROP = "6 0 0 2";
    private static final String PASS = "6 0 0 4294967295";
    private static final int ETHERTYPE = 12;
    private static final int PROTOCOL = 23;
    private static final int DESTINATION = 30;
    private static final int PAYLOAD = 42;

    static final String EVERYTHING = program(List.of(DROP));

    private Sieve() {}

    /** Drops native audio and RTP, but not RTCP, to a range of IPv4 addresses. */
    static String audioTo(int network, int prefixBits) {
        return program(List.of(
                load(2, ETHERTYPE),
                ifEqual(0x0800, 0, 13),
                load(1, PROTOCOL),
                ifEqual(17, 0, 11),
                load(4, DESTINATION),
                and(-1 << (32 - prefixBits)),
                ifEqual(network, 0, 8),
                load(1, PAYLOAD),
                ifEqual(Datagram.AUDIO, 5, 0),
                and(0xc0),
                ifEqual(0x80, 0, 4), // RTP's version
                load(1, PAYLOAD + 1),
                and(0x60),
                ifEqual(0x60, 0, 1), // a dynamic payload type
                DROP,
                PASS));
    }

    private static String load(int bytes, int offset) {
        return (bytes == 4 ? 32 : bytes == 2 ? 40 : 48) + " 0 0 " + offset;
    }

    private static String and(int mask) {
        return "84 0 0 " + Integer.toUnsignedString(mask);
    }

    /** Skips one number of instructions if the value is equal, and another if it is not. */
    private static String ifEqual(int value, int thenSkip, int elseSkip) {
        return "21 " + thenSkip + " " + elseSkip + " " + value;
    }

    private static String program(List<String> instructions) {
        return instructions.size() + "," + String.join(",", instructions);
    }
}
