package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.sdk.Relay;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** How a network that has only IPv6 reaches IPv4 addresses: by putting them behind a prefix of its own (RFC 6052). */
public final class Nat64 {
    /** It has only these two IPv4 addresses, so any IPv6 address for it was made with the prefix (RFC 7050). */
    public static final String WELL_KNOWN_NAME = "ipv4only.arpa";

    private static final int[] WELL_KNOWN_ADDRESSES = {0xc00000aa, 0xc00000ab};
    private static final int[] PREFIX_BYTES = {12, 8, 7, 6, 5, 4};
    private static final int RESERVED_BYTE = 8;

    private volatile @Nullable Prefix prefix;

    private record Prefix(Address sample, int bytes) {
        Address embed(int ipv4, int port) {
            ByteBuffer whole = ByteBuffer.allocate(16).putLong(sample.high()).putLong(sample.low());
            ByteBuffer made = ByteBuffer.allocate(16).put(whole.array(), 0, bytes);
            for (int shift = 24; shift >= 0; shift -= 8) {
                if (made.position() == RESERVED_BYTE) {
                    made.put((byte) 0);
                }
                made.put((byte) (ipv4 >> shift));
            }
            return new Address(made.getLong(0), made.getLong(8), port);
        }
    }

    static boolean couldReach(Address address) {
        return address.isIpv4() && !address.toSocketAddress().getAddress().isLoopbackAddress();
    }

    /** Asks the network for its prefix, which blocks. */
    void discover(Relay.Resolver resolver) {
        try {
            prefix = prefixIn(resolver.addressesOf(WELL_KNOWN_NAME));
        } catch (UnknownHostException noAnswer) {
            // The name has addresses on every network, so this says nothing of a translator.
        }
    }

    /** Null unless this network has a translator that leads there. Any thread may call it. */
    @Nullable
    Address translate(Address address) {
        Prefix known = prefix;
        return known != null && couldReach(address) ? known.embed((int) address.low(), address.port()) : null;
    }

    private static @Nullable Prefix prefixIn(InetAddress[] answers) {
        for (InetAddress answer : answers) {
            Address sample = Address.of(new InetSocketAddress(answer, 0));
            for (int bytes : PREFIX_BYTES) {
                Prefix guess = new Prefix(sample, bytes);
                for (int wellKnown : WELL_KNOWN_ADDRESSES) {
                    if (!sample.isIpv4() && guess.embed(wellKnown, 0).equals(sample)) {
                        return guess;
                    }
                }
            }
        }
        return null;
    }
}
