package com.stagecast.relay.drill.swarm;

import com.stagecast.relay.host.linux.Messages;
import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Address;
import java.io.IOException;

/** One socket for all clients, each of which has its own IP address in a range that this host takes as local. */
final class SharedSocket implements Wire {
    private static final int IPS = 0xfe0000;
    private static final int BUFFER_BYTES = 64 << 20;

    private final Inbox inbox = new Inbox();
    private final Messages outbox = new Messages();
    private final Socket socket = Socket.udp(Address.ipv4(0, 0));
    private final int port = socket.localAddress().port();
    private final int firstIp;
    private int used;

    SharedSocket(Address firstIp) throws IOException {
        this.firstIp = (int) firstIp.low();
        socket.requestBuffers(BUFFER_BYTES);
    }

    @Override
    public Place place(Receiver receiver) {
        int ip = firstIp + used++ % IPS;
        return new Place(ip, Address.ipv4(ip, port));
    }

    @Override
    public void stampArrivals(Place place) {
        socket.stampArrivals();
    }

    @Override
    public boolean receive(Receiver receiver) {
        return inbox.receive(socket.fd(), true, receiver);
    }

    @Override
    public int send(Place from, Address to, byte[] datagram, int length) {
        if (!to.isIpv4()) {
            return 1;
        }
        outbox.add(to, true, datagram, 0, length);
        outbox.sendLastFrom(from.key());
        return outbox.count() == Messages.CAPACITY ? flush() : 0;
    }

    @Override
    public int flush() {
        return outbox.send(socket);
    }

    @Override
    public long drops() {
        return socket.kernelDrops();
    }

    @Override
    public void close() {
        socket.close();
    }
}
