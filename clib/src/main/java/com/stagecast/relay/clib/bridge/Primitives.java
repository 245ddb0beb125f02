package com.stagecast.relay.clib.bridge;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.teavm.interop.Address;
import org.teavm.interop.Import;
import org.teavm.interop.Unmanaged;
import org.teavm.interop.c.Include;

/**
 * Cryptography and Unicode from C libraries. Every length is passed or checked here. The collector moves arrays, so nothing may
 * allocate between taking an address and the call.
 */
@Include(value = "bridge.h", isSystem = false)
public final class Primitives {
    private static final int KEY_BYTES = 32;
    private static final int SHA1_BYTES = 20;

    /** NFC makes UTF-8 at most this many times longer. */
    private static final int MOST_GROWTH = 3;

    private Primitives() {}

    public static void sha256(byte[] message, int length, byte[] hash) {
        Objects.checkFromIndexSize(0, length, message.length);
        check(hash, KEY_BYTES);
        require(sha256(Address.ofData(message), length, Address.ofData(hash)));
    }

    @Unmanaged
    @Import(name = "sc_sha256")
    private static native int sha256(Address message, int length, Address hash);

    public static byte[] sha1(byte[] message) {
        byte[] hash = new byte[SHA1_BYTES];
        require(sha1(Address.ofData(message), message.length, Address.ofData(hash)));
        return hash;
    }

    @Unmanaged
    @Import(name = "sc_sha1")
    private static native int sha1(Address message, int length, Address hash);

    public static byte[] hmac(byte[] key, byte[] message) {
        byte[] tag = new byte[KEY_BYTES];
        require(hmac(Address.ofData(key), key.length, Address.ofData(message), message.length, Address.ofData(tag)));
        return tag;
    }

    @Unmanaged
    @Import(name = "sc_hmac")
    private static native int hmac(Address key, int keyLength, Address message, int length, Address tag);

    /** Null if the point is degenerate. */
    public static byte @Nullable [] x25519(byte[] secret, byte[] point) {
        check(secret, KEY_BYTES);
        check(point, KEY_BYTES);
        byte[] product = new byte[KEY_BYTES];
        return x25519(Address.ofData(secret), Address.ofData(point), Address.ofData(product)) == 0 ? null : product;
    }

    @Unmanaged
    @Import(name = "sc_x25519")
    private static native int x25519(Address secret, Address point, Address product);

    public static boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
        check(publicKey, KEY_BYTES);
        check(signature, 2 * KEY_BYTES);
        return verify(Address.ofData(publicKey), Address.ofData(message), message.length, Address.ofData(signature))
                != 0;
    }

    @Unmanaged
    @Import(name = "sc_ed25519_verify")
    private static native int verify(Address publicKey, Address message, int length, Address signature);

    /** Takes and gives UTF-8. */
    public static byte[] nfc(byte[] text) {
        byte[] composed = new byte[MOST_GROWTH * text.length];
        int length = nfc(Address.ofData(text), text.length, Address.ofData(composed), composed.length);
        require(length + 1);
        return Arrays.copyOf(composed, length);
    }

    @Unmanaged
    @Import(name = "sc_nfc")
    private static native int nfc(Address text, int length, Address composed, int room);

    private static void check(byte[] bytes, int length) {
        if (bytes.length != length) {
            throw new IllegalArgumentException("expected " + length + " bytes, not " + bytes.length);
        }
    }

    private static void require(int success) {
        if (success == 0) {
            throw new IllegalStateException("a C library has failed, perhaps for want of memory");
        }
    }
}
