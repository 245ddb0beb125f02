package com.stagecast.relay.core.token;

import com.stagecast.relay.protocol.secure.Curves;
import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicInteger;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;
import org.jspecify.annotations.Nullable;

/**
 * Checks the signatures of one Ed25519 key, on any thread. A whole crowd's tokens share their key, which no library makes use of:
 * with a table of its multiples, a check takes 64 additions and none of the 253 doublings.
 */
final class Ed25519Verifier {
    /** Making the table costs as much as this many checks, so a key that is rarely used does without. */
    static final int CHECKS_WITHOUT_TABLE = 500;

    private static final int HALF_BYTES = Ed25519.SIGNATURE_SIZE / 2;
    private static final BigInteger ORDER =
            BigInteger.ONE.shiftLeft(252).add(new BigInteger("27742317777372353535851937790883648493"));

    private final byte[] key;
    private final AtomicInteger checks = new AtomicInteger();
    private volatile @Nullable BaseMultiples ofKey;

    private static final class Generator {
        static final BaseMultiples MULTIPLES = new BaseMultiples(HexFormat.of().parseHex("58" + "66".repeat(31)));
    }

    /** The key must be a point of prime order. */
    Ed25519Verifier(byte[] key) {
        this.key = key;
    }

    boolean verify(byte[] message, byte[] signature) {
        if (signature.length != Ed25519.SIGNATURE_SIZE) {
            return false;
        }
        BaseMultiples multiples = ofKey;
        if (multiples != null) {
            return verify(multiples, message, signature);
        }
        if (checks.incrementAndGet() == CHECKS_WITHOUT_TABLE) {
            ofKey = new BaseMultiples(key);
        }
        return Curves.inUse().verify(key, message, signature);
    }

    /** RFC 8032, 5.1.7, in its stricter form: R must be the very encoding of [S]B - [k]A. */
    private boolean verify(BaseMultiples multiples, byte[] message, byte[] signature) {
        byte[] r = Arrays.copyOf(signature, HALF_BYTES);
        byte[] s = Arrays.copyOfRange(signature, HALF_BYTES, signature.length);
        if (littleEndian(s).compareTo(ORDER) >= 0) {
            return false;
        }
        BigInteger k = littleEndian(sha512(Arrays.concatenate(r, key, message))).mod(ORDER);
        EdwardsPoint sum = new EdwardsPoint();
        Generator.MULTIPLES.addTo(sum, s, false);
        multiples.addTo(sum, Arrays.reverse(BigIntegers.asUnsignedByteArray(HALF_BYTES, k)), true);
        return Arrays.areEqual(sum.encode(), r);
    }

    private static BigInteger littleEndian(byte[] bytes) {
        return new BigInteger(1, Arrays.reverse(bytes));
    }

    private static byte[] sha512(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-512").digest(bytes);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-512", e);
        }
    }
}
