package com.stagecast.relay.protocol.secure;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import org.bouncycastle.util.Pack;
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

    // Keys and replay window are fields here. As three more objects they took 64 bytes more, and three cache misses.
    private final long sendKey0;
    private final long sendKey1;
    private final long sendKey2;
    private final long sendKey3;
    private final long receiveKey0;
    private final long receiveKey1;
    private final long receiveKey2;
    private final long receiveKey3;
    private long highestReceived;
    private long received = 1; // the hello's counter is 0

    private Address peer;
    private long sent;

    Session(long id, Address peer, byte[] sendKey, byte[] receiveKey) {
        this.id = id;
        this.peer = peer;
        sendKey0 = Pack.littleEndianToLong(sendKey, 0);
        sendKey1 = Pack.littleEndianToLong(sendKey, 8);
        sendKey2 = Pack.littleEndianToLong(sendKey, 16);
        sendKey3 = Pack.littleEndianToLong(sendKey, 24);
        receiveKey0 = Pack.littleEndianToLong(receiveKey, 0);
        receiveKey1 = Pack.littleEndianToLong(receiveKey, 8);
        receiveKey2 = Pack.littleEndianToLong(receiveKey, 16);
        receiveKey3 = Pack.littleEndianToLong(receiveKey, 24);
    }

    /** A session with its own keys and counters, which the other end can derive too. Derive each id only once, or nonces would repeat. */
    public Session derive(long newId) {
        Scratch scratch = SCRATCH.get();
        byte[] context = new Writer().u64(newId).toBytes();
        byte[] sendKey = Keys.derive(scratch.key(sendKey0, sendKey1, sendKey2, sendKey3), "derived session", context);
        byte[] receiveKey = Keys.derive(
                scratch.key(receiveKey0, receiveKey1, receiveKey2, receiveKey3), "derived session", context);
        return new Session(newId, peer, sendKey, receiveKey);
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
        Scratch scratch = SCRATCH.get();
        Writer out = scratch.out.clear().u8(Datagram.SEALED).u64(id).u64(++sent);
        byte[] key = scratch.key(sendKey0, sendKey1, sendKey2, sendKey3);
        NativeAead quicker = NativeAead.forLength(message.length());
        if (quicker == null) {
            Aead.seal(key, sent, out, message.array(), message.length());
        } else {
            quicker.seal(key, sent, out, message.array(), message.length());
        }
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
        byte[] key = scratch.key(receiveKey0, receiveKey1, receiveKey2, receiveKey3);
        if (!ReplayWindow.isNew(highestReceived, received, counter) || !open(key, counter, datagram, scratch.plain)) {
            return null;
        }
        received = ReplayWindow.seenWith(highestReceived, received, counter);
        highestReceived = Math.max(highestReceived, counter);
        return scratch.in.wrap(scratch.plain.array(), scratch.plain.length());
    }

    private static boolean open(byte[] key, long counter, Reader in, Writer plain) {
        NativeAead quicker = NativeAead.forLength(in.remaining());
        return quicker == null ? Aead.open(key, counter, in, plain) : quicker.open(key, counter, in, plain);
    }

    private static final class Scratch {
        final Writer out = new Writer();
        final Writer plain = new Writer();
        final Reader in = new Reader(new byte[0]);
        private final byte[] key = new byte[Keys.BYTES];

        byte[] key(long word0, long word1, long word2, long word3) {
            Pack.longToLittleEndian(word0, key, 0);
            Pack.longToLittleEndian(word1, key, 8);
            Pack.longToLittleEndian(word2, key, 16);
            Pack.longToLittleEndian(word3, key, 24);
            return key;
        }
    }
}
