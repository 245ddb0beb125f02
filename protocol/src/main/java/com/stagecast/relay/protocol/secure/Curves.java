package com.stagecast.relay.protocol.secure;

import org.bouncycastle.math.ec.rfc7748.X25519;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;

/**
 * X25519 (RFC 7748) and Ed25519 (RFC 8032), which are most of a join's cost. This class is plain Java, and safe on any
 * thread. A server puts a quicker one in its place for the whole process, at any moment, since the results are the same.
 * Callers see to the lengths: 32 bytes for a key, and 64 for a signature.
 */
public class Curves {
    private static volatile Curves inUse = new Curves();

    public static Curves inUse() {
        return inUse;
    }

    public static void use(Curves curves) {
        inUse = curves;
    }

    /** The public key of a secret, for {@link #agree}. */
    public byte[] exchangeKey(byte[] secret) {
        byte[] publicKey = new byte[X25519.POINT_SIZE];
        X25519.generatePublicKey(secret, 0, publicKey, 0);
        return publicKey;
    }

    /** The shared secret, or null if the other's key is degenerate. */
    public byte @Nullable [] agree(byte[] secret, byte[] othersKey) {
        byte[] shared = new byte[X25519.POINT_SIZE];
        return X25519.calculateAgreement(secret, 0, othersKey, 0, shared, 0) ? shared : null;
    }

    /** The public key must be the secret's own, and neither array may ever change. */
    public byte[] sign(byte[] secret, byte[] publicKey, byte[] message) {
        byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
        Ed25519.sign(secret, 0, publicKey, 0, message, 0, message.length, signature, 0);
        return signature;
    }

    public boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
        return Ed25519.verify(signature, 0, publicKey, 0, message, 0, message.length);
    }
}
