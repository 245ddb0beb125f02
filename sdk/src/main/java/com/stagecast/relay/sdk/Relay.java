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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A cluster as its clients know it: where to ask the way, and whom to trust. Any number of clients may share one, on
 * any threads. If it was made from a URL, its doors change with each {@link #lookUp}.
 */
public final class Relay {
    private final List<InetSocketAddress> names;
    private final Resolver resolver;
    private final Trust trust;
    private volatile Doors doors;

    /** A name service. */
    public interface Resolver {
        InetAddress[] addressesOf(String host) throws UnknownHostException;
    }

    private record Doors(List<Address> addresses, Map<Address, String> gateways) {
        Doors(Map<Address, String> gateways) {
            this(List.copyOf(gateways.keySet()), gateways);
        }
    }

    /** A cluster that is reached by UDP alone. */
    public Relay(List<Address> doors, Trust trust) {
        this(doors, trust, Collections.emptyMap());
    }

    public Relay(List<Address> doors, Trust trust, Map<Address, String> gateways) {
        this(List.of(), InetAddress::getAllByName, trust, new Doors(doors, gateways));
    }

    private Relay(List<InetSocketAddress> names, Resolver resolver, Trust trust, Doors doors) {
        this.names = names;
        this.resolver = resolver;
        this.trust = trust;
        this.doors = doors;
    }

    /**
     * Reads a relay URL, and does not touch the network. Until a name resolves, each door has a {@linkplain #isStandIn
     * stand-in} for an address: behind an HTTP proxy, it may be that only the proxy can look names up.
     */
    public static Relay named(String url, Resolver resolver) {
        RelayUrl parsed = RelayUrl.parse(url);
        Map<Address, String> standIns = new LinkedHashMap<>();
        for (InetSocketAddress door : parsed.doors()) {
            standIns.put(Address.ipv4(0, standIns.size() + 1), "https://" + RelayUrl.format(door));
        }
        return new Relay(parsed.doors(), resolver, parsed.trust(), new Doors(standIns));
    }

    /** Reads a relay URL, and waits for a first {@link #lookUp}. */
    public static Relay resolve(String url) throws UnknownHostException {
        Relay relay = named(url, InetAddress::getAllByName);
        relay.lookUp();
        return relay;
    }

    /** Whether this address only stands for a name, so that nothing can be sent to it. */
    public static boolean isStandIn(Address door) {
        return door.equals(Address.ipv4(0, door.port()));
    }

    /** The same list until the doors change. */
    public List<Address> doors() {
        return doors.addresses();
    }

    /** The names that {@link #lookUp} asks for. */
    public List<String> hosts() {
        return names.stream().map(InetSocketAddress::getHostString).distinct().collect(Collectors.toList());
    }

    public Resolver resolver() {
        return resolver;
    }

    public Trust trust() {
        return trust;
    }

    /** The URL of each door's HTTP server, which carries the protocol where UDP is blocked. */
    public Map<Address, String> gateways() {
        return doors.gateways();
    }

    /** The URL of the HTTP server of a door that is known only by its address. */
    public static String gatewayAt(Address door) {
        return urlOf(door.toSocketAddress().getAddress(), door.toString());
    }

    /** A node that binds a loopback address serves plain HTTP. */
    private static String urlOf(InetAddress ip, String authority) {
        return (ip.isLoopbackAddress() ? "http://" : "https://") + authority;
    }

    /** Looks up every address of every door, which blocks. One that resolves is enough; with none, the doors stay. */
    public void lookUp() throws UnknownHostException {
        Map<Address, String> found = new LinkedHashMap<>();
        @Nullable UnknownHostException failure = null;
        for (InetSocketAddress door : names) {
            try {
                for (InetAddress ip : resolver.addressesOf(door.getHostString())) {
                    found.put(Address.of(new InetSocketAddress(ip, door.getPort())), urlOf(ip, RelayUrl.format(door)));
                }
            } catch (UnknownHostException e) {
                failure = e;
            }
        }
        if (!found.isEmpty() && !found.equals(gateways())) {
            doors = new Doors(found);
        } else if (found.isEmpty() && failure != null) {
            throw failure;
        }
    }
}
