package com.stagecast.relay.sdk;

import com.stagecast.relay.protocol.door.RelayUrl;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.Trust;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cluster as its clients know it: where to ask the way, and whom to trust. Any number of clients may share one. */
public record Relay(List<Address> doors, Trust trust) {
    /** Looks up every address of every door in a relay URL. One door that resolves is enough. */
    public static Relay resolve(String url) throws UnknownHostException {
        RelayUrl parsed = RelayUrl.parse(url);
        List<Address> doors = new ArrayList<>();
        @Nullable UnknownHostException failure = null;
        for (InetSocketAddress door : parsed.doors()) {
            try {
                for (InetAddress ip : InetAddress.getAllByName(door.getHostString())) {
                    doors.add(Address.of(new InetSocketAddress(ip, door.getPort())));
                }
            } catch (UnknownHostException e) {
                failure = e;
            }
        }
        if (failure != null && doors.isEmpty()) {
            throw failure;
        }
        return new Relay(List.copyOf(doors), new Trust(parsed.clusterKey()));
    }
}
