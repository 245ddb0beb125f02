package com.stagecast.relay.protocol.secure;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.security.GeneralSecurityException;
import java.security.Provider;
import javax.crypto.BadPaddingException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.util.Pack;
import org.jspecify.annotations.Nullable;

/**
 * The same bytes as {@link Aead}, from a provider with vector instructions, which a server installs for its whole process. A call
 * costs about as much as 200 bytes do in Java, so sessions use it only for longer messages.
 */
public final class NativeAead {
    private static final int SHORTEST_BYTES = 200;
    private static final int NONCE_BYTES = 12;
    private static volatile @Nullable ThreadLocal<NativeAead> ofThread;

    private final Cipher cipher;
    private final byte[] nonce = new byte[NONCE_BYTES];

    public NativeAead(Provider provider) {
        try {
            cipher = Cipher.getInstance("ChaCha20/Poly1305/NoPadding", provider);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(provider + " has no ChaCha20-Poly1305", e);
        }
    }

    public static void use(Provider provider) {
        ofThread = ThreadLocal.withInitial(() -> new NativeAead(provider));
    }

    /** Null if {@link Aead} should take a message of this length. */
    static @Nullable NativeAead forLength(int bytes) {
        ThreadLocal<NativeAead> installed = ofThread;
        return installed == null || bytes < SHORTEST_BYTES ? null : installed.get();
    }

    public void seal(byte[] key, long counter, Writer out, byte[] plain, int length) {
        int at = out.reserve(length + Aead.TAG_BYTES);
        try {
            start(Cipher.ENCRYPT_MODE, key, counter, out.array(), at);
            cipher.doFinal(plain, 0, length, out.array(), at);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot seal a message", e);
        }
    }

    public boolean open(byte[] key, long counter, Reader in, Writer plain) {
        plain.clear().reserve(in.remaining());
        try {
            start(Cipher.DECRYPT_MODE, key, counter, in.array(), in.position());
            plain.truncate(cipher.doFinal(in.array(), in.position(), in.remaining(), plain.array(), 0));
            return true;
        } catch (BadPaddingException forged) {
            return false;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot open a message", e);
        }
    }

    private void start(int mode, byte[] key, long counter, byte[] head, int headBytes) throws GeneralSecurityException {
        Pack.longToBigEndian(counter, nonce, NONCE_BYTES - Long.BYTES);
        cipher.init(mode, new SecretKeySpec(key, "ChaCha20"), new IvParameterSpec(nonce));
        cipher.updateAAD(head, 0, headBytes);
    }
}
