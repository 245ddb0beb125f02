package com.stagecast.relay.protocol.secure;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * One end of an encrypted, authenticated, unreliable channel that no replay gets through. A handshake makes it.
 *
 * <pre>SEALED | session (8) | counter (8) | encrypted message | tag (16)</pre>
 */
public final class Session {
    // Buffers belong to the thread, since a server holds thousands of sessions and a load generator many more.
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private final long id;
    private final byte[] sendKey;
    private final byte[] receiveKey;
    private final ReplayWindow received = new ReplayWindow();
    private Address peer;
    private long sent;

    Session(long id, Address peer, byte[] sendKey, byte[] receiveKey) {
        this.id = id;
        this.peer = peer;
        this.sendKey = sendKey;
        this.receiveKey = receiveKey;
        received.add(0); // the hello's
    }

    public long id() {
        return id;
    }

    /** The address that proved it can answer. */
    public Address peer() {
        return peer;
    }

    /** Sends to another address from now on. The caller has had it proved. */
    public void moveTo(Address proved) {
        peer = proved;
    }

    public void send(Env env, Writer message) {
        sendTo(env, peer, message);
    }

    public void sendTo(Env env, Address to, Writer message) {
        if (message.length() > Datagram.MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("a message of " + message.length() + " bytes does not fit a datagram");
        }
        Writer out = SCRATCH.get().out.clear().u8(Datagram.SEALED).u64(id).u64(++sent);
        Aead.seal(sendKey, sent, out, message.array(), message.length());
        env.send(to, out.array(), out.length());
    }

    /**
     * Opens a sealed datagram whose type and session have been read.
     *
     * @return its message, valid until this thread opens the next; null if it is forged or has been seen before
     */
    public @Nullable Reader open(Reader datagram) {
        long counter = datagram.u64();
        Scratch scratch = SCRATCH.get();
        if (!received.isNew(counter) || !Aead.open(receiveKey, counter, datagram, scratch.plain)) {
            return null;
        }
        received.add(counter);
        return scratch.in.wrap(scratch.plain.array(), scratch.plain.length());
    }

    private static final class Scratch {
        final Writer out = new Writer();
        final Writer plain = new Writer();
        final Reader in = new Reader(new byte[0]);
    }
}
