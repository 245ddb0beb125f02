package com.stagecast.relay.protocol.secure;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.nio.ByteBuffer;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.modes.ChaCha20Poly1305;
import org.bouncycastle.crypto.params.AEADParameters;
import org.bouncycastle.crypto.params.KeyParameter;

/** ChaCha20-Poly1305 (RFC 8439) over the tail of a message, with its head as associated data. */
public final class Aead {
    public static final int TAG_BYTES = 16;

    private Aead() {}

    /** Appends the encrypted plaintext and a tag to {@code out}. A counter must never be used twice with one key. */
    public static void seal(byte[] key, long counter, Writer out, byte[] plain, int length) {
        ChaCha20Poly1305 cipher = start(true, key, counter, out.array(), out.length());
        int at = out.reserve(length + TAG_BYTES);
        try {
            cipher.doFinal(out.array(), at + cipher.processBytes(plain, 0, length, out.array(), at));
        } catch (InvalidCipherTextException e) {
            throw new AssertionError("encryption checks no tag", e);
        }
    }

    /** Decrypts what is left of {@code in} into {@code plain}, and says whether the whole message is authentic. */
    public static boolean open(byte[] key, long counter, Reader in, Writer plain) {
        if (in.remaining() < TAG_BYTES) {
            return false;
        }
        ChaCha20Poly1305 cipher = start(false, key, counter, in.array(), in.position());
        plain.clear().reserve(in.remaining() - TAG_BYTES);
        try {
            cipher.doFinal(
                    plain.array(), cipher.processBytes(in.array(), in.position(), in.remaining(), plain.array(), 0));
            return true;
        } catch (InvalidCipherTextException e) {
            return false;
        }
    }

    private static ChaCha20Poly1305 start(boolean seals, byte[] key, long counter, byte[] head, int headLength) {
        ChaCha20Poly1305 cipher = new ChaCha20Poly1305();
        byte[] nonce = ByteBuffer.allocate(12).putLong(4, counter).array();
        cipher.init(seals, new AEADParameters(new KeyParameter(key), 8 * TAG_BYTES, nonce));
        cipher.processAADBytes(head, 0, headLength);
        return cipher;
    }
}
