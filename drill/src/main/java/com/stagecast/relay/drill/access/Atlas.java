package com.stagecast.relay.drill.access;

import com.stagecast.relay.protocol.env.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The hosts of an access network. Each has a block of 127.0.0.0/8 for its clients, so that a server on any host reaches
 * them through its own host's loopback interface, and an address tells where its client is played.
 */
public final class Atlas {
    private static final int FIRST_IP = 0x7f010000;
    private static final int IPS = 0xfe0000;

    private final List<Address> trunkEnds;
    private final Map<Address, Integer> hostsByIp = new HashMap<>();
    private final int blockSize;

    /** Takes the address of each host's trunk socket. A host's servers have the same IP address. */
    public Atlas(List<Address> trunkEnds) {
        this.trunkEnds = List.copyOf(trunkEnds);
        blockSize = IPS / trunkEnds.size();
        for (Address end : trunkEnds) {
            if (!end.isIpv4()) {
                throw new IllegalArgumentException("trunks need IPv4, and " + end + " is not");
            }
            hostsByIp.put(end.withPort(0), hostsByIp.size());
        }
    }

    int hosts() {
        return trunkEnds.size();
    }

    Address trunkEnd(int host) {
        return trunkEnds.get(host);
    }

    int blockSize() {
        return blockSize;
    }

    int firstClientIp(int host) {
        return FIRST_IP + host * blockSize;
    }

    /** The host that plays the client with this address, or -1. */
    int hostOfClient(int ip) {
        int host = Integer.divideUnsigned(ip - FIRST_IP, blockSize);
        return host < hosts() ? host : -1;
    }

    /** The host of the server at this address, or -1. */
    int hostOfServer(Address server) {
        return hostsByIp.getOrDefault(server.withPort(0), -1);
    }
}
