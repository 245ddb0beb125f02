package com.stagecast.relay.core.mesh;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;

/** Takes the handshakes and datagrams of clients on another of a role's threads, as its {@link Mesh} does on the first. */
final class Reception implements Machine {
    private final Env env;
    private final Handshakes handshakes;
    private final Guests guests;
    private long expireAtNs;

    Reception(Env env, Handshakes handshakes, Guests guests) {
        this.env = env;
        this.handshakes = handshakes;
        this.guests = guests;
    }

    @Override
    public void onDatagram(Address from, Reader in) {
        try {
            int type = in.u8();
            long id = in.u64();
            Mesh.countOtherVersion(env, type, in);
            switch (type) {
                case Datagram.PROBE -> handshakes.onProbe(from, id, in, guests);
                case Datagram.HELLO -> handshakes.onHello(from, id, in, guests);
                default -> guests.onDatagram(from, type, id, in);
            }
        } catch (MalformedException e) {
            env.counters().dropped("malformed").increment();
        }
    }

    @Override
    public long onTick() {
        if (env.nowNs() >= expireAtNs) {
            expireAtNs = env.nowNs() + Link.PING_INTERVAL_NS;
            handshakes.expire();
        }
        return expireAtNs;
    }
}
