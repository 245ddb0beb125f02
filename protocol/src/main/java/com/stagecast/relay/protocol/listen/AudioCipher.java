package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.secure.ChaCha20;
import com.stagecast.relay.protocol.secure.Sha256;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.nio.ByteBuffer;
import org.bouncycastle.crypto.macs.SipHash;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.util.Pack;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts an audio body once for many listeners, then tags each copy under a key that only its listener has. So the
 * room key lets nobody forge audio to anybody else, and a copy costs one short hash. An instance serves one thread.
 *
 * <pre>AUDIO | the session's low byte | tag (8) | the stamp's low bytes (3) | body, under ChaCha20</pre>
 *
 * The stamp is the server's clock in microseconds, and the nonce. A listener works out its high bytes from what it
 * knows of that clock. The tag is SipHash-2-4 of the SHA-256 of the whole stamp and the encrypted body, so a datagram
 * that is played back when the low bytes come round again does not open.
 */
public final class AudioCipher {
    private static final int SESSION_AT = 1;
    private static final int TAG_AT = 2;
    private static final int STAMP_AT = 10;
    private static final int BODY_AT = 13;
    private static final long SENT_STAMP_BITS = (1 << 24) - 1;

    /** Stamps never repeat, so in a burst they run ahead of the clock. This leaves 15.7 s for the way. */
    private static final long MOST_AHEAD_US = 1_000_000;

    public static final int MAX_BODY_BYTES = Datagram.MAX_BYTES - BODY_AT;

    private final ChaCha20 stream = new ChaCha20();
    private final Sha256 sha256 = new Sha256();
    private final SipHash sipHash = new SipHash();
    private final KeyParameter tagKey = new KeyParameter(new byte[16]);
    private final ByteBuffer tagKeyBytes = ByteBuffer.wrap(tagKey.getKey());
    private final ByteBuffer stamp = ByteBuffer.allocate(Long.BYTES);
    private final byte[] digest = new byte[Sha256.BYTES];
    private final ByteBuffer buffer = ByteBuffer.allocate(Datagram.MAX_BYTES);
    private final Reader body = new Reader(buffer.array());

    /** Encrypts a body for {@link #copyFor}, and returns the datagram's length. A stamp is good once under a key. */
    public int seal(byte[] roomKey, long stampUs, Writer plain) {
        buffer.put(0, (byte) Datagram.AUDIO)
                .putInt(BODY_AT - Integer.BYTES, (int) stampUs); // the tag overwrites a byte
        stream.start(roomKey, stampUs).apply(plain.array(), 0, plain.length(), buffer.array(), BODY_AT);
        hash(stampUs, buffer.array(), plain.length());
        return BODY_AT + plain.length();
    }

    /** The last sealed body as one listener's datagram, valid until the next call. It allocates nothing. */
    public byte[] copyFor(long session, long tagKeyHigh, long tagKeyLow) {
        return buffer.put(SESSION_AT, (byte) session)
                .putLong(TAG_AT, tag(tagKeyHigh, tagKeyLow))
                .array();
    }

    /** Whether an audio datagram may be this session's. One in 256 of another's passes too: only the tag decides. */
    public static boolean mayBeFor(long session, Reader datagram) {
        return datagram.limit() > BODY_AT && datagram.array()[SESSION_AT] == (byte) session;
    }

    /**
     * Opens an audio datagram, and leaves its reader where it is.
     *
     * @param serverUs the most that the server's clock can read by now
     * @return its body, valid until the next call, or null if it is another session's, forged or many seconds old
     */
    public @Nullable Reader open(AudioKeys keys, long serverUs, Reader datagram) {
        byte[] bytes = datagram.array();
        int length = datagram.limit() - BODY_AT;
        if (length < 0 || length > MAX_BODY_BYTES) {
            return null;
        }
        long latestUs = serverUs + MOST_AHEAD_US;
        long stampUs = latestUs - ((latestUs - Pack.bigEndianToInt(bytes, STAMP_AT - 1)) & SENT_STAMP_BITS);
        hash(stampUs, bytes, length);
        if (tag(keys.tagHigh(), keys.tagLow()) != Pack.bigEndianToLong(bytes, TAG_AT)) {
            return null;
        }
        stream.start(keys.room(), stampUs).apply(bytes, BODY_AT, length, buffer.array(), 0);
        return body.wrap(buffer.array(), length);
    }

    /** The stamp of the datagram that was last opened. */
    public long stampUs() {
        return stamp.getLong(0);
    }

    private void hash(long stampUs, byte[] datagram, int bodyBytes) {
        sha256.update(stamp.putLong(0, stampUs).array(), 0, Long.BYTES);
        sha256.update(datagram, BODY_AT, bodyBytes);
        sha256.finish(digest);
    }

    private long tag(long keyHigh, long keyLow) {
        tagKeyBytes.putLong(0, keyHigh).putLong(8, keyLow);
        sipHash.init(tagKey);
        sipHash.update(digest, 0, digest.length);
        return sipHash.doFinal();
    }
}
