package com.stagecast.relay.core.token;

import static org.bouncycastle.math.ec.rfc7748.X25519Field.SIZE;
import static org.bouncycastle.math.ec.rfc7748.X25519Field.apm;
import static org.bouncycastle.math.ec.rfc7748.X25519Field.invVar;
import static org.bouncycastle.math.ec.rfc7748.X25519Field.mul;
import static org.bouncycastle.math.ec.rfc7748.X25519Field.normalize;

import org.bouncycastle.math.ec.rfc7748.X25519Field;

/**
 * A running sum of points of Ed25519's curve, in the extended coordinates of RFC 8032, 5.1.4, on Bouncy Castle's field arithmetic.
 * Its time depends on its values, so it is only for what is public. A factor may be the sum of two products, and no more.
 */
final class EdwardsPoint {
    /** An addend is a point as (y + x) / 2, (y - x) / 2 and dxy. */
    static final int ADDEND_INTS = 3 * SIZE;

    private static final int BYTES = 32;
    private static final int[] D = ratio(-121_665, 121_666);
    private static final int[] HALF = ratio(1, 2);

    private final int[] x = X25519Field.create();
    private final int[] y = X25519Field.create();
    private final int[] z = X25519Field.create();
    private final int[] t = X25519Field.create();

    // Scratch space, named as in the RFC.
    private final int[] a = X25519Field.create();
    private final int[] b = X25519Field.create();
    private final int[] c = X25519Field.create();
    private final int[] e = X25519Field.create();
    private final int[] f = X25519Field.create();
    private final int[] g = X25519Field.create();
    private final int[] h = X25519Field.create();

    /** The neutral point. */
    EdwardsPoint() {
        X25519Field.one(y);
        X25519Field.one(z);
    }

    /** Section 5.1.3, for bytes that are known to be a point's. */
    static EdwardsPoint decode(byte[] encoded) {
        EdwardsPoint point = new EdwardsPoint();
        X25519Field.decode255(encoded, point.y);
        X25519Field.sqr(point.y, point.a);
        mul(D, point.a, point.b);
        X25519Field.subOne(point.a);
        X25519Field.addOne(point.b);
        if (!X25519Field.sqrtRatioVar(point.a, point.b, point.x)) {
            throw new IllegalArgumentException("not a point of the curve");
        }
        normalize(point.x);
        if (isOdd(point.x) != (encoded[BYTES - 1] < 0)) {
            X25519Field.negate(point.x, point.x);
        }
        mul(point.x, point.y, point.t);
        return point;
    }

    /** Section 5.1.2. */
    byte[] encode() {
        toAffine(a, b);
        byte[] encoded = new byte[BYTES];
        X25519Field.encode(b, encoded);
        encoded[BYTES - 1] |= (byte) (isOdd(a) ? 0x80 : 0);
        return encoded;
    }

    void writeAddend(int[] table, int at) {
        toAffine(a, b);
        apm(b, a, e, f);
        mul(e, HALF, e);
        mul(f, HALF, f);
        mul(a, b, g);
        mul(g, D, g);
        System.arraycopy(e, 0, table, at, SIZE);
        System.arraycopy(f, 0, table, at + SIZE, SIZE);
        System.arraycopy(g, 0, table, at + 2 * SIZE, SIZE);
    }

    /** The formula is complete: it holds for a doubling and for the neutral point too. */
    void add(int[] table, int at, boolean negated) {
        System.arraycopy(table, at, negated ? f : e, 0, SIZE);
        System.arraycopy(table, at + SIZE, negated ? e : f, 0, SIZE);
        System.arraycopy(table, at + 2 * SIZE, c, 0, SIZE);
        apm(y, x, b, a);
        mul(a, f, a);
        mul(b, e, b);
        mul(c, t, c);
        apm(b, a, h, e);
        apm(z, c, negated ? f : g, negated ? g : f);
        mul(e, f, x);
        mul(g, h, y);
        mul(f, g, z);
        mul(e, h, t);
    }

    private void toAffine(int[] affineX, int[] affineY) {
        invVar(z, c);
        mul(x, c, affineX);
        mul(y, c, affineY);
        normalize(affineX);
        normalize(affineY);
    }

    private static boolean isOdd(int[] normalized) {
        return (normalized[0] & 1) != 0;
    }

    private static int[] ratio(int numerator, int denominator) {
        int[] above = X25519Field.create();
        int[] below = X25519Field.create();
        above[0] = numerator;
        below[0] = denominator;
        invVar(below, below);
        mul(above, below, above);
        return above;
    }
}
