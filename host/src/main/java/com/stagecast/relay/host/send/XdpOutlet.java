package com.stagecast.relay.host.send;

import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.host.linux.XdpSocket;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Copies;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import java.io.IOException;
import java.net.NetworkInterface;
import org.jspecify.annotations.Nullable;

/**
 * Hands finished Ethernet frames to an interface's driver, past the kernel's UDP, IP, firewall and queueing layers.
 * They come from the ordinary socket's address, which still receives, and which sends whatever cannot go this way.
 */
final class XdpOutlet implements Outlet {
    private static final int MIN_MTU = 1280;

    final int interfaceIndex;
    private final String name;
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

    private XdpOutlet(
            NetworkInterface device, XdpSocket xdp, Socket socket, Counters counters, NextHops.Numbers numbers)
            throws IOException {
        this.xdp = xdp;
        interfaceIndex = device.getIndex();
        name = "AF_XDP on " + device.getName() + " (copy mode)";
        ordinary = new UdpOutlet(socket, counters);
        frame = new EthernetFrame(device.getHardwareAddress());
        hops = new NextHops(device.getIndex(), socket.localAddress(), numbers);
        sent = counters.get("xdp_sent_total");
        refused = counters.dropped("xdp_driver_refused");
        full = counters.dropped("xdp_ring_full");
    }

    static XdpOutlet open(NetworkInterface device, Socket socket, Counters counters, NextHops.Numbers numbers)
            throws IOException {
        if (device.getHardwareAddress() == null || device.getMTU() < MIN_MTU) {
            throw new IOException(
                    device.getName() + " is not an Ethernet interface with an MTU of at least " + MIN_MTU);
        }
        XdpSocket xdp = new XdpSocket(device.getIndex());
        try {
            return new XdpOutlet(device, xdp, socket, counters, numbers);
        } catch (IOException e) {
            xdp.close();
            throw e;
        }
    }

    @Override
    public void send(Socket from, Address to, byte[] datagram, int offset, int length) {
        if (!trySend(from, to, datagram, offset, length)) {
            sendOrdinarily(from, to, datagram, offset, length);
        }
    }

    /** The datagram is summed once, and a copy with a fresh {@link RouteNote} needs no look-up. */
    @Override
    public void send(Socket from, Copies copies) {
        nowNs = System.nanoTime();
        long[] notes = copies.routeNotes();
        for (int i = 0; i < copies.count(); i++) {
            byte[] copy = copies.copy(i);
            if (i == 0) {
                frame.setDatagram(copy, 0, copies.length());
            }
            NextHops.Hop hop = RouteNote.isFresh(notes[i], nowNs)
                    ? hops.numbered(RouteNote.hop(notes[i]), nowNs)
                    : lookUp(copies, i);
            if (hop == null) {
                sendOrdinarily(from, copies.to(i), copy, 0, copies.length());
                continue;
            }
            frame.setOwnBytes(copy);
            boolean ipv4 = hop.source().isIpv4();
            long high = ipv4 ? 0 : copies.to(i).high();
            long low = ipv4 ? RouteNote.ipv4(notes[i]) : copies.to(i).low();
            queue(frame.address(hop, from.port(), high, low, RouteNote.port(notes[i])));
        }
    }

    private NextHops.@Nullable Hop lookUp(Copies copies, int index) {
        NextHops.Hop hop = hops.find(copies.to(index), nowNs);
        copies.routeNotes()[index] = RouteNote.of(copies.to(index), hop == null ? 0 : hop.number, nowNs);
        return hop;
    }

    /** Returns false, and sends nothing, if the kernel must send this datagram. */
    boolean trySend(Socket from, Address to, byte[] datagram, int offset, int length) {
        if (queued == 0) {
            nowNs = System.nanoTime();
        }
        NextHops.Hop hop = hops.find(to, nowNs);
        if (hop != null) {
            frame.setDatagram(datagram, offset, length);
            queue(frame.address(hop, from.port(), to.high(), to.low(), to.port()));
        }
        return hop != null;
    }

    /** At most one of the two ways holds datagrams at any time, which keeps their order. */
    private void sendOrdinarily(Socket from, Address to, byte[] datagram, int offset, int length) {
        if (queued > 0) {
            flush();
        }
        ordinary.send(from, to, datagram, offset, length);
        ordinaryHasSome = true;
    }

    private void queue(int frameStart) {
        if (ordinaryHasSome) {
            flush();
        }
        if (!xdp.add(frame.bytes(), frameStart, frame.end() - frameStart)) {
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
        hops.close();
        Thread.ofPlatform().name("xdp-close").daemon().start(xdp::close); // the kernel takes tens of milliseconds
    }

    @Override
    public String toString() {
        return name;
    }
}
