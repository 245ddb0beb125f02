package com.stagecast.relay.core.mesh;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.Acceptor;
import com.stagecast.relay.protocol.secure.Caller;
import com.stagecast.relay.protocol.wire.Reader;
import java.util.function.Consumer;

/** The part of a role that serves clients on the port that it shares with the {@link Mesh}. */
public interface Guests {
    /** Stands for the number of hellos being decrypted when the next would not be opened in time, however few they are. */
    int TOO_MANY = 1 << 30;

    /** In place of a time to stay away: the client should try another server. It is 0 ms on the wire. */
    long ELSEWHERE = 1;

    /**
     * Decides, before any costly work, whether to take another handshake.
     *
     * @param opening how many hellos of this kind are being decrypted
     * @return 0 to take it, or how long the client should stay away
     */
    long busyForNs(Caller caller, int opening);

    /** A hello with a token that cannot be opened within this time is turned away, before any work on it. */
    default long openWithinNs() {
        return Long.MAX_VALUE;
    }

    /**
     * A client has said hello. It repeats itself until something is sent on the session.
     *
     * @param onChecked to be told whether somebody whom we trust has signed its token
     */
    void onHello(Acceptor.Hello hello, Consumer<Boolean> onChecked);

    /** A client repeated its hello, so it may have missed the answer. Anybody can replay one. */
    void onHelloAgain(long session);

    /** Any other datagram that is not for a link, with its type and session number read. */
    void onDatagram(Address from, int type, long session, Reader datagram);
}
