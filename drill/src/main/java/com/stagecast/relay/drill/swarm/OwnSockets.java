package com.stagecast.relay.drill.swarm;

import com.stagecast.relay.host.linux.Epoll;
import com.stagecast.relay.host.linux.Messages;
import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Address;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A socket for each client, all on one IP address. */
final class OwnSockets implements Wire {
    private final Inbox inbox = new Inbox();
    private final Messages outbox = new Messages();
    private final Int2ObjectMap<Socket> socketsByFd = new Int2ObjectOpenHashMap<>();
    private final Epoll epoll = new Epoll();
    private final Address ip;

    OwnSockets(Address ip) throws IOException {
        this.ip = ip.withPort(0);
        Socket.udp(this.ip).close(); // An address that this host lacks shows now, and not at the first client.
    }

    @Override
    public Place place(Receiver receiver) {
        try {
            Socket socket = Socket.udp(ip);
            socketsByFd.put(socket.fd(), socket);
            epoll.addOncePerArrival(socket);
            return new Place(socket.fd(), socket.localAddress());
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    @Override
    public void stampArrivals(Place place) {
        socketsByFd.get(place.key()).stampArrivals();
    }

    @Override
    public void vacate(Place place) {
        socketsByFd.remove(place.key()).close();
    }

    @Override
    public boolean receive(Receiver receiver) {
        for (int round = 0; round < Inbox.MAX_BATCHES; round++) {
            int ready = epoll.poll();
            for (int i = 0; i < ready; i++) {
                inbox.receive(epoll.readyFd(i), false, receiver);
            }
            if (ready < Epoll.CAPACITY) {
                return true;
            }
        }
        return false;
    }

    @Override
    public boolean receiveFor(Place place, Receiver receiver) {
        inbox.receive(place.key(), false, receiver);
        return true;
    }

    @Override
    public int send(Place from, Address to, byte[] datagram, int length) {
        if (ip.isIpv4() && !to.isIpv4()) {
            return 1;
        }
        outbox.add(to, ip.isIpv4(), datagram, 0, length);
        return outbox.send(socketsByFd.get(from.key()));
    }

    /** A socket holds seconds of one client's audio, so the swarm's lag shows first. */
    @Override
    public long drops() {
        return 0;
    }

    @Override
    public void close() {
        epoll.close();
    }
}
