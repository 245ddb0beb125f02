package com.stagecast.relay.drill.access;

import com.stagecast.relay.drill.swarm.Wire;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;

/** One swarm's part of its host's block of addresses, and its pipes to the host's trunks. */
final class Line implements Wire {
    /** About 400 ms of audio for 3,000 listeners. What waits longer is of no use. */
    private static final int DOWN_BYTES = 8 << 20;

    private static final int UP_BYTES = 4 << 20;
    private static final int MOST_A_TURN = 256;

    final Pipe down = new Pipe(DOWN_BYTES);
    final Pipe up = new Pipe(UP_BYTES);

    private final Atlas atlas;
    private final int firstIp;
    private final int ips;
    private final int port;
    private final Int2ObjectMap<Address> servers = new Int2ObjectOpenHashMap<>();
    private final byte[] datagram = new byte[Datagram.MAX_BYTES];
    private int next;

    Line(Atlas atlas, int firstIp, int ips, int port) {
        this.atlas = atlas;
        this.firstIp = firstIp;
        this.ips = ips;
        this.port = port;
    }

    @Override
    public Place place(Receiver receiver) {
        for (int tries = 0; tries < ips; tries++) {
            int ip = firstIp + next;
            next = (next + 1) % ips;
            if (!receiver.has(ip)) {
                return new Place(ip, Address.ipv4(ip, port));
            }
        }
        throw new IllegalStateException("a thread of clients has used all of its " + ips + " addresses");
    }

    @Override
    public boolean receive(Receiver receiver) {
        ByteBuffer bytes = down.bytes;
        return down.drain(MOST_A_TURN, at -> {
            Address from = server(Parcel.host(bytes, at), Parcel.port(bytes, at));
            receiver.onArrivalStamp(down.publishedNs());
            receiver.onCarried(Parcel.timeMs(bytes, at) * Timing.MS);
            receiver.onDatagram(Parcel.clientIp(bytes, at), from, datagram, Parcel.unpack(bytes, at, datagram));
        });
    }

    @Override
    public long receivedUpToNs() {
        return down.readUpToNs();
    }

    private Address server(int host, int serverPort) {
        int key = host << Character.SIZE | serverPort;
        Address known = servers.get(key);
        if (known == null) {
            known = atlas.trunkEnd(host).withPort(serverPort);
            servers.put(key, known);
        }
        return known;
    }

    @Override
    public int send(Place from, Address to, byte[] bytes, int length) {
        int host = atlas.hostOfServer(to);
        int at = host < 0 ? -1 : up.claim(Parcel.HEAD_BYTES + length);
        if (at < 0) {
            return 1;
        }
        Parcel.write(up.bytes, at, true, host, to.port(), from.key(), bytes, length);
        up.publish();
        return 0;
    }

    @Override
    public long drops() {
        return down.drops() + up.drops();
    }

    @Override
    public void close() {}
}
