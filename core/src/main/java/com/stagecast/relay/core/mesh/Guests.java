package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.admit.AdmissionQueue;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.Acceptor;
import com.stagecast.relay.protocol.secure.Caller;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.wire.Reader;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The part of a role that serves clients on the port that it shares with the {@link Mesh}. */
public interface Guests {
    /** Whether to read the probe or hello at hand. If not, it is dropped with no answer. */
    default boolean hasTimeForDatagram() {
        return true;
    }

    /**
     * Decides, before any costly work, whether to take another handshake.
     *
     * @param opening how many hellos of this kind are being decrypted
     * @return 0 to take it, or how long the client should stay away
     */
    long busyForNs(Caller caller, int opening);

    /** Where hellos with a token wait to be opened. Without one, each is opened at once. */
    default @Nullable AdmissionQueue queue(boolean hasReceipt) {
        return null;
    }

    /**
     * A client has said hello. It repeats itself until something is sent on the session.
     *
     * @param onChecked to be told whether somebody whom we trust has signed its token. With a {@link #queue} it must be, since that ends the turn
     */
    void onHello(Acceptor.Hello hello, Consumer<Boolean> onChecked);

    /** Tells a client whose hello has waited in the {@link #queue} in vain that the server is overloaded. */
    default void refuse(Session session) {}

    /** A client repeated its hello, so it may have missed the answer. Anybody can replay one. */
    void onHelloAgain(long session);

    /** Any other datagram that is not for a link, with its type and session number read. */
    void onDatagram(Address from, int type, long session, Reader datagram);
}
