package com.stagecast.relay.protocol.secure;

import java.security.DigestException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The platform's SHA-256. An instance serves one thread. A client takes cryptography from the platform only through this class,
 * {@link Curves} and {@link NativeAead}, for which the C library has stand-ins.
 */
public final class Sha256 {
    public static final int BYTES = 32;

    private static final String HMAC = "HmacSHA256";
    private static final ThreadLocal<Mac> MAC = ThreadLocal.withInitial(Sha256::newMac);

    private final MessageDigest digest;

    public Sha256() {
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every Java platform has SHA-256", e);
        }
    }

    public void update(byte[] bytes, int at, int length) {
        digest.update(bytes, at, length);
    }

    /** Writes the hash, and starts afresh. */
    public void finish(byte[] hash) {
        try {
            digest.digest(hash, 0, BYTES);
        } catch (DigestException e) {
            throw new AssertionError("a SHA-256 has 32 bytes", e);
        }
    }

    public static byte[] of(byte[] message) {
        return new Sha256().digest.digest(message);
    }

    public static byte[] hmac(byte[] key, byte[] message) {
        Mac mac = MAC.get();
        try {
            mac.init(new SecretKeySpec(key, HMAC));
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("not a key for " + HMAC, e);
        }
        return mac.doFinal(message);
    }

    private static Mac newMac() {
        try {
            return Mac.getInstance(HMAC);
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every Java platform has " + HMAC, e);
        }
    }
}
