package com.stagecast.relay.host.send;

import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.host.linux.XdpSocket;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import java.io.IOException;
import java.net.NetworkInterface;

/**
 * Hands finished Ethernet frames to an interface's driver, past the kernel's UDP, IP, firewall and queueing layers.
 * They come from the ordinary socket's address, which still receives, and which sends whatever cannot go this way.
 */
final class XdpOutlet implements Outlet {
    private static final int BATCH = 64;
    private static final int MIN_MTU = 1280;

    private final Outlet ordinary;
    private final EthernetFrame frame;
    private final NextHops hops;
    private final XdpSocket xdp;
    private final Counter sent;
    private final Counter refused;
    private final Counter full;
    private long nowNs;
    private int queued;
    private boolean ordinaryHasSome;

    private XdpOutlet(NetworkInterface device, Socket socket, Counters counters) throws IOException {
        Address local = socket.localAddress();
        ordinary = new UdpOutlet(socket, counters);
        frame = new EthernetFrame(device.getHardwareAddress());
        xdp = new XdpSocket(device.getIndex());
        hops = new NextHops(device.getIndex(), local);
        sent = counters.get("xdp_sent_total");
        refused = counters.dropped("xdp_driver_refused");
        full = counters.dropped("xdp_ring_full");
    }

    static XdpOutlet open(String interfaceName, Socket socket, Counters counters) throws IOException {
        try {
            NetworkInterface device = NetworkInterface.getByName(interfaceName);
            if (device == null || !device.isUp()) {
                throw new IOException("no interface of that name is up and has an address");
            }
            if (device.getHardwareAddress() == null || device.getMTU() < MIN_MTU) {
                throw new IOException("it is not an Ethernet interface with an MTU of at least " + MIN_MTU);
            }
            return new XdpOutlet(device, socket, counters);
        } catch (IOException e) {
            throw new IOException("cannot send through AF_XDP on " + interfaceName + ": " + e.getMessage(), e);
        }
    }

    /** At most one of the two ways holds datagrams at any time, which keeps their order. */
    @Override
    public void send(Socket from, Address to, byte[] datagram, int offset, int length) {
        if (queued == 0) {
            nowNs = System.nanoTime();
        }
        NextHops.Hop hop = hops.find(to, nowNs);
        if (ordinaryHasSome != (hop == null)) {
            flush();
        }
        if (hop == null) {
            ordinary.send(from, to, datagram, offset, length);
            ordinaryHasSome = true;
        } else if (!xdp.add(
                frame.bytes(),
                frame.wrap(hop.ethernetAddress(), hop.source(), from.port(), to, datagram, offset, length))) {
            full.increment();
            flush();
        } else if (++queued == BATCH) {
            flush();
        }
    }

    @Override
    public void flush() {
        sent.add(queued);
        refused.add(xdp.kick());
        queued = 0;
        ordinary.flush();
        ordinaryHasSome = false;
    }

    @Override
    public void close() {
        flush();
        xdp.close();
        hops.close();
    }
}
