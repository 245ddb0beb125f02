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

    private XdpOutlet(NetworkInterface device, XdpSocket xdp, Socket socket, Counters counters) throws IOException {
        this.xdp = xdp;
        name = "AF_XDP on " + device.getName() + (xdp.isZeroCopy() ? " (zero-copy)" : " (copy mode)");
        ordinary = new UdpOutlet(socket, counters);
        frame = new EthernetFrame(device.getHardwareAddress());
        hops = new NextHops(device.getIndex(), socket.localAddress());
        sent = counters.get("xdp_sent_total");
        refused = counters.dropped("xdp_driver_refused");
        full = counters.dropped("xdp_ring_full");
    }

    static XdpOutlet open(NetworkInterface device, boolean triesZeroCopy, Socket socket, Counters counters)
            throws IOException {
        if (device.getHardwareAddress() == null || device.getMTU() < MIN_MTU) {
            throw new IOException(device.getName() + " is not an Ethernet interface with an MTU of at least " + MIN_MTU);
        }
        XdpSocket xdp = XdpSocket.open(device.getIndex(), triesZeroCopy);
        try {
            return new XdpOutlet(device, xdp, socket, counters);
        } catch (IOException e) {
            xdp.close();
            throw e;
        }
    }

    boolean isZeroCopy() {
        return xdp.isZeroCopy();
    }

    @Override
    public void send(Socket from, Address to, byte[] datagram, int offset, int length) {
        if (!trySend(from, to, datagram, offset, length)) {
            sendOrdinarily(from, to, datagram, offset, length);
        }
    }

    /** Returns false, and sends nothing, if the kernel must send this datagram. */
    boolean trySend(Socket from, Address to, byte[] datagram, int offset, int length) {
        if (queued == 0) {
            nowNs = System.nanoTime();
        }
        NextHops.Hop hop = hops.find(to, nowNs);
        if (hop != null) {
            queue(frame.wrap(hop.ethernetAddress(), hop.source(), from.port(), to, datagram, offset, length));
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

    private void queue(int frameLength) {
        if (ordinaryHasSome) {
            flush();
        }
        if (!xdp.add(frame.bytes(), frameLength)) {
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
