package com.stagecast.relay.protocol.secure;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Writer;

/** What both ends of a handshake derive from its shared secret, its session number and the acceptor's cookie. */
record SessionKeys(long id, byte[] dialerKey, byte[] acceptorKey) {
    static SessionKeys derive(byte[] secret, long id, byte[] cookie) {
        byte[] context = new Writer().u64(id).raw(cookie).toBytes();
        return new SessionKeys(
                id, Keys.derive(secret, "dialer key", context), Keys.derive(secret, "acceptor key", context));
    }

    /** Names this one handshake, for a dialer to sign. */
    byte[] binding() {
        return Keys.derive(dialerKey, "binding", new byte[0]);
    }

    Session atDialer(Address acceptor) {
        return new Session(id, acceptor, dialerKey, acceptorKey);
    }

    Session atAcceptor(Address dialer) {
        return new Session(id, dialer, acceptorKey, dialerKey);
    }
}
