package com.stagecast.relay.protocol.secure;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import org.bouncycastle.crypto.macs.Poly1305;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.Pack;

/**
 * ChaCha20-Poly1305 over the tail of a message, with its head as associated data. It joins Bouncy Castle's two
 * primitives as section 2.8 of RFC 8439 says, because the library's own joint leaves a kilobyte of garbage a message.
 */
public final class Aead {
    public static final int TAG_BYTES = 16;

    private static final byte[] ZEROS = new byte[Keys.BYTES];
    private static final ThreadLocal<Aead> OF_THREAD = ThreadLocal.withInitial(Aead::new);

    private final ChaCha20 stream = new ChaCha20();
    private final Poly1305 mac = new Poly1305();
    private final KeyParameter macKey = new KeyParameter(ZEROS);
    private final byte[] lengths = new byte[2 * Long.BYTES];
    private final byte[] expectedTag = new byte[TAG_BYTES];

    private Aead() {}

    /** Appends the encrypted plaintext and a tag to {@code out}. A counter must never be used twice with one key. */
    public static void seal(byte[] key, long counter, Writer out, byte[] plain, int length) {
        Aead aead = start(key, counter);
        int at = out.reserve(length + TAG_BYTES);
        aead.stream.apply(plain, 0, length, out.array(), at);
        aead.writeTag(out.array(), at, length, out.array(), at + length);
    }

    /** Decrypts what is left of {@code in} into {@code plain}, if the whole message is authentic, and says if it is. */
    public static boolean open(byte[] key, long counter, Reader in, Writer plain) {
        int length = in.remaining() - TAG_BYTES;
        if (length < 0) {
            return false;
        }
        Aead aead = start(key, counter);
        aead.writeTag(in.array(), in.position(), length, aead.expectedTag, 0);
        if (!Arrays.constantTimeAreEqual(TAG_BYTES, aead.expectedTag, 0, in.array(), in.position() + length)) {
            return false;
        }
        plain.clear().reserve(length);
        aead.stream.apply(in.array(), in.position(), length, plain.array(), 0);
        return true;
    }

    /** Block 0 of the stream keys the tag, and the text starts at block 1. */
    private static Aead start(byte[] key, long counter) {
        Aead aead = OF_THREAD.get();
        aead.stream.start(key, counter).apply(ZEROS, 0, Keys.BYTES, aead.macKey.getKey(), 0);
        aead.mac.init(aead.macKey);
        return aead;
    }

    private void writeTag(byte[] message, int headLength, int textLength, byte[] to, int toAt) {
        absorbPadded(message, 0, headLength);
        absorbPadded(message, headLength, textLength);
        Pack.longToLittleEndian(headLength, lengths, 0);
        Pack.longToLittleEndian(textLength, lengths, Long.BYTES);
        mac.update(lengths, 0, lengths.length);
        mac.doFinal(to, toAt);
    }

    private void absorbPadded(byte[] message, int at, int length) {
        mac.update(message, at, length);
        mac.update(ZEROS, 0, Math.floorMod(-length, TAG_BYTES));
    }
}
