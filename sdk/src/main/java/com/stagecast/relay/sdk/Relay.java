package com.stagecast.relay.sdk;

import com.stagecast.relay.protocol.door.RelayUrl;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.Trust;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A cluster as its clients know it: where to ask the way, and whom to trust. Any number of clients may share one.
 *
 * @param gateways the URL of each door's HTTP server, which carries the protocol where UDP is blocked
 */
public record Relay(List<Address> doors, Trust trust, Map<Address, String> gateways) {
    /** A cluster that is reached by UDP alone. */
    public Relay(List<Address> doors, Trust trust) {
        this(doors, trust, Collections.emptyMap());
    }

    /** Looks up every address of every door in a relay URL. One door that resolves is enough. */
    public static Relay resolve(String url) throws UnknownHostException {
        RelayUrl parsed = RelayUrl.parse(url);
        Map<Address, String> doors = new LinkedHashMap<>();
        @Nullable UnknownHostException failure = null;
        for (InetSocketAddress door : parsed.doors()) {
            try {
                for (InetAddress ip : InetAddress.getAllByName(door.getHostString())) {
                    // A node that binds a loopback address serves plain HTTP.
                    String scheme = ip.isLoopbackAddress() ? "http://" : "https://";
                    doors.put(Address.of(new InetSocketAddress(ip, door.getPort())), scheme + RelayUrl.format(door));
                }
            } catch (UnknownHostException e) {
                failure = e;
            }
        }
        if (failure != null && doors.isEmpty()) {
            throw failure;
        }
        return new Relay(List.copyOf(doors.keySet()), new Trust(parsed.clusterKey()), doors);
    }
}
