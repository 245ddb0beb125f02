package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.sdk.Relay;
import java.util.List;
import java.util.Random;

/** Chooses the way for each of a client's datagrams: UDP in either family, NAT64 or a tunnel. It belongs to the client's thread. */
public final class Transport {
    private final Network network;
    private final Fallback fallback;
    private final Lookups lookups;
    private final Errand nat64Search;
    private final UdpPaths udp;

    public Transport(Relay relay, Counters counters, Random random, Network network) {
        this.network = network;
        fallback = new Fallback(relay, counters, random, network);
        lookups = new Lookups(relay, network);
        nat64Search =
                new Errand(network, List.of(Nat64.WELL_KNOWN_NAME), () -> fallback.nat64.discover(relay.resolver()));
        udp = new UdpPaths(fallback.reachability, fallback.nat64, new Udp());
    }

    public void send(Address to, byte[] datagram, int length, long nowNs) {
        if (datagram[0] == Datagram.LOCATE) {
            lookups.refresh(nowNs);
        }
        if (!fallback.send(to, datagram, length, nowNs)) {
            sendByUdp(to, datagram, length, nowNs);
        }
    }

    /** A datagram has come by UDP. Returns the address by which the machine knows its sender. */
    public Address senderAt(Address path) {
        return udp.onReceived(path);
    }

    /** Whether what is sent to this server now goes through a tunnel. */
    public boolean isTunnelled(Address server, long nowNs) {
        return fallback.carries(server, nowNs);
    }

    /** Whether datagrams from tunnels are waiting. */
    public boolean hasArrivals() {
        return fallback.hasArrivals();
    }

    /** Hands the oldest of them over, and says whether there was one. */
    public boolean deliverArrival(Machine machine, long nowNs) {
        Fallback.Arrival next = fallback.receive(nowNs);
        if (next != null) {
            machine.onDatagram(next.peer(), new Reader(next.datagram()));
        }
        return next != null;
    }

    /** Call it in each of the client's turns, and at least once a second. */
    public void tendTunnels(long nowNs) {
        fallback.closeSilent(nowNs);
        for (Fallback.Arrival trial : fallback.udpTrials(nowNs)) {
            sendByUdp(trial.peer(), trial.datagram(), trial.datagram().length, nowNs);
        }
    }

    /** Tunnels and translated addresses belong to the network that they were made on. */
    public void forgetNetwork() {
        fallback.dropTunnels();
        fallback.reachability.onNewNetwork();
        udp.forgetPaths();
        lookups.onNewNetwork();
        nat64Search.onNewNetwork();
    }

    /** Closes the tunnels, once what waits in them has been sent. */
    public void close() {
        fallback.close();
    }

    private void sendByUdp(Address to, byte[] datagram, int length, long nowNs) {
        if (!Relay.isStandIn(to)) {
            udp.send(to, datagram, length, nowNs);
        }
    }

    private final class Udp implements UdpPaths.Platform {
        @Override
        public boolean transmit(Address to, byte[] datagram, int length) {
            return network.transmit(to, datagram, length);
        }

        @Override
        public List<Address> knownAddressesOf(Address server) {
            return fallback.addressesOf(server);
        }

        @Override
        public void seekNat64(long nowNs) {
            nat64Search.run(nowNs);
        }
    }
}
