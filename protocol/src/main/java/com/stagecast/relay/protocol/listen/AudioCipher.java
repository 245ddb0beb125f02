package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.secure.ChaCha20;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.bouncycastle.crypto.macs.SipHash;
import org.bouncycastle.crypto.params.KeyParameter;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts an audio body once for many listeners, then tags each copy under a key that only its listener has. So the
 * room key lets nobody forge audio to anybody else, and a copy costs one short hash. An instance serves one thread.
 *
 * <pre>AUDIO | session (8) | tag (8) | stamp (8) | body, under ChaCha20</pre>
 *
 * The stamp is the server's clock in microseconds, and the nonce. The tag is SipHash-2-4 of the SHA-256 of all that
 * follows it.
 */
public final class AudioCipher {
    private static final int SESSION_AT = 1;
    private static final int TAG_AT = 9;
    private static final int STAMP_AT = 17;
    private static final int BODY_AT = 25;

    public static final int MAX_BODY_BYTES = Datagram.MAX_BYTES - BODY_AT;

    private final ChaCha20 stream = new ChaCha20();
    private final MessageDigest sha256 = newSha256();
    private final SipHash sipHash = new SipHash();
    private final KeyParameter tagKey = new KeyParameter(new byte[16]);
    private final ByteBuffer tagKeyBytes = ByteBuffer.wrap(tagKey.getKey());
    private final byte[] digest = new byte[32];
    private final ByteBuffer buffer = ByteBuffer.allocate(Datagram.MAX_BYTES);
    private final Reader body = new Reader(buffer.array());
    private long stampUs;

    /** Encrypts a body for {@link #copyFor}, and returns the datagram's length. A stamp is good once under a key. */
    public int seal(byte[] roomKey, long newStampUs, Writer plain) {
        buffer.put(0, (byte) Datagram.AUDIO).putLong(STAMP_AT, newStampUs);
        stream.start(roomKey, newStampUs).apply(plain.array(), 0, plain.length(), buffer.array(), BODY_AT);
        int length = BODY_AT + plain.length();
        hash(buffer.array(), length);
        return length;
    }

    /** The last sealed body as one listener's datagram, valid until the next call. It allocates nothing. */
    public byte[] copyFor(long session, long tagKeyHigh, long tagKeyLow) {
        return buffer.putLong(SESSION_AT, session)
                .putLong(TAG_AT, tag(tagKeyHigh, tagKeyLow))
                .array();
    }

    /**
     * Opens an audio datagram whose type and session have been read.
     *
     * @return its body, valid until the next call, or null if it is forged
     */
    public @Nullable Reader open(AudioKeys keys, Reader datagram) {
        long claimedTag = datagram.u64();
        stampUs = datagram.u64();
        int length = datagram.remaining();
        hash(datagram.array(), datagram.limit());
        if (length > MAX_BODY_BYTES || tag(keys.tagHigh(), keys.tagLow()) != claimedTag) {
            return null;
        }
        stream.start(keys.room(), stampUs).apply(datagram.array(), BODY_AT, length, buffer.array(), 0);
        return body.wrap(buffer.array(), length);
    }

    /** The stamp of the datagram that was last opened. */
    public long stampUs() {
        return stampUs;
    }

    private void hash(byte[] datagram, int length) {
        sha256.update(datagram, STAMP_AT, length - STAMP_AT);
        try {
            sha256.digest(digest, 0, digest.length);
        } catch (DigestException e) {
            throw new AssertionError("a SHA-256 has 32 bytes", e);
        }
    }

    private long tag(long keyHigh, long keyLow) {
        tagKeyBytes.putLong(0, keyHigh).putLong(8, keyLow);
        sipHash.init(tagKey);
        sipHash.update(digest, 0, digest.length);
        return sipHash.doFinal();
    }

    private static MessageDigest newSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every Java platform has SHA-256", e);
        }
    }
}
