package com.stagecast.relay.host.send;

import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.Caller;
import com.stagecast.relay.protocol.secure.Dialer;

/** An AF_XDP outlet and its {@link SelfTest}. The probe is the first datagram of a handshake, which any node answers. */
final class TestedXdp implements SelfTest.Prober, AutoCloseable {
    final XdpOutlet outlet;
    final SelfTest test;

    private final ShortestPath path;
    private final Socket socket;
    private final Outlet udp;
    private final long xdpId;
    private final long udpId;

    TestedXdp(ShortestPath path, Socket socket, XdpOutlet outlet, Outlet udp, long udpId) {
        this.path = path;
        this.socket = socket;
        this.outlet = outlet;
        this.udp = udp;
        this.udpId = udpId;
        test = new SelfTest(this, path.witnesses, path.random.nextInt());
        xdpId = path.await(() -> test.onAnswer(true));
    }

    @Override
    public boolean probeByXdp(Address witness) {
        byte[] probe = Dialer.probe(xdpId, Caller.NODE, false);
        boolean sent = outlet.trySend(socket, witness, probe, 0, probe.length);
        outlet.flush();
        return sent;
    }

    @Override
    public void probeByUdp(Address witness) {
        byte[] probe = Dialer.probe(udpId, Caller.NODE, false);
        udp.send(socket, witness, probe, 0, probe.length);
        udp.flush();
    }

    @Override
    public void close() {
        path.forget(xdpId);
        outlet.close();
    }
}
